#pragma once

#include <absl/container/node_hash_map.h>

#include <deque>

#include "scheduling/policy/admission.h"
#include "scheduling/share/rate_limit/rate_limit_client.h"
#include "scheduling/tierq_policy/link_window.h"
#include "scheduling/tierq_policy/sequencer_link.h"

namespace tierq {

// The product's admission. A request needs space in the queue, then its release, which orders the tenants, and before
// its reply limit share, which proves the limit.
class TierqAdmission final : public Admission {
 public:
  // `maps` holds a map with groups, and outlives this object.
  TierqAdmission(MapClient& maps, Runtime& runtime);

  void set_tenant(TenantId tenant, const TenantPolicy& policy) override;
  void remove_tenant(TenantId tenant) override;
  void set_policy_version(std::uint64_t version) override;
  Status check_queue_space(TenantId tenant, ClassIndex traffic_class) override;
  Status check_transfer_space(TenantId tenant, ClassIndex traffic_class) override;
  [[nodiscard]] ContinuationDelay estimate_continuation_delay(TenantId tenant, ClassIndex traffic_class) const override;
  void record_lookup(Duration duration) override;
  [[nodiscard]] Duration get_reply_delay() const override { return link_window_.get_reply_delay(); }
  [[nodiscard]] bool expects_priority(TenantId tenant) const override;
  [[nodiscard]] bool can_correct_price(TenantId tenant, ClassIndex traffic_class) const override;
  Task<Result<std::unique_ptr<Ticket>>> admit_request(AdmissionRequest request) override;
  [[nodiscard]] std::size_t get_queued_count() const override;
  [[nodiscard]] std::size_t get_free_queue_count() const override {
    return get_queue_bound() - std::min(get_queue_bound(), get_queued_count());
  }

 private:
  class StripeTicket;

  struct ClassEntry {
    qos::Rate limit;     // Its own.
    qos::Rate max_rate;  // By its own limit and its tenant's. Zero if neither has one.
    qos::Rate min_rate;  // What those limits leave it while all classes saturate.
    Cost estimated_price{};
  };

  struct TenantEntry {
    qos::TenantRates rates;
    Cost estimated_price{};           // The moving average of the corrected prices.
    Status refusal;                   // For a full queue.
    Duration refusal_latency{};       // On which its retry delay is based.
    std::vector<ClassEntry> classes;  // By `ClassIndex`. Empty for a tenant without classes.

    Cost& get_estimated_price(ClassIndex index) {
      return index < classes.size() ? classes[index].estimated_price : estimated_price;
    }
  };

  SequencerLink& get_link(TenantId tenant) { return links_[share::get_shard_index(tenant, links_.size())]; }
  [[nodiscard]] const qos::SequencerClient& get_client(TenantId tenant) const {
    return links_[share::get_shard_index(tenant, links_.size())].get_client();
  }
  [[nodiscard]] qos::TenantRates convert_rates(const TenantPolicy& policy) const;
  std::vector<qos::ClassRates> set_classes(TenantEntry& entry, const TenantPolicy& policy) const;
  [[nodiscard]] double get_charged_count(TenantId tenant, const TenantEntry& entry, ClassIndex traffic_class) const;
  [[nodiscard]] std::optional<TenantId> find_class_limit_account(TenantId tenant, ClassIndex traffic_class) const;
  void add_rates(const qos::TenantRates& rates, double sign);
  [[nodiscard]] std::size_t get_held_bound() const;
  [[nodiscard]] bool has_excess_in_flight(Cost price) const;
  [[nodiscard]] std::size_t get_equal_queue_bound() const;
  [[nodiscard]] double get_free_count() const;
  [[nodiscard]] std::size_t get_queue_bound() const;
  [[nodiscard]] double get_reserved_part(const qos::TenantRates& rates) const;
  [[nodiscard]] double get_part_count(TenantId tenant) const;
  [[nodiscard]] double get_guaranteed_count(TenantId tenant, const qos::TenantRates& rates) const;
  [[nodiscard]] bool can_stay_deferred(TenantId tenant) const;
  [[nodiscard]] bool may_queue_first_request(const qos::TenantRates& rates, std::uint32_t tenant_queued_count,
                                             double free_count) const;
  [[nodiscard]] TimePoint get_refusal_time(const AdmissionRequest& request) const;
  Task<Result<std::unique_ptr<Ticket>>> admit_until(AdmissionRequest request, TimePoint refusal_time);
  qos::Backlog prepare_report(std::size_t link_index);
  [[nodiscard]] Status make_excess_status(TenantId tenant) const;
  void resume_operations(TimePoint now);
  void dequeue_operations(SequencerLink& link);

  MapClient& maps_;
  Runtime& runtime_;
  DiskProfile profile_;
  share::GatewayId id_;
  absl::node_hash_map<TenantId, TenantEntry> tenants_;
  double total_weight_ = 0;
  std::size_t unreserved_count_ = 0;              // Queued requests of tenants without a reservation.
  Duration cpu_wait_{};                           // The moving average for spare requests.
  TimePoint receipt_time_ = TimePoint::min();     // Of the latest I/O that completed.
  TimePoint congestion_time_ = TimePoint::min();  // When a sequencer was last known to be congested.
  std::uint64_t policy_version_ = 0;
  Epoch map_epoch_ = 0;
  Epoch filled_epoch_ = 0;                           // Of `qos::ClusterLoad::filled_fraction`.
  TimePoint filled_update_time_ = TimePoint::min();  // The earliest for its next update.
  qos::ClientWindow window_;
  LinkWindow link_window_;
  share::RateLimitClient limit_shares_;
  std::deque<SequencerLink> links_;
};

}  // namespace tierq
