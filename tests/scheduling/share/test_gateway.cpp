#include "scheduling/share/test_gateway.h"

#include "runtime/signal.h"

namespace tierq::test {

TestGateway::TestGateway(Simulator& simulator, SimProcess& process, std::size_t index, MapClient& maps,
                         std::deque<TestTenant>& tenants)
    : simulator_(simulator),
      process_(process),
      index_(index),
      unit_cost_(maps.get_map().disk_profile.get_unit_cost()),
      tenants_(tenants),
      admission_(maps, process) {
  for (TenantId tenant = 1; tenant <= tenants.size(); ++tenant) {
    admission_.set_tenant(tenant, tenants[tenant - 1].policy);
    tasks_.spawn(generate_requests(tenant));
  }
}

Task<> TestGateway::generate_requests(TenantId tenant) {
  TestTenant& config = tenants_[tenant - 1];
  Random& random = process_.get_random();
  const double mean_units = 1 + (config.large_fraction * (config.large_units - 1));
  for (;;) {
    co_await sleep_for(process_, from_seconds(random.draw_exponential(mean_units / config.load)));
    const Duration time = simulator_.now().time_since_epoch();
    if (!config.is_on(index_, time)) continue;
    const double units = random.draw_bool(config.large_fraction) ? config.large_units : 1;
    config.history.arrivals.push_back({time, units});
    tasks_.spawn(serve_request(tenant, units));
  }
}

Task<> TestGateway::serve_request(TenantId tenant, double units) {
  TestTenant& config = tenants_[tenant - 1];
  const TimePoint start_time = process_.now();
  const TimePoint deadline = start_time + config.timeout;
  const Cost price = std::chrono::duration_cast<Cost>(unit_cost_ * units);
  const auto ticket = co_await admission_.admit_request({.tenant = tenant, .price = price, .deadline = deadline});
  if (!ticket.ok()) {
    config.history.refusal_waits.push_back(process_.now() - start_time);
    co_return;
  }
  Duration service_time = config.service_time;
  if (config.max_service_jitter > 0ns)
    service_time += process_.get_random().draw_duration(0ns, config.max_service_jitter);
  co_await sleep_for(process_, service_time);
  (*ticket)->record_receipt({}, price, {});
  if (!(co_await (*ticket)->confirm_completion(deadline)).ok()) co_return;
  const Duration wait = process_.now() - start_time - service_time;
  if (wait > Duration::zero()) config.history.waits.push_back(wait);
  config.history.completions.push_back({simulator_.now().time_since_epoch(), units});
}

}  // namespace tierq::test
