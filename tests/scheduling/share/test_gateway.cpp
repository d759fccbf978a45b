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
      shares_(maps, process) {
  shares_.set_listener([this](TenantId tenant) { admit_requests(tenant); });
  for (TenantId tenant = 1; tenant <= tenants.size(); ++tenant) {
    shares_.set_tenant(tenant, tenants[tenant - 1].policy);
    queues_.emplace_back(*this, tenant);
    tasks_.spawn(generate_requests(tenant));
  }
}

Task<> TestGateway::generate_requests(TenantId tenant) {
  TestTenant& config = tenants_[tenant - 1];
  Queue& queue = queues_[tenant - 1];
  Random& random = process_.get_random();
  const double mean_units = 1 + (config.large_fraction * (config.large_units - 1));
  for (;;) {
    co_await sleep_for(process_, from_seconds(random.draw_exponential(mean_units / config.load)));
    const Duration time = simulator_.now().time_since_epoch();
    if (!config.is_on(index_, time)) continue;
    const double units = random.draw_bool(config.large_fraction) ? config.large_units : 1;
    const Cost cost = std::chrono::duration_cast<Cost>(unit_cost_ * units);
    config.history.arrivals.push_back({time, units});
    shares_.record_demand(tenant, cost);
    queue.requests.push_back({{.tenant = tenant, .cost = cost}, units, process_.now() + config.timeout});
    shares_.set_backlog(tenant, queue.backlog += cost);
    admit_requests(tenant);
  }
}

void TestGateway::admit_requests(TenantId tenant) {
  Queue& queue = queues_[tenant - 1];
  while (!queue.requests.empty()) {
    Request& request = queue.requests.front();
    if (process_.now() < request.deadline) {
      Acquisition result = shares_.try_acquire_limit(request.permit);
      if (result.granted && tenants_[tenant - 1].is_reserved_only) {
        result = shares_.try_acquire_reservation(tenant, request.permit.cost);
      }
      if (!result.granted) {
        shares_.release_limit(request.permit, /*completed=*/false);
        queue.timer.start_at(std::min(result.retry_time, request.deadline));
        return;
      }
      const Duration wait = process_.now() - (request.deadline - tenants_[tenant - 1].timeout);
      if (wait > Duration::zero()) tenants_[tenant - 1].history.waits.push_back(wait);
      tasks_.spawn(serve_request(request));
    }
    shares_.set_backlog(tenant, queue.backlog -= request.permit.cost);
    queue.requests.pop_front();
  }
}

Task<> TestGateway::serve_request(Request request) {
  TestTenant& config = tenants_[request.permit.tenant - 1];
  co_await sleep_for(process_, config.service_time);
  while (!shares_.try_acquire_limit(request.permit).granted) {
    if (process_.now() >= request.deadline) {
      shares_.release_limit(request.permit, /*completed=*/false);
      co_return;
    }
    co_await sleep_for(process_, 5ms);
  }
  config.history.completions.push_back({simulator_.now().time_since_epoch(), request.units});
  shares_.release_limit(request.permit, /*completed=*/true);
}

}  // namespace tierq::test
