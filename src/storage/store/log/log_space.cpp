#include "storage/store/log/log_space.h"

#include <algorithm>

namespace tierq {
namespace {

constexpr auto kBlockSize = static_cast<std::uint32_t>(kVolumeBlockSize);

constexpr Duration kStepDelay = 1s;

// Bounds on one step, which delays the disk's writes. Adjacent extents are one hole.
constexpr std::size_t kMaxHoleCount = 64;
constexpr std::size_t kMaxExtentCount = 1024;
constexpr std::size_t kMaxSegmentCount = 16;

constexpr std::size_t kMaxCheckedCount = 256;

constexpr std::size_t kMaxBlockSearchCount = 256;

// Most erasures are of recent entries. A segment's counts take 64 KiB.
constexpr std::size_t kMaxCountedSegmentCount = 4;

LogAddress get_block(LogAddress extent) {
  return {extent.segment, extent.offset - (extent.offset % kBlockSize), kBlockSize};
}

// A missing file takes no space. Without holes, the space is freed with the whole segment.
Status ignore_harmless_error(const Status& status) {
  return absl::IsNotFound(status) || absl::IsUnimplemented(status) ? absl::OkStatus() : status;
}

}  // namespace

struct LogSpace::Step {
  Status operator()(Volume& volume) const;

  std::optional<std::uint64_t> release_mark;  // To be saved first.
  std::vector<std::uint32_t> removed_segments;
  absl::btree_map<std::uint32_t, std::vector<VolumeFile::Range>> holes;  // By segment.
  std::vector<LogAddress> extents;
};

Status LogSpace::Step::operator()(Volume& volume) const {
  Status status = release_mark ? save_release_mark(volume, *release_mark) : absl::OkStatus();
  // A copy-on-write file system needs space even for an overwrite. Without a mark, the next start checks all entries.
  if (absl::IsOutOfRange(status)) status = volume.remove_file(kReleaseMarkName);
  for (const std::uint32_t segment : removed_segments) {
    if (status.ok()) status = volume.remove_file(make_segment_name(segment));
  }
  if (!status.ok()) return status;
  std::vector<std::unique_ptr<VolumeFile>> files;
  for (const auto& [segment, ranges] : holes) {
    auto file = volume.open_file(make_segment_name(segment));
    status.Update(ignore_harmless_error(file.status()));
    if (!file.ok()) continue;
    for (const auto& [begin, end] : ranges)
      status.Update(ignore_harmless_error((*file)->punch_hole(begin, end - begin)));
    files.push_back(std::move(*file));
  }
  // The first sync commits the file system's journal for all files.
  for (const auto& file : files) status.Update(file->sync());
  return status;
}

LogSpace::LogSpace(Runtime& runtime, Storage& storage, std::uint8_t disk_index, const LogState& state)
    : runtime_(runtime),
      storage_(storage),
      catalog_(storage, disk_index),
      jobs_(storage.get_volume(disk_index)),
      segment_sizes_(state.segment_sizes),
      erased_extents_(state.erased_extents.begin(), state.erased_extents.end()),
      release_number_(state.binding.release_number),
      release_mark_(state.release_mark),
      step_time_(runtime.now() + kStepDelay) {}

void LogSpace::handle_append(LogAddress address) {
  unindexed_entries_.push_back(address);
  segment_sizes_[address.segment] = address.get_end();
  if (address.is_packed()) count_appended_entry(address);
  while (!retained_segments_.empty() && *retained_segments_.begin() < address.segment)
    add_erased_extent({retained_segments_.extract(retained_segments_.begin()).value()});
}

void LogSpace::count_appended_entry(LogAddress address) {
  std::vector<std::uint8_t>& counts = entry_counts_[address.segment];
  counts.resize((address.offset / kBlockSize) + 1);
  ++counts.back();
  if (entry_counts_.size() > kMaxCountedSegmentCount) entry_counts_.erase(entry_counts_.begin());
}

bool LogSpace::count_erased_entry(LogAddress address) {
  const auto counts = entry_counts_.find(address.segment);
  if (counts == entry_counts_.end() || address.offset / kBlockSize >= counts->second.size()) return false;
  std::uint8_t& count = counts->second[address.offset / kBlockSize];
  return count > 0 && --count > 0;
}

void LogSpace::add_erased_extent(LogAddress extent, std::uint64_t release_number) {
  if (erased_extents_.empty()) step_time_ = runtime_.now() + kStepDelay;
  erased_extents_.insert(extent);
  // Searching the index here spreads the searches. A step would make those of a whole second at once.
  if (extent.size > 0 && extent.is_packed()) {
    if (count_erased_entry(extent)) {
      covered_extents_.insert(extent);
    } else if (block_search_count_ < kMaxBlockSearchCount) {
      tasks_.spawn(search_block(extent));
    }
  }
  release_number_ = std::max(release_number_, release_number);
}

// An entry that the read finds is erased later, if at all, and then adds an extent of its own. A step searches the
// other blocks again, and finds them cached.
Task<> LogSpace::search_block(LogAddress extent) {
  const LogAddress block = get_block(extent);
  ++block_search_count_;
  const auto entries =
      co_await catalog_.read_log(runtime_, {block.segment, block.offset}, {block.segment, block.get_end()}, 1);
  --block_search_count_;
  if (entries.ok() && !entries->empty() && erased_extents_.contains(extent)) covered_extents_.insert(extent);
}

// The end at `kMaxLogOffset` keeps a later start from replaying entries that are then freed.
std::vector<LogAddress> LogSpace::stage_wipe(WriteBatch& batch, std::uint32_t last_segment) {
  std::vector<LogAddress> extents;
  if (last_segment > 0) segment_sizes_.try_emplace(last_segment);
  for (auto& [segment, size] : segment_sizes_) {
    size = 0;
    catalog_.stage_segment_end(batch, segment, kMaxLogOffset);
    extents.push_back({segment, 0, kMaxLogOffset});
  }
  return extents;
}

bool LogSpace::is_step_due() const { return !is_stepping_ && !erased_extents_.empty() && runtime_.now() >= step_time_; }

bool LogSpace::is_removable(std::uint32_t segment) {
  if (segment_sizes_.empty() || segment >= segment_sizes_.rbegin()->first) {
    retained_segments_.insert(segment);
    return false;
  }
  if (!unindexed_entries_.empty() && unindexed_entries_.front().segment <= segment) return false;
  if (empty_segments_.erase(segment) > 0) return true;
  Result<std::vector<ListedEntry>> entries;
  storage_.run_nonblocking([&] { entries = catalog_.scan_log({segment}, {segment + 1}, 1); });
  if (absl::IsUnavailable(entries.status()) && searched_segments_.insert_or_assign(segment, true).second)
    tasks_.spawn(search_segment(segment));
  return entries.ok() && entries->empty();
}

// The segment gets no more entries, so once it is empty it stays so.
Task<> LogSpace::search_segment(std::uint32_t segment) {
  co_await sleep_for(runtime_, 0s);  // The caller iterates over `erased_extents_`.
  while (std::exchange(searched_segments_[segment], false)) {
    const auto entries = co_await catalog_.read_log(runtime_, {segment}, {segment + 1}, 1);
    if (!entries.ok() || !entries->empty()) continue;
    empty_segments_.insert(segment);
    add_erased_extent({segment});
    break;
  }
  searched_segments_.erase(segment);
}

bool LogSpace::is_last_block(LogAddress block) const {
  return !segment_sizes_.empty() && block.segment == segment_sizes_.rbegin()->first &&
         block.get_end() > segment_sizes_.rbegin()->second;
}

// A block that is in use is freed with the erasure of its last entry.
bool LogSpace::is_block_in_use(LogAddress block) {
  const LogAddress begin{block.segment, block.offset};
  const LogAddress end{block.segment, block.get_end()};
  const auto unindexed = std::ranges::lower_bound(unindexed_entries_, begin);
  if (unindexed != unindexed_entries_.end() && *unindexed < end) return true;
  const auto entries = catalog_.scan_log(begin, end, 1);
  return !entries.ok() || !entries->empty();
}

LogSpace::Step LogSpace::plan_step(bool is_appending) {
  Step step;
  if (release_mark_ < release_number_) step.release_mark = release_number_;
  std::size_t hole_count = 0;
  std::size_t segment_count = 0;
  std::optional<std::uint32_t> segment;
  for (const LogAddress extent : erased_extents_) {
    if (step.extents.size() == kMaxExtentCount || hole_count == kMaxHoleCount) break;
    if (std::exchange(segment, extent.segment) != extent.segment) {
      if (segment_count++ == kMaxSegmentCount) break;
      if (is_removable(extent.segment)) step.removed_segments.push_back(extent.segment);
    }
    const bool is_shared = extent.is_packed();
    const LogAddress hole = is_shared ? get_block(extent) : extent;
    // The write in progress may add an entry to the last block.
    if (is_shared && is_appending && is_last_block(hole)) continue;
    step.extents.push_back(extent);
    if (extent.size == 0 || std::ranges::count(step.removed_segments, extent.segment) > 0 ||
        (is_shared && (covered_extents_.contains(extent) || is_block_in_use(hole))))
      continue;
    std::vector<VolumeFile::Range>& ranges = step.holes[hole.segment];
    if (ranges.empty() || ranges.back().end < hole.offset) {
      ranges.push_back({.begin = hole.offset});
      ++hole_count;
    }
    ranges.back().begin = std::min<std::uint64_t>(ranges.back().begin, hole.offset);
    ranges.back().end = std::max<std::uint64_t>(ranges.back().end, hole.get_end());
  }
  return step;
}

void LogSpace::start_step(bool is_appending, Storage::WriteCallback on_done) {
  is_stepping_ = true;
  const Step step = plan_step(is_appending);
  if (step.extents.empty()) step_time_ = runtime_.now() + kStepDelay;
  for (const LogAddress extent : step.extents) {
    erased_extents_.erase(extent);
    covered_extents_.erase(extent);
  }
  for (const std::uint32_t segment : step.removed_segments) segment_sizes_.erase(segment);
  jobs_.submit_write(step, [this, step, on_done = std::move(on_done)](const Status& status) mutable {
    is_stepping_ = false;
    if (status.ok()) {
      finish_step(step);
    } else {
      erased_extents_.insert(step.extents.begin(), step.extents.end());
      step_time_ = runtime_.now() + kStepDelay;
    }
    on_done(status);
  });
}

void LogSpace::finish_step(const Step& step) {
  if (step.release_mark) release_mark_ = step.release_mark;
  storage_.write_deferred(
      [&](WriteBatch& batch) {
        for (const LogAddress extent : step.extents) {
          if (extent.size > 0) catalog_.stage_freed_extent(batch, extent);
        }
        for (const std::uint32_t segment : step.removed_segments) catalog_.stage_segment_removal(batch, segment);
      },
      [](const Status& /*status*/) {});
}

// As a write job, it runs before the removal of any of its segments. An error that may pass does not count.
void LogSpace::check_next_files(absl::AnyInvocable<void(const std::string& path)> on_loss) {
  if (is_checking_ || segment_sizes_.empty()) return;
  std::vector<std::pair<std::uint32_t, std::uint32_t>> sizes;
  auto entry = segment_sizes_.lower_bound(next_checked_segment_);
  for (; entry != segment_sizes_.end() && sizes.size() < kMaxCheckedCount; ++entry) {
    if (entry->second > 0) sizes.emplace_back(*entry);
  }
  next_checked_segment_ = entry == segment_sizes_.end() ? 0 : entry->first;
  is_checking_ = true;
  jobs_.submit_write(
      [sizes = std::move(sizes)](Volume& volume) -> Result<std::string> {
        for (const auto& [segment, size] : sizes) {
          const auto file = volume.open_file(make_segment_name(segment));
          if (file.ok() ? (*file)->get_size().value_or(size) < size : absl::IsNotFound(file.status()))
            return volume.get_name() + "/" + make_segment_name(segment);
        }
        return std::string();
      },
      [this, on_loss = std::move(on_loss)](const Result<std::string>& path) mutable {
        is_checking_ = false;
        if (path.ok() && !path->empty()) on_loss(*path);
      });
}

}  // namespace tierq
