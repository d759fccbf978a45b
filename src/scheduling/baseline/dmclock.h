#pragma once

#include <absl/container/flat_hash_map.h>

#include <vector>

#include "runtime/runtime.h"
#include "scheduling/baseline/background_queue.h"
#include "scheduling/baseline/fifo.h"
#include "scheduling/baseline/limit_pacer.h"

// dmClock (Gulati, Merchant and Varman, OSDI 2010), with disk time as the cost. `Feedback::reserved_service` carries
// rho and `Feedback::total_service` carries delta: the service that the gateway saw complete on other disks since its
// last request to this one. `Feedback::virtual_time` identifies the gateway.
//
// The paper has one client per set of tags. So a disk keeps a set for each gateway of a tenant, with an equal part of
// the tenant's reservation, weight and limit (journal/083-dmclock-tags-per-gateway.md).
namespace tierq::baseline {

class DmClockScheduler final : public IoScheduler {
 public:
  // Background I/O is one class with the lowest weight, so between its reservation and its limit it takes idle time
  // only.
  struct BackgroundClass {
    std::uint64_t slice_size = 0;
    double share = 0;    // The reservation, as a fraction of the disk.
    double ceiling = 0;  // The limit.

    // How much later service in idle time can make the reservation due. The paper has none.
    Duration max_credit{};
  };

  explicit DmClockScheduler(const BackgroundClass& config) : config_(config), background_(config.share) {}

  void enqueue(qos::Request& request, TimePoint now) override;
  void cancel(qos::Request& request) override;
  qos::Request* dequeue(TimePoint now) override;
  void complete(const qos::Request& /*request*/, Duration /*service_time*/, TimePoint /*now*/) override {}
  [[nodiscard]] TimePoint get_wakeup_time() const override;
  [[nodiscard]] Cost estimate_backlog(IoClass io_class, TimePoint now) const override;
  [[nodiscard]] std::uint64_t get_slice_size(Duration /*lead_time*/, bool /*is_io_expected*/) const override {
    return config_.slice_size;
  }

 private:
  struct Tags {
    TimePoint reservation = TimePoint::min();
    TimePoint limit = TimePoint::min();
    double weight = 0;
  };

  // One gateway of one tenant.
  struct Client {
    std::uint64_t gateway = 0;
    TimePoint last_request_time;
    Tags last_tags;
  };

  struct Entry {
    qos::Request* request = nullptr;
    Tags tags;
    Duration reservation_refund{};  // What the request itself added to the reservation tag.
  };

  qos::Request* serve_by_weight(TimePoint now);
  [[nodiscard]] TimePoint get_background_limit_tag() const {
    return background_.is_empty() ? kNever : background_limit_tag_;
  }

  BackgroundClass config_;
  BackgroundQueue background_;
  TimePoint background_limit_tag_ = TimePoint::min();
  absl::flat_hash_map<TenantId, std::vector<Client>> clients_;
  std::vector<Entry> entries_;  // In order of arrival. The disk's queue bound keeps a scan short.
  double virtual_time_ = 0;
};

class DmClockAdmission final : public OpenAdmission {
 public:
  // `gateway` differs from that of every other gateway process. With a `gateway_count`, a token bucket here enforces an
  // equal part of each limit, and the disks' limit tags are not used.
  DmClockAdmission(Runtime& runtime, const DiskProfile& profile, std::uint64_t gateway,
                   std::optional<std::uint32_t> gateway_count = {})
      : runtime_(runtime), profile_(profile), gateway_(gateway), gateway_count_(gateway_count) {}

  void set_tenant(TenantId tenant, const TenantPolicy& policy) override;
  void remove_tenant(TenantId tenant) override { trackers_.erase(tenant); }
  Task<Result<std::unique_ptr<Ticket>>> admit_request(AdmissionRequest request) override;
  [[nodiscard]] std::size_t get_queued_count() const override { return queued_count_; }
  [[nodiscard]] bool can_correct_price(TenantId /*tenant*/, ClassIndex /*traffic_class*/) const override {
    return gateway_count_.has_value();
  }

 private:
  class DmClockTicket;

  struct Service {
    Cost reserved{};
    Cost total{};
  };

  struct Tracker {
    LimitPacer pacer;
    qos::Feedback policy;
    Service completed;

    // `completed` at the last request to each disk, plus what that disk has completed since.
    absl::flat_hash_map<std::uint32_t, Service> reported;
  };

  Runtime& runtime_;
  DiskProfile profile_;
  std::uint64_t gateway_;
  std::optional<std::uint32_t> gateway_count_;
  std::size_t queued_count_ = 0;
  absl::flat_hash_map<TenantId, std::shared_ptr<Tracker>> trackers_;
};

}  // namespace tierq::baseline
