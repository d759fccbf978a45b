#pragma once

#include "storage/device/disk.h"

namespace tierq {

// A disk whose service times are a formula. The storage's I/O starts after the modeled time, and is not measured. The
// disk serves one I/O at a time, on a timeline of its own, so a timer that fires late delays replies but costs no
// capacity.
class ModeledDisk final : public Disk {
 public:
  ModeledDisk(Runtime& runtime, std::unique_ptr<IoScheduler> scheduler, DiskProfile nominal_profile,
              DiskProfile actual_profile);

  bool set_slowdown(double factor) override;
  [[nodiscard]] double get_relative_speed() const override { return 1 / measured_slowdown_; }
  [[nodiscard]] bool needs_probe() const override;

 private:
  void advance_to(TimePoint now) override;
  void handle_submission(TimePoint now) override;
  void handle_timer() override;
  [[nodiscard]] Service get_service(TimePoint now) const override { return {active_, now - timeline_}; }
  [[nodiscard]] Duration get_remaining_service(TimePoint now) const override;
  [[nodiscard]] double get_slowdown() const override { return measured_slowdown_; }

  void start_next_slice();
  void complete_slice();

  DiskProfile actual_profile_;
  double slowdown_ = 1;
  double measured_slowdown_ = 1;
  Io* active_ = nullptr;
  TimePoint timeline_;                  // The start of the active slice, or the last scheduling decision.
  TimePoint next_event_time_ = kNever;  // The end of the active slice, or the scheduler's wake-up time.
};

}  // namespace tierq
