#pragma once

#include <absl/container/flat_hash_map.h>

#include <vector>

#include "scheduling/policy/admission.h"
#include "scheduling/share/share_client.h"
#include "scheduling/tierq_policy/queue_budget.h"
#include "tierq/qos/admission_queue.h"

namespace tierq {

// Runs a `qos::AdmissionQueue` on a gateway's event loop, with tokens from a `ShareClient`.
class TierqAdmission final : public Admission, private qos::TokenSource {
 public:
  // `maps` holds a map with groups, and outlives this object.
  TierqAdmission(MapClient& maps, Runtime& runtime);

  void set_tenant(TenantId tenant, const TenantPolicy& policy) override;
  void set_policy_version(std::uint64_t version) override { shares_.set_policy_version(version); }
  void remove_tenant(TenantId tenant) override;
  Status check_queue_space(TenantId tenant) override;
  [[nodiscard]] bool expects_priority(TenantId tenant) const override { return queue_.expects_priority(tenant); }
  Task<Result<std::unique_ptr<Ticket>>> admit_request(AdmissionRequest request) override;
  [[nodiscard]] std::size_t get_queued_count() const override { return queue_.get_queued_count(); }

 private:
  class StripeTicket;

  [[nodiscard]] ClientShare get_share(TenantId tenant) const override;
  Reply try_acquire_limit(qos::Operation& operation, TimePoint now) override;
  Reply try_acquire_reservation(const qos::Operation& operation, TimePoint now) override;
  void refund_reservation(const qos::Operation& operation) override;
  void suspend_credit(TenantId tenant) override { shares_.suspend_credit(tenant); }
  void set_backlog(TenantId tenant, Cost backlog) override;
  void request_report(TenantId tenant, bool is_urgent) override { shares_.request_report(tenant, is_urgent); }

  [[nodiscard]] Status make_refusal(TenantId tenant, std::string_view cause, bool has_waited) const;
  void update_disk_count();
  void handle_new_tokens(TenantId tenant);
  void remove_confirmation(StripeTicket& ticket);
  void admit_operations(TimePoint now);
  Task<> exchange_load_report(qos::LoadReport report);

  MapClient& maps_;
  Runtime& runtime_;
  DiskProfile profile_;
  ShareClient shares_;
  qos::AdmissionQueue queue_;
  QueueBudget budget_;
  Epoch map_epoch_ = 0;

  // The tickets whose limit tokens expired while they ran. They take new tokens before any queued request.
  absl::flat_hash_map<TenantId, std::vector<StripeTicket*>> confirmations_;

  std::uint64_t client_id_;                       // Identifies this gateway to the coordinator.
  TimePoint allocation_time_ = TimePoint::min();  // When the latest answered load report was sent.

  Timer wakeup_;
  TimePoint wakeup_time_ = kNever;
  TaskScope tasks_;
};

}  // namespace tierq
