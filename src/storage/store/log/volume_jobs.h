#pragma once

#include <memory>
#include <optional>
#include <type_traits>

#include "runtime/signal.h"
#include "runtime/volume.h"

namespace tierq {

// Runs jobs on a volume for an owner that may end before they do. A job takes the `Volume&`, owns all its other data,
// and returns the argument of its callback, a `Status` or a `Result`. No callback runs after this object is destroyed.
class VolumeJobs {
 public:
  explicit VolumeJobs(Volume& volume) : volume_(volume) {}
  VolumeJobs(const VolumeJobs&) = delete;
  VolumeJobs& operator=(const VolumeJobs&) = delete;

  void submit_write(auto job, auto on_done) { submit_job(&Volume::submit_write, std::move(job), std::move(on_done)); }
  void submit_read(auto job, auto on_done) { submit_job(&Volume::submit_read, std::move(job), std::move(on_done)); }

  // Passes kDataLoss to the callback of every unfinished job, and from now on at once to that of every new one.
  void cancel_jobs() {
    is_cancelled_ = true;
    for (auto& [id, callback] : std::exchange(*callbacks_, {})) callback(/*is_cancelled=*/true);
  }

  [[nodiscard]] Volume& get_volume() const { return volume_; }

 private:
  using Callbacks = absl::btree_map<std::uint64_t, absl::AnyInvocable<void(bool is_cancelled)>>;

  template <typename Job>
  void submit_job(void (Volume::*submit)(Volume::Job, Volume::Job), Job job, auto on_done) {
    using JobResult = std::invoke_result_t<Job&, Volume&>;
    const auto result = std::make_shared<std::optional<JobResult>>();
    // A cancelled job may still be running, so its result must not be read.
    auto callback = [result, on_done = std::move(on_done)](bool is_cancelled) mutable {
      if (is_cancelled) {
        on_done(JobResult(absl::DataLossError("the disk is detached")));
      } else if (result->has_value()) {
        on_done(std::move(**result));
      }
    };
    if (is_cancelled_) return callback(/*is_cancelled=*/true);
    callbacks_->emplace(++job_count_, std::move(callback));
    (volume_.*submit)([result, &volume = volume_, job = std::move(job)]() mutable { result->emplace(job(volume)); },
                      [owner = std::weak_ptr(callbacks_), id = job_count_] {
                        auto entry = owner.expired() ? Callbacks::node_type() : owner.lock()->extract(id);
                        if (entry) entry.mapped()(/*is_cancelled=*/false);
                      });
  }

  Volume& volume_;
  std::shared_ptr<Callbacks> callbacks_ = std::make_shared<Callbacks>();  // Of the unfinished jobs.
  std::uint64_t job_count_ = 0;
  bool is_cancelled_ = false;
};

// Awaits a write job that returns a `Status` or a `Result`. Fails with kDeadlineExceeded once the volume has made no
// progress for 10 s, which is well below the time after which the cluster gives up a node that has not started.
// It fails with kDataLoss once `Volume::get_failed_read_time` exceeds `max_failed_read_time`.
template <typename Job>
Task<std::invoke_result_t<Job&, Volume&>> await_job(Runtime& runtime, Volume& volume, Job job,
                                                    Duration max_failed_read_time = Duration::max()) {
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
    const bool is_finished = co_await signal.wait_until(runtime.now() + 1s);
    if (volume.get_failed_read_time() > max_failed_read_time)
      co_return absl::DataLossError("its reads fail, and take too long to do so");
    if (is_finished) break;
    const std::uint64_t earlier_count = std::exchange(count, volume.get_progress_count());
    stall = count == earlier_count ? stall + 1s : Duration::zero();
  }
  co_return result;
}

}  // namespace tierq
