#pragma once

#include <boost/intrusive/list.hpp>

#include "runtime/runtime.h"
#include "scheduling/resources/cpu_delay.h"

namespace tierq {

// Bounds the requests whose first round trip to the nodes is in progress, so that the nodes' `CpuDelay` stays
// near `kTargetDelay`. When the nodes lack CPU time, the backlog therefore stays at the gateway, which can
// order and refuse it. Otherwise the window grows as fast as it is used, however long the network takes.
class StartWindow {
 public:
  static constexpr Duration kTargetDelay = 10ms;

  // One round. It leaves the window early if it takes several times as long as usual: its nodes are paused or cut off,
  // and must not hold up the requests for the others.
  class Slot : public boost::intrusive::list_base_hook<> {
   public:
    explicit Slot(StartWindow& window);
    Slot(const Slot&) = delete;
    Slot& operator=(const Slot&) = delete;
    ~Slot();

    void record_finish(const CpuDelay& delay);

   private:
    friend class StartWindow;

    StartWindow& window_;
    TimePoint start_time_;
  };

  // `on_room` is called when the window may have room again. A batching window that was full stays closed until a
  // batch of rounds fits, which then share their packets and wake-ups.
  StartWindow(Runtime& runtime, bool is_batching, absl::AnyInvocable<void()> on_room)
      : runtime_(runtime), is_batching_(is_batching), on_room_(std::move(on_room)) {}

  void set_peer_count(std::size_t count);

  [[nodiscard]] bool has_room() { return !is_closed_ || expire_slots(); }

  // False if no round has finished lately: there were none, or the nodes are silent.
  [[nodiscard]] bool has_progress() const;

  // When a slot leaves at the latest. Requires a window without room.
  [[nodiscard]] TimePoint get_expiry() const { return slots_.front().start_time_ + get_slot_lifetime(); }

 private:
  // Lateness may have another cause, such as other programs on the machine, so it shrinks the window only to the size
  // that batching needs. A queue of lookups proves that a node is busy.
  static constexpr double kMinSize = 16;
  static constexpr double kMinBatchingSize = 64;

  [[nodiscard]] bool may_reopen() const;
  [[nodiscard]] Duration get_slot_lifetime() const;
  bool expire_slots();

  Runtime& runtime_;
  bool is_batching_;
  bool is_closed_ = false;
  absl::AnyInvocable<void()> on_room_;
  double batching_size_ = kMinBatchingSize;
  double size_ = kMinBatchingSize;
  Duration mean_age_{};
  TimePoint finish_time_ = TimePoint::min();
  boost::intrusive::list<Slot> slots_;  // Oldest first.
};

}  // namespace tierq
