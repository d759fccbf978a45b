#pragma once

#include <boost/intrusive/list.hpp>

#include "runtime/runtime.h"

namespace tierq {

// Bounds the requests whose first round trip to the nodes is in progress. That round needs no disk, so what it takes
// beyond the network's own delay is time in the queues of event loops. The window holds the median of that time at
// `kTargetDelay`. When the nodes lack CPU time, the backlog therefore stays at the gateway, which can order and refuse
// it. Otherwise the window grows as fast as it is used.
class StartWindow {
 public:
  static constexpr Duration kTargetDelay = 15ms;

  // One round. It leaves the window early if it takes several times as long as usual: its nodes are paused or cut off,
  // and must not hold up the requests for the others.
  class Slot : public boost::intrusive::list_base_hook<> {
   public:
    explicit Slot(StartWindow& window);
    Slot(const Slot&) = delete;
    Slot& operator=(const Slot&) = delete;
    ~Slot();

    [[nodiscard]] Duration get_age() const { return window_.runtime_.now() - start_time_; }

    // Call at the end of the round. `round_trip_time` is the least recent one to its farthest node; it may be zero if
    // `age` is within `kTargetDelay`.
    // Up to `batching_delay` of the age is deliberate, and no queueing.
    void record_finish(Duration age, Duration round_trip_time, Duration batching_delay = {});

   private:
    friend class StartWindow;

    StartWindow& window_;
    TimePoint start_time_;
  };

  // `on_room` is called when a slot has left a full window.
  StartWindow(Runtime& runtime, absl::AnyInvocable<void()> on_room) : runtime_(runtime), on_room_(std::move(on_room)) {}

  [[nodiscard]] bool has_room() { return !is_full() || expire_slots(); }

  // When a slot leaves at the latest. Requires a full window.
  [[nodiscard]] TimePoint get_expiry() const { return slots_.front().start_time_ + get_slot_lifetime(); }

 private:
  // The delay may have another cause, such as other programs on the machine. A smaller window would then only cost
  // throughput, and the batching that makes requests cheap.
  static constexpr double kMinSize = 64;

  [[nodiscard]] bool is_full() const { return static_cast<double>(slots_.size()) >= size_; }
  [[nodiscard]] Duration get_slot_lifetime() const;
  bool expire_slots();

  Runtime& runtime_;
  absl::AnyInvocable<void()> on_room_;
  double size_ = kMinSize;
  Duration mean_age_{};

  // A round trip includes the queues that this window has built, so only one at `kMinSize` counts as the network's.
  Duration network_delay_{};
  boost::intrusive::list<Slot> slots_;  // Oldest first.
};

}  // namespace tierq
