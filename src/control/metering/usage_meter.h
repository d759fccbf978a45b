#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>

#include "control/metering/usage.h"
#include "runtime/runtime.h"

namespace tierq {

// Sums the time during which a condition holds.
class Stopwatch {
 public:
  void set_running(bool is_running, TimePoint now) {
    if (is_running_) total_ += now - start_time_;
    is_running_ = is_running;
    start_time_ = now;
  }

  // Returns the sum since the previous call.
  Duration take_total(TimePoint now) {
    set_running(is_running_, now);
    return std::exchange(total_, {});
  }

 private:
  bool is_running_ = false;
  TimePoint start_time_;
  Duration total_{};
};

// Counts one gateway's requests and operations. Its memory is proportional to the number of active tenants.
class UsageMeter {
  struct TenantMeter;

 public:
  struct OperationLabels {
    TenantId tenant = 0;
    Tier tier = Tier::kSilver;
    OperationKind kind = OperationKind::kMetadata;
    Cost price{};
    TimePoint start_time;
    qos::ClassIndex traffic_class = 0;
  };

  // Measures one operation, which counts as queued until `record_admission`. Must not outlive its meter. A
  // default-constructed probe measures nothing.
  class Probe {
   public:
    Probe() = default;
    Probe(UsageMeter& meter, const OperationLabels& labels);
    Probe& operator=(Probe&& other) noexcept;
    ~Probe();

    // For `AdmissionRequest::limit_stopwatch`.
    [[nodiscard]] Stopwatch* get_limit_stopwatch() const { return &tenant_->limit_stopwatch; }

    void set_price(Cost price) { labels_.price = price; }

    // `status` is the result of the admission.
    void record_admission(const Status& status);
    void record_completion();

    // As `UsageReport::reconstruction_cost`.
    void record_reconstruction(Cost cost) {
      if (meter_ != nullptr) meter_->reconstruction_cost_ += cost;
    }

   private:
    void leave_queue();

    UsageMeter* meter_ = nullptr;
    TenantMeter* tenant_ = nullptr;
    OperationLabels labels_;
    bool is_queued_ = false;
  };

  explicit UsageMeter(Runtime& runtime) : runtime_(runtime), period_start_(runtime.now()) {}

  // For a busy reply to a request that has no probe yet.
  void record_refusal(TenantId tenant, qos::ClassIndex traffic_class = 0);
  void record_shortage(TenantId tenant, Resource resource, Duration duration) {
    get_tenant_meter(tenant).usage.shortage_times[static_cast<std::size_t>(resource)] += duration;
  }
  void record_outcome(RequestOutcome outcome) { ++period_.request_counts[static_cast<std::size_t>(outcome)]; }

  // Returns the usage since the previous call.
  UsageReport take_report();

  // Since the start of the process.
  [[nodiscard]] GatewayUsage get_total_usage() const;

 private:
  struct TenantMeter {
    TenantUsage usage;
    Stopwatch backlog_stopwatch;
    Stopwatch limit_stopwatch;
    std::uint32_t probe_count = 0;
    std::array<std::uint32_t, LatencyHistogram::kBucketCount> latency_counts{};

    // Returns null for the default class.
    ClassUsage* find_class(qos::ClassIndex index);
  };

  TenantMeter& get_tenant_meter(TenantId tenant);

  Runtime& runtime_;
  TimePoint period_start_;
  GatewayUsage period_;
  Cost reconstruction_cost_{};  // In this period.
  GatewayUsage earlier_periods_;
  std::vector<std::unique_ptr<TenantMeter>> tenants_;  // In order of creation, which is deterministic.
  absl::flat_hash_map<TenantId, TenantMeter*> index_;
};

// A missing key is a successful request.
RequestOutcome classify_outcome(const Status& status);

}  // namespace tierq
