#pragma once

#include <deque>
#include <functional>

#include "runtime/runtime.h"
#include "storage/store/log/log_format.h"
#include "storage/store/log/volume_jobs.h"

namespace tierq {

// Appends entries to the log of one volume. The entries that wait together take one write and one sync. It never writes
// to a segment of an earlier writer, or to one in which a write has failed.
class LogWriter {
 public:
  using Callback = absl::AnyInvocable<void(const Result<LogEntry>&)>;

  // Gets a segment that takes no more entries, and the offset from which it has none that was reported as durable.
  using SealHandler = std::function<void(std::uint32_t segment, std::uint32_t end)>;

  // No segment above `last_segment` has ever existed.
  LogWriter(Runtime& runtime, Volume& volume, std::uint64_t volume_id, std::uint32_t last_segment,
            SealHandler on_sealed);

  // Callbacks run from the event loop, in the order of these calls and of the addresses.
  void append_entry(LogEntryHeader header, Bytes data, Callback on_durable);

  void cancel_jobs() { jobs_.cancel_jobs(); }

  [[nodiscard]] bool is_writing() const { return is_writing_; }

  // Makes later entries go to a new segment. Returns the number of the last one that an earlier entry may be in.
  std::uint32_t seal_segment();

 private:
  struct Append {
    LogEntry entry;
    std::shared_ptr<const Bytes> data;  // Shared with the job that writes it.
    Callback on_durable;
  };

  void start_write();
  void finish_write(std::vector<Append> batch, const Status& status, Duration write_time);
  [[nodiscard]] std::uint32_t choose_padding_size(std::uint32_t batch_size) const;

  Runtime& runtime_;
  VolumeJobs jobs_;
  std::uint64_t volume_id_;
  SealHandler on_sealed_;
  std::uint32_t segment_;
  std::uint32_t end_ = 0;        // Of the durable entries in `segment_`.
  std::uint32_t file_size_ = 0;  // With the padding.
  bool is_open_ = false;         // `segment_` is not sealed yet.
  bool needs_new_segment_ = true;
  bool is_writing_ = false;
  int slow_write_count_ = 0;    // Since the last fast write.
  std::deque<Append> waiting_;  // Bounded by the callers.
  Timer start_timer_;
};

}  // namespace tierq
