#pragma once

#include <algorithm>
#include <array>
#include <numeric>

#include "tierq/qos/request.h"

namespace tierq::qos {

// While some reservations do not fit, those that do are at level 0 if gold and otherwise at level 1.
constexpr std::uint8_t get_fitting_level(Tier tier) { return tier == Tier::kGold ? 0 : 1; }

// The others share this level.
inline constexpr std::uint8_t kShedLevel = 2;

// Multiplies the weights of `tier` at `kShedLevel`, so that it gets only what the higher tiers leave. The first
// `fitting_count` tiers fit entirely.
constexpr float get_shed_weight_factor(Tier tier, std::size_t fitting_count) {
  constexpr std::array<float, kTierCount> kFactors{1, 1e-2F, 1e-4F};
  return kFactors[std::max(static_cast<std::size_t>(tier), fitting_count) - fitting_count];
}

// One client's view of which reservations fit into 80% of the disks' measured capacity, from gold down and in
// proportion within a tier. Those that fit load the disks like a sold-out cluster, and the others get what is left.
class SheddingPlan {
 public:
  // One tenant's use of the part of its reservation that fits, at this client.
  struct Account {
    Tier tier = Tier::kSilver;
    Rate reservation;  // This client's share.
    TimePoint charge_time;
    Cost debt{};  // At `charge_time`. Negative for credit.
  };

  struct LevelChoice {
    std::uint8_t level = 0;
    TimePoint expiry = kNever;  // When to choose again.
  };

  // `max_price` is that of the largest operation.
  explicit SheddingPlan(Cost max_price) : max_price_(max_price) {}

  void set_disk_count(std::size_t disk_count) { disk_count_ = static_cast<double>(disk_count); }

  // `change` is negative if the tier's total reservation falls.
  void add_reservation(Tier tier, Rate change) {
    reservations_[static_cast<std::size_t>(tier)] += change.nanoseconds_per_second;
  }

  [[nodiscard]] Rate get_total_reservation() const { return {std::reduce(reservations_.begin(), reservations_.end())}; }

  // Takes the `Receipt::relative_speed` of any disk.
  void record_speed(double relative_speed);

  // The tier's reservations over the nominal capacity.
  [[nodiscard]] double get_class_rate(Tier tier) const;

  // The level of a tenant's next operation with reservation tokens.
  [[nodiscard]] LevelChoice select_level(const Account& account, TimePoint now) const;

  // Multiplies the weight of an operation at `level`.
  [[nodiscard]] float get_weight_factor(Tier tier, std::uint8_t level) const;

  // The queue length that controls the window of `level`. The tiers' long target queues absorb bursts of reservations
  // that fit, and would only delay those that are shed. So a shed request counts several times.
  [[nodiscard]] double weigh_queue_length(const Receipt& receipt, std::size_t level) const;

  // Records an operation with reservation tokens that was admitted at `level`.
  void charge_service(Account& account, std::uint8_t level, Cost price, TimePoint now) const;

  // Makes a shed or spare operation wait at the disks until the part of its tenant's reservation that fits would have
  // covered `backlog`, which is the price of the tenant's other operations at this client.
  void adjust_feedback(Feedback& feedback, const Account& account, std::uint8_t level, Cost backlog,
                       TimePoint now) const;

 private:
  // What the first `tier_count` tiers leave of the fitting capacity, in nanoseconds of nominal cost per second.
  [[nodiscard]] double get_free_capacity(std::size_t tier_count) const;
  [[nodiscard]] bool is_overcommitted() const { return get_free_capacity(kTierCount) < 0; }
  [[nodiscard]] std::size_t count_fitting_tiers() const;
  [[nodiscard]] double get_fitting_fraction(Tier tier) const;

  Cost max_price_;
  std::array<std::int64_t, kTierCount> reservations_{};
  double disk_count_ = 1;
  double mean_speed_ = 1;
};

}  // namespace tierq::qos
