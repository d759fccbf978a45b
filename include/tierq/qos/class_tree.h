#pragma once

#include <algorithm>
#include <array>
#include <bitset>
#include <optional>

#include "tierq/qos/tags.h"

namespace tierq::qos {

// Rates are fractions of the disk's time.
struct ClassConfig {
  double rate = 0;     // Served before any class that has to borrow. `Feedback::class_rate` can raise it.
  double ceiling = 1;  // Never exceeded by borrowing. Positive.
  double weight = 1;   // Divides borrowed time among the background classes. Tiers use their tenants' weights.
};

struct ClassTreeConfig {
  // Repair gets at least `repair_floor` of every `floor_window` through which it has a request queued.
  double repair_floor = kDefaultRepairFloor;
  Duration floor_window = std::chrono::seconds(10);

  // Indexed by `IoClass`.
  std::array<ClassConfig, kIoClassCount> classes{{
      {},
      {},
      {},
      {.weight = 64},
      {.rate = 0.01, .weight = 4},
      {.rate = 0.005, .ceiling = 0.15, .weight = 1},
  }};
};

// The token buckets of one disk, which decide the class that is served next:
//
//   root -> foreground -> gold | silver | bronze
//        -> background -> repair | rebalance | scrub
//
// A leaf uses its own rate first, then what its siblings leave of the parent's, then what is left of the disk. Lending
// creates no debt, so a lender has its rate back with its next request. A background class claims its rate only when
// its bucket is full; until then it is served in idle gaps, which keeps it off the tenants' latency.
class ClassTree {
 public:
  using ClassSet = std::bitset<kIoClassCount>;

  // `longest_cost` is the nominal cost of the longest I/O.
  ClassTree(const ClassTreeConfig& config, Cost longest_cost);

  // Call before every enqueue and every decision. `is_repair_active`: repair was queued or in service since the
  // previous call.
  void advance_to(TimePoint now, bool is_repair_active);

  void set_class_rate(IoClass io_class, double rate);
  void set_degraded(bool is_degraded) { is_degraded_ = is_degraded; }
  void set_class_ceiling(IoClass io_class, double ceiling);

  // True if repair has to run next, ahead of reservations.
  [[nodiscard]] bool is_floor_at_risk() const { return floor_.tokens >= floor_depth_; }

  // True if repair is behind the part of its rate that the reservations leave. It then takes the turn of an overdue
  // spare request, because a saturating tenant always has one.
  [[nodiscard]] bool is_repair_behind() const;

  // False if repair is so far behind its floor that no request may pass a forced slice. Only long I/Os cause that.
  [[nodiscard]] bool can_defer_repair() const;

  // True if repair's queued I/O of `backlog` would be too little to make up for its wait, were a request of `cost`
  // served first. Repair then has to run next, because a window may hold only the end of the time in which it waits.
  [[nodiscard]] bool is_backlog_overdue(Cost backlog, Cost cost) const;

  // True if repair lacks more of its floor than the floor's margin makes up for in a window.
  [[nodiscard]] bool has_floor_deficit() const { return floor_deficit_ > floor_depth_; }

  // The last request's cost over its service time.
  [[nodiscard]] double get_relative_speed() const { return 1 / slowdown_; }

  [[nodiscard]] bool is_at_ceiling(IoClass io_class) const {
    return leaves_[static_cast<std::size_t>(io_class)].ceiling.tokens < 0;
  }

  // Returns the classes among `waiting` that have the best claim on unreserved time: some tiers, one background class,
  // or none if all are at their ceilings.
  [[nodiscard]] ClassSet select_classes(ClassSet waiting) const;

  // An upper estimate of the time that the background classes take by their rates while tenants get `foreground_cost`.
  [[nodiscard]] Cost estimate_background_service(Cost foreground_cost) const;

  // The earliest time at which one of `waiting`, all at their ceilings, may run.
  [[nodiscard]] TimePoint get_ceiling_time(ClassSet waiting) const;

  // Charges a completed request. Call after `advance_to` its completion.
  void charge_service(const Request& request, Duration service_time);

 private:
  struct Bucket {
    double rate = 0;
    double tokens = 0;  // Nanoseconds of disk time.
  };

  struct Leaf {
    Bucket guarantee;
    Bucket ceiling;
    VirtualTime weight_tag = 0;
  };

  [[nodiscard]] double get_longest() const { return std::max(longest_[0], longest_[1]); }

  // The longest time without repair's service that leaves it the floor of the shortest waiting time that counts.
  [[nodiscard]] double get_max_wait() const;

  [[nodiscard]] bool is_shed(std::size_t leaf) const;
  [[nodiscard]] ClassSet select_by_weight(ClassSet waiting) const;
  void record_service_time(double service_time);

  ClassTreeConfig config_;
  double depth_;
  double floor_depth_;
  std::optional<TimePoint> time_;
  std::array<Leaf, kIoClassCount> leaves_{};
  Bucket floor_;
  double floor_deficit_ = 0;  // The most that repair lacks of `floor_.rate` in any final part of its waiting time.
  bool is_degraded_ = false;
  double slowdown_ = 1;       // The last request's service time over its cost.
  Bucket unreserved_repair_;  // Fills at the part of repair's rate that the tiers' rates leave.
  Bucket background_;
  Bucket foreground_;  // Charged for reserved service only, so it runs empty when reservations overload the disk.
  VirtualTime background_time_ = 0;

  // The longest service times of the current and the previous `floor_window`.
  double nominal_longest_;
  std::array<double, 2> longest_{};
  TimePoint longest_expiry_ = TimePoint::min();
};

}  // namespace tierq::qos
