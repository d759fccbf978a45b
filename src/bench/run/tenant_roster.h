#pragma once

#include <deque>

#include "base/task.h"
#include "bench/load/messages.h"
#include "bench/scenario/workload.h"
#include "control/client/admin_client.h"

namespace tierq::bench {

// Creates a scenario's tenants in the cluster, changes their policies and records both.
class TenantRoster {
 public:
  // The arguments outlive the roster.
  TenantRoster(const scenario::Scenario& scenario, AdminClient& admin, Runtime& runtime);

  // Also fails if the cluster would refuse the policy of a later `set_tenants` event.
  Task<Status> create_tenants(const ClusterMap& map);

  // Applies `change` after the earlier ones, as soon as a controller leads. Its recorded time counts from `origin`.
  void change_group(const scenario::PolicyChange& change, TimePoint origin);

  [[nodiscard]] const std::vector<load::TenantAssignment>& get_assignments() const { return assignments_; }
  [[nodiscard]] std::uint64_t get_key_count() const;
  [[nodiscard]] double get_cold_sample_fraction() const { return cold_sample_fraction_; }
  [[nodiscard]] const Status& get_status() const { return status_; }
  [[nodiscard]] const std::vector<history::Refusal>& get_refusals() const { return refusals_; }
  [[nodiscard]] std::vector<history::TenantRecord> take_record() &&;

 private:
  [[nodiscard]] std::vector<TenantChange> make_changes(TenantAction action, std::uint32_t group_index,
                                                       const TenantPolicy& group_policy) const;
  [[nodiscard]] history::TenantRecord make_record(std::uint32_t index, const Tenant& tenant,
                                                  const ClusterMap& map) const;
  void assign_clients();

  // The index of the plan whose tenant has the class of the plan at `index`, or `index` for a tenant's own plan.
  [[nodiscard]] std::size_t find_owner(std::size_t index) const;
  Task<Result<std::vector<Tenant>>> add_tenants();
  Task<> apply_changes(TimePoint origin);

  const scenario::Scenario& scenario_;
  AdminClient& admin_;
  Runtime& runtime_;
  std::vector<scenario::TenantPlan> plans_;
  std::vector<TenantPolicy> group_policies_;  // The last entry is for the owner of the cold data.
  std::vector<load::TenantAssignment> assignments_;
  std::vector<history::TenantRecord> record_;
  std::vector<history::Refusal> refusals_;
  std::deque<scenario::PolicyChange> pending_changes_;
  double cold_sample_fraction_ = 1;
  Status status_;
  TaskScope tasks_;
};

}  // namespace tierq::bench
