#pragma once

#include <memory>
#include <optional>
#include <type_traits>

#include "runtime/signal.h"
#include "runtime/volume.h"

namespace tierq {

// Runs jobs on a volume for an owner that may end before they do. A job takes the `Volume&`, owns all its other data,
// and returns the argument of its callback. No callback runs after this object is destroyed.
class VolumeJobs {
 public:
  explicit VolumeJobs(Volume& volume) : volume_(volume) {}
  VolumeJobs(const VolumeJobs&) = delete;
  VolumeJobs& operator=(const VolumeJobs&) = delete;

  void submit_write(auto job, auto on_done) { submit_job(&Volume::submit_write, std::move(job), std::move(on_done)); }
  void submit_read(auto job, auto on_done) { submit_job(&Volume::submit_read, std::move(job), std::move(on_done)); }

  [[nodiscard]] Volume& get_volume() const { return volume_; }

 private:
  template <typename Job>
  void submit_job(void (Volume::*submit)(Volume::Job, Volume::Job), Job job, auto on_done) {
    const auto result = std::make_shared<std::optional<std::invoke_result_t<Job&, Volume&>>>();
    (volume_.*submit)([result, &volume = volume_, job = std::move(job)]() mutable { result->emplace(job(volume)); },
                      [result, owner = std::weak_ptr(lifetime_), on_done = std::move(on_done)]() mutable {
                        if (!owner.expired() && result->has_value()) on_done(std::move(**result));
                      });
  }

  Volume& volume_;
  std::shared_ptr<bool> lifetime_ = std::make_shared<bool>();
};

// Awaits a write job that returns a `Status` or a `Result`. Fails with kDeadlineExceeded once the volume has made no
// progress for 10 s, which is well below the time after which the cluster gives up a node that has not started.
template <typename Job>
Task<std::invoke_result_t<Job&, Volume&>> await_job(Runtime& runtime, Volume& volume, Job job) {
  constexpr Duration kHangTimeout = 10s;
  std::invoke_result_t<Job&, Volume&> result = absl::DeadlineExceededError("its I/O does not complete");
  Signal signal(runtime);
  VolumeJobs jobs(volume);
  jobs.submit_write(std::move(job), [&](auto job_result) {
    result = std::move(job_result);
    signal.notify();
  });
  // Counts waits rather than time, so that a pause of the process is not taken for a hang.
  Duration stall{};
  for (std::uint64_t count = volume.get_progress_count(); stall < kHangTimeout;) {
    if (co_await signal.wait_until(runtime.now() + 1s)) break;
    const std::uint64_t earlier_count = std::exchange(count, volume.get_progress_count());
    stall = count == earlier_count ? stall + 1s : Duration::zero();
  }
  co_return result;
}

}  // namespace tierq
