#pragma once

#include <deque>
#include <optional>

#include "scheduling/baseline/background_queue.h"
#include "scheduling/policy/admission.h"
#include "scheduling/policy/io_scheduler.h"

namespace tierq::baseline {

// Serves I/O in order of arrival. With a `background_share`, background I/O joins the queue at that fixed rate.
class FifoScheduler final : public IoScheduler {
 public:
  FifoScheduler(std::uint64_t slice_size, std::optional<double> background_share);

  void enqueue(qos::Request& request, TimePoint now) override;
  void cancel(qos::Request& request) override;
  qos::Request* dequeue(TimePoint now) override;
  void complete(const qos::Request& /*request*/, Duration /*service_time*/, TimePoint /*now*/) override {}
  [[nodiscard]] TimePoint get_wakeup_time() const override { return throttled_.get_tag(); }
  [[nodiscard]] Cost estimate_backlog(IoClass /*io_class*/, TimePoint /*now*/) const override { return backlog_; }
  [[nodiscard]] std::uint64_t get_slice_size(Duration /*lead_time*/, bool /*is_io_expected*/) const override {
    return slice_size_;
  }

 private:
  void append_request(qos::Request& request);
  void release_background(TimePoint now);

  std::uint64_t slice_size_;
  bool is_throttled_;
  BackgroundQueue throttled_;
  std::deque<qos::Request*> requests_;
  Cost backlog_{};
};

// Admits every request at once. Only the disks' queue bounds refuse anything, and every request is marked as reserved
// so that it may fill them.
class OpenAdmission : public Admission {
 public:
  class OpenTicket : public Ticket {
   public:
    explicit OpenTicket(TenantId tenant) : tenant_(tenant) {}
    qos::Feedback get_feedback(DiskId /*disk*/, Cost /*cost*/) override {
      return {.tenant = tenant_, .is_reserved = true};
    }
    void record_receipt(DiskId /*disk*/, Cost /*cost*/, const qos::Receipt& /*receipt*/) override {}
    Task<Status> confirm_completion(TimePoint /*deadline*/) override { co_return absl::OkStatus(); }

   private:
    TenantId tenant_;
  };

  void set_tenant(TenantId /*tenant*/, const TenantPolicy& /*policy*/) override {}
  void remove_tenant(TenantId /*tenant*/) override {}
  Status check_queue_space(TenantId /*tenant*/, ClassIndex /*traffic_class*/) override { return absl::OkStatus(); }
  Task<Result<std::unique_ptr<Ticket>>> admit_request(AdmissionRequest request) override {
    co_return std::make_unique<OpenTicket>(request.tenant);
  }
  [[nodiscard]] std::size_t get_queued_count() const override { return 0; }
};

}  // namespace tierq::baseline
