#pragma once

#include <deque>
#include <functional>

#include "runtime/sim/simulator.h"
#include "scheduling/share/share_client.h"
#include "scheduling/share/tenant_history.h"

namespace tierq::test {

struct TestTenant {
  TenantPolicy policy;

  // The disks have no spare capacity, so a request is admitted under the reservation or not at all.
  bool is_reserved_only = true;

  double load = 0;  // Poisson arrivals at each gateway that `is_on` selects, in I/O units per second.
  std::function<bool(std::size_t gateway, Duration time)> is_on = [](std::size_t, Duration) { return true; };
  double large_fraction = 0;  // These requests cost `large_units`, and the others 1.
  double large_units = 16;
  Duration service_time = 2ms;
  Duration timeout = 10s;

  TenantHistory history;
};

// Generates requests, and passes them through a `ShareClient` as admission does.
class TestGateway {
 public:
  // The id of a tenant is its index plus 1.
  TestGateway(Simulator& simulator, SimProcess& process, std::size_t index, MapClient& maps,
              std::deque<TestTenant>& tenants);

  ShareClient& get_shares() { return shares_; }

 private:
  struct Request {
    LimitPermit permit;
    double units;
    TimePoint deadline;
  };

  struct Queue {
    Queue(TestGateway& gateway, TenantId tenant)
        : timer(gateway.process_.get_timers(), [&gateway, tenant] { gateway.admit_requests(tenant); }) {}

    std::deque<Request> requests;
    Cost backlog{};
    Timer timer;
  };

  Task<> generate_requests(TenantId tenant);
  void admit_requests(TenantId tenant);
  Task<> serve_request(Request request);

  Simulator& simulator_;
  SimProcess& process_;
  std::size_t index_;
  Cost unit_cost_;
  std::deque<TestTenant>& tenants_;
  ShareClient shares_;
  std::deque<Queue> queues_;
  TaskScope tasks_;
};

}  // namespace tierq::test
