#include "storage/store/log/log_writer.h"

#include <algorithm>

namespace tierq {
namespace {

// A write takes no more entries once it has this many bytes.
constexpr std::uint32_t kMaxBatchSize = 2 * kMiB;

// Syncing a write that extends a file also commits the file system's journal, which on a hard disk takes two more
// seeks. So such a write is followed by zeros, which the next ones overwrite. On a device that syncs faster than
// `kSlowWriteTime`, writing all space twice would cost more than it saves. journal/1640-shard-log.md has the figures.
constexpr Duration kSlowWriteTime = 2ms;
constexpr int kMinSlowWriteCount = 4;
constexpr std::uint32_t kPaddedBatchCount = 8;
constexpr std::uint32_t kMinPaddingSize = 512 * kKiB;
constexpr std::uint32_t kMaxPaddingSize = 2 * kMiB;

struct SegmentWrite {
  struct Entry {
    std::uint32_t offset = 0;
    Bytes header;
    std::shared_ptr<const Bytes> data;
  };

  Status operator()(Volume& volume) const;

  std::uint32_t segment = 0;
  std::uint32_t end = 0;  // Of the zeros after the last entry.
  std::vector<Entry> entries;
};

// The file is opened by its name, as readers do, so that no entry goes to one that was removed or truncated.
Status SegmentWrite::operator()(Volume& volume) const {
  const std::string name = make_segment_name(segment);
  const std::uint32_t offset = entries.front().offset;
  if (offset == 0) {
    if (Status status = volume.create_file(name, ""); !status.ok()) return status;
  }
  const auto file = volume.open_file(name);
  if (!file.ok()) return file.status();
  const Result<std::uint64_t> size = (*file)->get_size();
  if (!size.ok()) return size.status();
  if (*size < offset) return absl::NotFoundError(name + " was truncated");
  std::vector<VolumeFile::Buffer> buffers;
  for (auto entry = entries.begin(); entry != entries.end(); ++entry) {
    const std::uint32_t next_offset = entry + 1 == entries.end() ? end : (entry + 1)->offset;
    buffers.push_back({entry->header});
    buffers.push_back({*entry->data, next_offset - entry->offset - entry->header.size() - entry->data->size()});
  }
  const Status status = (*file)->write(offset, buffers);
  return status.ok() ? (*file)->sync() : status;
}

}  // namespace

LogWriter::LogWriter(Runtime& runtime, Volume& volume, std::uint64_t volume_id, std::uint32_t last_segment,
                     SealHandler on_sealed)
    : runtime_(runtime),
      jobs_(volume),
      volume_id_(volume_id),
      on_sealed_(std::move(on_sealed)),
      segment_(last_segment),
      start_timer_(runtime.get_timers(), [this] { start_write(); }) {}

void LogWriter::append_entry(LogEntryHeader header, Bytes data, Callback on_durable) {
  header.data_size = static_cast<std::uint32_t>(data.size());
  waiting_.push_back({{std::move(header)}, std::make_shared<const Bytes>(std::move(data)), std::move(on_durable)});
  start_timer_.start_immediately();
}

std::uint32_t LogWriter::seal_segment() {
  needs_new_segment_ = true;
  return segment_;
}

std::uint32_t LogWriter::choose_padding_size(std::uint32_t batch_size) const {
  if (end_ + batch_size <= file_size_ || end_ + batch_size >= kLogSegmentSize ||
      slow_write_count_ < kMinSlowWriteCount) {
    return 0;
  }
  return std::min(std::clamp(kPaddedBatchCount * batch_size, kMinPaddingSize, kMaxPaddingSize),
                  kLogSegmentSize - end_ - batch_size);
}

void LogWriter::start_write() {
  if (is_writing_ || waiting_.empty()) return;
  if (std::exchange(needs_new_segment_, false) || end_ > kLogSegmentSize) {
    if (std::exchange(is_open_, true)) on_sealed_(segment_, end_);
    ++segment_;
    end_ = file_size_ = 0;
  }
  SegmentWrite write{.segment = segment_};
  std::vector<Append> batch;
  std::uint32_t end = end_;
  while (!waiting_.empty() && end - end_ < kMaxBatchSize) {
    LogEntry& entry = batch.emplace_back(std::move(waiting_.front())).entry;
    waiting_.pop_front();
    entry.address = choose_address(segment_, end, get_entry_size(entry.header));
    end = entry.address.get_end();
    write.entries.push_back(
        {entry.address.offset, encode_entry_header(volume_id_, entry.address, entry.header), batch.back().data});
  }
  write.end = static_cast<std::uint32_t>(round_up_to_block(end + choose_padding_size(end - end_)));
  file_size_ = std::max(file_size_, write.end);
  is_writing_ = true;
  jobs_.submit_write(std::move(write),
                     [this, start_time = runtime_.now(), batch = std::move(batch)](const Status& status) mutable {
                       finish_write(std::move(batch), status, runtime_.now() - start_time);
                     });
}

void LogWriter::finish_write(std::vector<Append> batch, const Status& status, Duration write_time) {
  is_writing_ = false;
  slow_write_count_ =
      status.ok() && write_time >= kSlowWriteTime ? std::min(slow_write_count_ + 1, kMinSlowWriteCount) : 0;
  start_timer_.start_immediately();
  if (status.ok()) {
    end_ = batch.back().entry.address.get_end();
    for (Append& append : batch) append.on_durable(std::move(append.entry));
    return;
  }
  needs_new_segment_ = true;
  is_open_ = false;
  on_sealed_(segment_, end_);
  if (absl::IsNotFound(status) && end_ > 0) {
    waiting_.insert(waiting_.begin(), std::make_move_iterator(batch.begin()), std::make_move_iterator(batch.end()));
    return;
  }
  for (Append& append : batch) append.on_durable(status);
}

}  // namespace tierq
