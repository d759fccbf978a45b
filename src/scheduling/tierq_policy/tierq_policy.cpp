#include "scheduling/tierq_policy/tierq_policy.h"

#include "scheduling/policy/conversions.h"
#include "scheduling/tierq_policy/tierq_admission.h"
#include "tierq/qos/disk_scheduler.h"

namespace tierq {
namespace {

// A longer slice repairs more per seek, and delays the reads that cannot avoid it. A read spends several lead times
// outside the disks, so an extension in proportion leaves the tail's growth during repair about the same on any
// network. Announced I/O arrives a lead time into the slice, so that much delays nobody. See
// journal/019-repair-slice.md and journal/450-the-tail-at-the-disks.md.
struct SliceSizing {
  static constexpr int kLeadTimeFactor = 6;
  static constexpr Duration kMaxExtension = 3ms;

  [[nodiscard]] std::uint64_t get_size(Duration lead_time, bool is_io_expected) const {
    const Duration extension = (is_io_expected ? 1 : kLeadTimeFactor) *
                               std::clamp(lead_time, Duration::zero(), kMaxExtension / kLeadTimeFactor);
    return base_size + std::min(2 * kStripeSize / kDataShardCount,
                                static_cast<std::uint64_t>(to_seconds(extension) * bytes_per_second));
  }

  std::uint64_t base_size = 0;
  double bytes_per_second = 0;  // Zero fixes the size.
};

class TierqScheduler final : public IoScheduler {
 public:
  TierqScheduler(const qos::DiskSchedulerConfig& config, SliceSizing slices) : scheduler_(config), slices_(slices) {}

  [[nodiscard]] bool has_space(const qos::Feedback& feedback) const override { return scheduler_.has_space(feedback); }
  void set_repair_share(double share) override { scheduler_.set_class_rate(IoClass::kRepair, share); }
  void set_class_ceiling(IoClass io_class, double ceiling) override { scheduler_.set_class_ceiling(io_class, ceiling); }
  void enqueue(qos::Request& request, TimePoint now) override { scheduler_.enqueue(request, now); }
  void cancel(qos::Request& request) override { scheduler_.cancel(request); }
  qos::Request* dequeue(TimePoint now) override { return scheduler_.dequeue(now); }

  void complete(const qos::Request& request, Duration service_time, TimePoint now) override {
    scheduler_.complete(request, service_time, now);
  }

  [[nodiscard]] TimePoint get_wakeup_time() const override { return scheduler_.get_wakeup_time(); }

  [[nodiscard]] Cost estimate_backlog(IoClass io_class, TimePoint /*now*/) const override {
    return is_background(io_class) ? scheduler_.estimate_backlog(io_class) : scheduler_.estimate_reserved_backlog();
  }

  [[nodiscard]] Cost estimate_priority_backlog(TimePoint /*now*/) const override {
    return scheduler_.estimate_priority_backlog();
  }

  [[nodiscard]] std::uint64_t get_slice_size(Duration lead_time, bool is_io_expected) const override {
    return slices_.get_size(lead_time, is_io_expected);
  }

 private:
  qos::DiskScheduler scheduler_;
  SliceSizing slices_;
};

}  // namespace

std::unique_ptr<IoScheduler> TierqPolicy::make_io_scheduler(const DiskProfile& profile, Runtime& /*runtime*/) const {
  const SliceSizing slices{.base_size = options_.slice_size.value_or(get_default_slice_size(profile)),
                           .bytes_per_second = options_.slice_size ? 0 : static_cast<double>(profile.bytes_per_second)};
  qos::DiskSchedulerConfig config{
      .unit_cost = profile.get_unit_cost(),
      .longest_cost = profile.get_io_cost(
          std::max(slices.get_size(Duration::max(), /*is_io_expected=*/false), kStripeSize / kDataShardCount)),
  };
  qos::ClassConfig& repair = config.tree.classes[static_cast<std::size_t>(IoClass::kRepair)];
  repair.ceiling = options_.repair_ceiling;
  repair.rate = options_.repair_rate;
  return std::make_unique<TierqScheduler>(config, slices);
}

std::unique_ptr<Admission> TierqPolicy::make_admission(MapClient& maps, Runtime& runtime) const {
  return std::make_unique<TierqAdmission>(maps, runtime);
}

}  // namespace tierq
