#pragma once

#include <deque>
#include <functional>

#include "runtime/sim/simulator.h"
#include "scheduling/share/tenant_history.h"
#include "scheduling/tierq_policy/tierq_admission.h"

namespace tierq::test {

struct TestTenant {
  TenantPolicy policy;

  double load = 0;  // Poisson arrivals at each gateway that `is_on` selects, in I/O units per second.
  std::function<bool(std::size_t gateway, Duration time)> is_on = [](std::size_t, Duration) { return true; };
  double large_fraction = 0;  // These requests cost `large_units`, and the others 1.
  double large_units = 16;
  Duration service_time = 2ms;
  Duration max_service_jitter{};  // A random part of this is added to `service_time`.
  Duration timeout = 10s;

  TenantHistory history;
};

// Generates requests, and passes them through the admission to disks without queues.
class TestGateway {
 public:
  // The id of a tenant is its index plus 1.
  TestGateway(Simulator& simulator, SimProcess& process, std::size_t index, MapClient& maps,
              std::deque<TestTenant>& tenants);

  Admission& get_admission() { return admission_; }

 private:
  Task<> generate_requests(TenantId tenant);
  Task<> serve_request(TenantId tenant, double units);

  Simulator& simulator_;
  SimProcess& process_;
  std::size_t index_;
  Cost unit_cost_;
  std::deque<TestTenant>& tenants_;
  TierqAdmission admission_;
  TaskScope tasks_;
};

}  // namespace tierq::test
