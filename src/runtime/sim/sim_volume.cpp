#include "runtime/sim/sim_volume.h"

#include <fmt/format.h>

#include <algorithm>

#include "runtime/signal.h"
#include "runtime/sim/sim_storage.h"

namespace tierq {
namespace {

constexpr std::uint64_t kSectorSize = 512;

// That the power fails before any one change or sync of the job that a crash interrupts.
constexpr double kPowerLossProbability = 0.4;

// Returns null unless `directory.cached_files` has the file `name` up to the offset `end`.
const SimFile* find_cached_file(const SimDirectory& directory, const std::string& name, std::uint64_t end) {
  const auto file = directory.cached_files.find(name);
  return file != directory.cached_files.end() && end <= file->second.get_size() ? &file->second : nullptr;
}

}  // namespace

std::uint64_t SimDirectory::get_used_bytes() const {
  std::uint64_t byte_count = 0;
  for (const auto& [name, file] : files) byte_count += file.get_used_bytes();
  return byte_count;
}

class SimVolume::File final : public VolumeFile {
 public:
  File(SimVolume& volume, std::string name, SimFile& file) : volume_(volume), name_(std::move(name)), file_(file) {}

  Result<Bytes> read(std::uint64_t offset, std::uint64_t size) override {
    const SimFile* cached = find_cached_file(volume_.get_directory(), name_, offset + size);
    return cached != nullptr ? cached->read(offset, size) : read_uncached(offset, size);
  }

  Result<Bytes> read_uncached(std::uint64_t offset, std::uint64_t size) override {
    const SimDirectory& directory = volume_.get_directory();
    if (directory.read_error.ok() || !name_.ends_with(directory.read_error_suffix)) return file_.read(offset, size);
    volume_.failed_read_time_ += directory.read_error_delay;
    return directory.read_error;
  }

  Status write(std::uint64_t offset, std::span<const Buffer> buffers) override {
    std::uint64_t byte_count = 0;
    for (const Buffer& buffer : buffers) byte_count += buffer.bytes.size();
    // An overwrite takes no space.
    if (Status status = volume_.start_change(offset + byte_count > file_.get_size() ? byte_count : 0); !status.ok())
      return status;
    // Each change ends with a buffer that has padding. The file keeps its allocation, which therefore has no slack.
    while (!buffers.empty()) {
      const auto padded = std::ranges::find_if(buffers, [](const Buffer& buffer) { return buffer.zero_count > 0; });
      const auto parts = buffers.first(std::min<std::size_t>(padded - buffers.begin() + 1, buffers.size()));
      std::size_t size = 0;
      for (const Buffer& part : parts) size += part.bytes.size();
      Change change{.offset = offset, .size = size + parts.back().zero_count};
      change.bytes.reserve(size);
      for (const Buffer& part : parts) change.bytes.append(part.bytes);
      offset += change.size;
      volume_.unsynced_changes_[name_].push_back(std::move(change));
      buffers = buffers.subspan(parts.size());
    }
    return absl::OkStatus();
  }

  Status punch_hole(std::uint64_t offset, std::uint64_t size) override {
    Status status = volume_.check_hole_punching();
    if (status.ok()) status = volume_.start_change();
    if (status.ok()) volume_.unsynced_changes_[name_].push_back({.offset = offset, .size = size, .is_hole = true});
    return status;
  }

  Status sync() override {
    if (Status status = volume_.start_change(); !status.ok()) return status;
    if (auto changes = volume_.unsynced_changes_.extract(name_)) {
      const auto cached = volume_.get_directory().cached_files.find(name_);
      for (Change& change : changes.mapped()) {
        if (cached != volume_.get_directory().cached_files.end()) apply_change(cached->second, change);
        apply_change(file_, std::move(change));
      }
    }
    return absl::OkStatus();
  }

  Status read_device_block(std::uint64_t offset) override { return read_uncached(offset, kVolumeBlockSize).status(); }
  void drop_cached_range(std::uint64_t /*offset*/, std::uint64_t /*size*/) override {}
  Result<std::uint64_t> get_size() override { return file_.get_size(); }
  Result<std::vector<Range>> list_data_ranges() override { return file_.list_data_ranges(); }

 private:
  SimVolume& volume_;
  std::string name_;
  SimFile& file_;
};

SimVolume::SimVolume(Runtime& runtime, SimDisk& disk, std::uint8_t disk_index, Random& random)
    : runtime_(runtime),
      disk_(disk),
      disk_index_(disk_index),
      random_(random),
      write_timer_(runtime.get_timers(), [this] { finish_write(); }) {}

SimVolume::~SimVolume() {
  is_losing_power_ = true;
  if (!writes_.empty()) writes_.front().first();
  for (const auto& [name, changes] : unsynced_changes_) {
    const auto file = get_directory().files.find(name);
    if (file == get_directory().files.end()) continue;
    for (const Change& change : changes) apply_torn_change(file->second, change);
  }
}

void SimVolume::apply_change(SimFile& file, Change change) {
  file.punch_hole(change.offset, change.size);
  file.write(change.offset, std::move(change.bytes));
  if (!change.is_hole) file.resize(std::max(file.get_size(), change.offset + change.size));
}

// A third of the changes are lost, a third are whole, and the others lack some of their blocks or sectors.
void SimVolume::apply_torn_change(SimFile& file, const Change& change) {
  const std::uint64_t outcome = random_.draw_below(3);
  if (outcome == 0) return;
  const std::uint64_t unit = change.is_hole ? kVolumeBlockSize : kSectorSize;
  const std::uint64_t torn_size = outcome == 1 ? 0 : (change.is_hole ? file.get_size() : change.bytes.size());
  std::uint64_t position = 0;
  for (; position < std::min(torn_size, change.size); position += unit) {
    if (random_.draw_bool(0.25)) continue;
    apply_change(file,
                 {change.offset + position, std::min(unit, change.size - position),
                  change.bytes.substr(std::min<std::size_t>(position, change.bytes.size()), unit), change.is_hole});
  }
  if (position == 0) apply_change(file, change);
}

SimDirectory& SimVolume::get_directory() const { return disk_.get_directory(disk_index_); }

Status SimVolume::start_change(std::uint64_t byte_count) {
  has_lost_power_ = has_lost_power_ || (is_losing_power_ && random_.draw_bool(kPowerLossProbability));
  if (has_lost_power_) return absl::DataLossError("the power has failed");
  if (disk_.has_write_failure()) return absl::DataLossError("injected write failure");
  if (const Status& error = get_directory().write_error; !error.ok()) return error;
  if (byte_count > 0 && byte_count > get_free_bytes())
    return absl::OutOfRangeError(fmt::format("disk full: {} bytes to write, {} free", byte_count, get_free_bytes()));
  return absl::OkStatus();
}

Result<std::unique_ptr<VolumeFile>> SimVolume::open_file(const std::string& name) {
  const auto file = get_directory().files.find(name);
  if (file == get_directory().files.end()) return absl::NotFoundError(fmt::format("{} is missing", name));
  return std::make_unique<File>(*this, name, file->second);
}

Status SimVolume::create_file(const std::string& name, std::string_view content) {
  if (Status status = start_change(content.size()); !status.ok()) return status;
  unsynced_changes_.erase(name);
  (get_directory().files[name] = {}).write(0, Bytes(content));
  return absl::OkStatus();
}

Status SimVolume::remove_file(const std::string& name) {
  if (Status status = start_change(); !status.ok()) return status;
  unsynced_changes_.erase(name);
  get_directory().files.erase(name);
  return absl::OkStatus();
}

Result<absl::btree_map<std::string, std::uint64_t>> SimVolume::list_file_sizes() {
  absl::btree_map<std::string, std::uint64_t> sizes;
  for (const auto& [name, file] : get_directory().files) sizes.emplace(name, file.get_size());
  return sizes;
}

Status SimVolume::check_hole_punching() {
  if (const Status& error = get_directory().write_error; !error.ok()) return error;
  return get_directory().can_punch_holes ? absl::OkStatus() : absl::UnimplementedError("it cannot punch holes");
}

void SimVolume::submit_write(Job job, Job on_done) {
  writes_.emplace_back(std::move(job), std::move(on_done));
  if (writes_.size() == 1) start_write();
}

void SimVolume::drop_writes() {
  writes_.clear();
  unsynced_changes_.clear();
  write_timer_.cancel();
}

void SimVolume::start_write() {
  if (get_directory().is_hung) return;
  const SimDiskConfig& config = disk_.get_config();
  write_timer_.start_at(runtime_.now() + std::exchange(get_directory().next_write_delay, {}) +
                        random_.draw_duration(config.minimum_sync_latency, config.maximum_sync_latency));
}

void SimVolume::finish_write() {
  const Duration earlier_time = failed_read_time_;
  std::exchange(writes_.front().first, [] {})();
  if (failed_read_time_ > earlier_time) {
    error_end_time_ = runtime_.now() + (failed_read_time_ - earlier_time);
    write_timer_.start_at(error_end_time_);
    return;
  }
  Job on_done = std::move(writes_.front().second);
  writes_.pop_front();
  if (!writes_.empty()) start_write();
  on_done();
}

std::uint64_t SimVolume::get_progress_count() const {
  return get_failed_read_time() / std::max<Duration>(get_directory().read_error_delay, 1ns);
}

Duration SimVolume::get_failed_read_time() const {
  const TimePoint now = runtime_.now();
  return failed_read_time_ - (std::max(error_end_time_, now) - now);
}

void SimVolume::submit_read(Job job, Job on_done) { reads_.spawn(run_read(std::move(job), std::move(on_done))); }

// The job runs first, so a slow read can return what a write has replaced meanwhile.
Task<> SimVolume::run_read(Job job, Job on_done) {
  job();
  co_await sleep_for(runtime_,
                     disk_.get_config().read_miss_latency + std::exchange(get_directory().next_read_delay, {}));
  on_done();
}

std::optional<SharedView> SimVolume::find_cached_range(const std::string& name, std::uint32_t offset,
                                                       std::uint32_t size) {
  const SimDirectory& directory = get_directory();
  if (const SimFile* cached = find_cached_file(directory, name, std::uint64_t{offset} + size))
    return SharedView::take_bytes(cached->read(offset, size));
  const auto file = directory.files.find(name);
  const double miss_probability = disk_.get_config().read_miss_probability;
  if (file == directory.files.end() || file->second.get_size() < std::uint64_t{offset} + size ||
      directory.next_read_delay > Duration::zero() || !directory.read_error.ok() ||
      (miss_probability > 0 && random_.draw_bool(miss_probability))) {
    return std::nullopt;
  }
  return SharedView::take_bytes(file->second.read(offset, size));
}

std::uint64_t SimVolume::get_free_bytes() {
  const SimDirectory& directory = get_directory();
  if (!directory.capacity_bytes) return disk_.get_free_bytes();
  return *directory.capacity_bytes - std::min(directory.get_used_bytes(), *directory.capacity_bytes);
}

std::uint64_t SimVolume::get_size_bytes() const { return disk_.get_config().size_bytes; }

std::uint64_t SimVolume::get_file_system_id() const { return get_directory().capacity_bytes ? 1 + disk_index_ : 0; }

std::string SimVolume::get_name() const { return fmt::format("disk-{}", disk_index_); }

}  // namespace tierq
