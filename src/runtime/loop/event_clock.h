#pragma once

#include <optional>

#include "runtime/real/boot_clock.h"

namespace tierq {

// The boot clock, with a cache of its last reading for the duration of one event.
class EventClock {
 public:
  // The handling of one event. Outside a scope the thread may block, so nothing is cached.
  class Scope {
   public:
    explicit Scope(EventClock& clock) : clock_(clock) {
      clock_.is_in_scope_ = true;
      clock_.last_time_.reset();
    }
    Scope(const Scope&) = delete;
    Scope& operator=(const Scope&) = delete;
    ~Scope() { clock_.is_in_scope_ = false; }

   private:
    EventClock& clock_;
  };

  [[nodiscard]] TimePoint read_time() const { return last_time_.emplace(read_boot_clock()); }

  // The last reading in the current scope, or else a new one.
  [[nodiscard]] TimePoint get_recent_time() const { return is_in_scope_ && last_time_ ? *last_time_ : read_time(); }

 private:
  mutable std::optional<TimePoint> last_time_;
  bool is_in_scope_ = false;
};

}  // namespace tierq
