#include "storage/engine/file_volume.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/uio.h>

#include <array>
#include <atomic>
#include <climits>
#include <cstdio>
#include <deque>
#include <memory>

#include "runtime/real/boot_clock.h"
#include "storage/engine/cached_files.h"
#include "storage/engine/directories.h"

namespace tierq {
namespace {

constexpr std::size_t kMaxCachedFileCount = 32;

// statvfs(3) need not show a quota. So after a write has failed for lack of space, the volume counts as full until a
// file of this size can be written.
constexpr std::uint64_t kSpaceProbeSize = kMiB;
constexpr Duration kSpaceProbeInterval = 1s;

constexpr const char* kProbeName = "probe.tmp";

constexpr std::array<char, 64 * kKiB> kZeros{};

Status convert_errno(int error, const std::string& path) {
  const std::string message = fmt::format("{}: {}", path, std::generic_category().message(error));
  switch (error) {
    case ENOENT:
      return absl::NotFoundError(message);
    case ENOSPC:
    case EDQUOT:
      return absl::OutOfRangeError(message);
    case EMFILE:
    case ENFILE:
    case ENOMEM:
      return absl::UnavailableError(message);
    case EACCES:
    case EPERM:
    case EROFS:
      return absl::PermissionDeniedError(message);
    case EOPNOTSUPP:
    case ENOSYS:
      return absl::UnimplementedError(message);
    default:
      return absl::DataLossError(message);
  }
}

class FileVolume final : public ClosableVolume {
 public:
  FileVolume(const VolumeLocation& location, WorkerPool& workers);

  Result<std::unique_ptr<VolumeFile>> open_file(const std::string& name) override { return open_with_flags(name, 0); }
  Status create_file(const std::string& name, std::string_view content) override;
  Status remove_file(const std::string& name) override;
  Result<absl::btree_map<std::string, std::uint64_t>> list_file_sizes() override;
  Status check_hole_punching() override;
  void close() override;
  void submit_write(Job job, Job on_done) override { submit_job(writes_, std::move(job), std::move(on_done)); }
  void submit_read(Job job, Job on_done) override { submit_job(reads_, std::move(job), std::move(on_done)); }
  [[nodiscard]] std::uint64_t get_progress_count() const override { return progress_count_; }
  [[nodiscard]] Duration get_failed_read_time() const override { return Duration(failed_read_ticks_); }
  std::uint64_t get_free_bytes() override;
  [[nodiscard]] std::uint64_t get_file_system_id() const override { return device_id_; }
  [[nodiscard]] std::uint64_t get_size_bytes() const override { return size_bytes_; }
  [[nodiscard]] std::string get_name() const override { return name_; }

  std::optional<SharedView> find_cached_range(const std::string& name, std::uint32_t offset,
                                              std::uint32_t size) override {
    return is_usable() ? cached_files_.find_file_range(name, offset, size) : std::nullopt;
  }

  // The status of the system call on the file `name` that has just returned `result`.
  Status check_call(std::int64_t result, const std::string& name) {
    ++progress_count_;
    if (result >= 0) return absl::OkStatus();
    const int error = errno;
    Status status = convert_errno(error, name_ + "/" + name);
    if (absl::IsOutOfRange(status)) lacks_space_ = true;
    return status;
  }

  // As pread(2).
  ssize_t read_file(const FileDescriptor& file, void* buffer, std::size_t size, std::uint64_t offset) {
    const TimePoint start_time = read_boot_clock();
    const ssize_t count = pread(file.get(), buffer, size, static_cast<off_t>(offset));
    if (count < 0) failed_read_ticks_ += (read_boot_clock() - start_time).count();
    return count;
  }

 private:
  struct JobQueue {
    std::size_t free_thread_count = 0;
    std::deque<std::pair<Job, Job>> waiting;  // Bounded by the callers.
  };

  [[nodiscard]] bool is_usable() const { return !is_closed_ && open_status_ && open_status_->ok(); }
  [[nodiscard]] std::string get_path(const std::string& name) const { return pinned_path_ + "/" + name; }
  Status check_open();
  Result<FileDescriptor> open_directory() const;
  Status pin_directory();
  void start_opening();
  Result<std::unique_ptr<VolumeFile>> open_with_flags(const std::string& name, int flags);
  Result<std::unique_ptr<VolumeFile>> write_new_file(const std::string& name, VolumeFile::Buffer content);
  void submit_job(JobQueue& queue, Job job, Job on_done);
  void start_jobs(JobQueue& queue);
  void probe_space();
  void release_mapping(std::unique_ptr<PageCacheProbe> mapping);
  void release_if_idle();

  const VolumeLocation location_;
  const std::string name_;

  // The event loop changes these only while no job runs.
  FileDescriptor directory_;
  std::string pinned_path_;            // Of `directory_`, which a job's thread does not have.
  std::optional<Status> open_status_;  // Without a value until the opening has ended.

  std::uint64_t device_id_ = 0;
  std::uint64_t size_bytes_ = 0;
  WorkerPool& workers_;
  CachedFiles cached_files_;
  JobQueue writes_{.free_thread_count = 1};
  JobQueue reads_{.free_thread_count = kMaxVolumeThreadCount - 1};
  std::atomic<std::uint64_t> progress_count_ = 0;
  std::atomic<bool> lacks_space_ = false;
  TimePoint space_probe_time_;
  std::atomic<Duration::rep> failed_read_ticks_ = 0;
  std::atomic<bool> is_closed_ = false;
  bool is_opening_ = false;
  std::size_t releasing_count_ = 0;       // Of mappings that a worker drops.
  std::unique_ptr<WorkerThread> closer_;  // Exists while it closes the directory.
};

class OpenFile final : public VolumeFile {
 public:
  OpenFile(FileVolume& volume, std::string name, FileDescriptor file)
      : volume_(volume), name_(std::move(name)), file_(std::move(file)) {}

  // Readahead would make a second request, and mark a page whose later read on the event loop submits more I/O.
  Result<Bytes> read(std::uint64_t offset, std::uint64_t size) override {
    posix_fadvise(file_.get(), 0, 0, POSIX_FADV_RANDOM);
    Bytes bytes(size, '\0');
    std::size_t position = 0;
    for (ssize_t count = 1; count > 0 && position < size; position += count) {
      count = volume_.read_file(file_, &bytes[position], size - position, offset + position);
      if (Status status = check_call(count); !status.ok()) return status;
    }
    bytes.resize(position);
    return bytes;
  }

  Result<Bytes> read_uncached(std::uint64_t offset, std::uint64_t size) override {
    Result<Bytes> bytes = read_direct(offset, size);
    if (!absl::IsUnimplemented(bytes.status())) return bytes;
    drop_cached_range(offset - (offset % kVolumeBlockSize), round_up_to_block(size + (offset % kVolumeBlockSize)));
    return read(offset, size);
  }

  Status write(std::uint64_t offset, std::span<const Buffer> buffers) override {
    std::vector<iovec> parts;
    const auto add_part = [&](const char* data, std::size_t size) {
      if (size > 0) parts.push_back({const_cast<char*>(data), size});  // NOLINT(*-const-cast): pwritev only reads.
    };
    for (const auto& [bytes, zero_count] : buffers) {
      add_part(bytes.data(), bytes.size());
      for (std::uint64_t count = 0; count < zero_count; count += kZeros.size())
        add_part(kZeros.data(), std::min(kZeros.size(), zero_count - count));
    }
    for (std::span rest(parts); !rest.empty();) {
      const ssize_t result =
          pwritev(file_.get(), rest.data(), static_cast<int>(std::min<std::size_t>(rest.size(), IOV_MAX)),
                  static_cast<off_t>(offset));
      if (result < 0) return check_call(result);
      auto count = static_cast<std::size_t>(result);
      offset += count;
      for (; !rest.empty() && count >= rest.front().iov_len; rest = rest.subspan(1)) count -= rest.front().iov_len;
      if (count > 0) rest.front() = {static_cast<char*>(rest.front().iov_base) + count, rest.front().iov_len - count};
    }
    return absl::OkStatus();
  }

  Status punch_hole(std::uint64_t offset, std::uint64_t size) override {
    return check_call(fallocate(file_.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, static_cast<off_t>(offset),
                                static_cast<off_t>(size)));
  }

  Status sync() override { return check_call(fdatasync(file_.get())); }

  void drop_cached_range(std::uint64_t offset, std::uint64_t size) override {
    posix_fadvise(file_.get(), static_cast<off_t>(offset), static_cast<off_t>(size), POSIX_FADV_DONTNEED);
  }

  Status read_device_block(std::uint64_t offset) override {
    const off_t data_offset = lseek(file_.get(), static_cast<off_t>(offset), SEEK_DATA);
    if (data_offset < 0)
      return errno == ENXIO ? absl::NotFoundError(name_ + " has no more data") : check_call(data_offset);
    return read_direct(data_offset / kVolumeBlockSize * kVolumeBlockSize, kVolumeBlockSize).status();
  }

  Result<std::uint64_t> get_size() override {
    const off_t size = lseek(file_.get(), 0, SEEK_END);
    if (size < 0) return check_call(size);
    return size;
  }

  Result<std::vector<Range>> list_data_ranges() override {
    std::vector<Range> ranges;
    for (off_t end = 0;;) {
      const off_t begin = lseek(file_.get(), end, SEEK_DATA);
      if (begin < 0 && errno == ENXIO) return ranges;
      end = begin < 0 ? begin : lseek(file_.get(), begin, SEEK_HOLE);
      if (end < 0) return check_call(end);
      ranges.push_back({static_cast<std::uint64_t>(begin), static_cast<std::uint64_t>(end)});
    }
  }

 private:
  // The kernel evicts no part of a large folio, so only a file system without O_DIRECT gets the advice. Fails with
  // kUnimplemented if a direct read needs a larger alignment than `kVolumeBlockSize`.
  Result<Bytes> read_direct(std::uint64_t offset, std::uint64_t size) {
    const std::uint64_t begin = offset / kVolumeBlockSize * kVolumeBlockSize;
    const std::uint64_t block_bytes = round_up_to_block(offset + size) - begin;
    Bytes buffer(block_bytes + kVolumeBlockSize, '\0');
    void* blocks = buffer.data();
    std::size_t space = buffer.size();
    std::align(kVolumeBlockSize, block_bytes, blocks, space);

    const int flags = fcntl(file_.get(), F_GETFL);
    if (fcntl(file_.get(), F_SETFL, flags | O_DIRECT) != 0) drop_cached_range(begin, block_bytes);
    const ssize_t count = volume_.read_file(file_, blocks, block_bytes, begin);
    Status status = count < 0 && errno == EINVAL
                        ? absl::UnimplementedError(name_ + " refuses direct reads of 4 KiB blocks")
                        : check_call(count);
    fcntl(file_.get(), F_SETFL, flags);
    if (!status.ok()) return status;
    const std::string_view content(static_cast<const char*>(blocks), static_cast<std::size_t>(count));
    return Bytes(content.substr(std::min<std::size_t>(offset - begin, content.size()), size));
  }

  Status check_call(std::int64_t result) { return volume_.check_call(result, name_); }

  FileVolume& volume_;
  std::string name_;
  FileDescriptor file_;
};

FileVolume::FileVolume(const VolumeLocation& location, WorkerPool& workers)
    : location_(location),
      name_(location.name.empty() ? location.directory.string() : location.name),
      workers_(workers),
      cached_files_(directory_, workers.get_loop().get_timers(), kMaxCachedFileCount,
                    [this](auto mapping) { release_mapping(std::move(mapping)); }) {
  if (location.is_failed) open_status_ = absl::DataLossError("the configuration marks it as failed");
}

// Only a blocking call outside a job can find the opening unfinished.
Status FileVolume::check_open() {
  if (is_closed_) return absl::DataLossError("the volume is closed");
  if (!open_status_) open_status_ = pin_directory();
  return *open_status_;
}

// The job waits for the device, and leaves the path in the kernel's caches for the event loop.
void FileVolume::start_opening() {
  if (std::exchange(is_opening_, true)) return;
  const auto status = std::make_shared<Status>();
  workers_.submit_job([this, status] { *status = open_directory().status(); },
                      [this, status] {
                        if (!open_status_) open_status_ = status->ok() && !is_closed_ ? pin_directory() : *status;
                        start_jobs(writes_);
                        start_jobs(reads_);
                      });
}

Result<FileDescriptor> FileVolume::open_directory() const {
  int error = location_.creates_directory ? create_store_directory(location_.directory).value() : 0;
  if (error == 0) {
    FileDescriptor directory(open(location_.directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
    if (directory.is_open()) return directory;
    error = errno;
  }
  if (error == ENOENT) return absl::NotFoundError("the directory does not exist");
  if (error == EACCES || error == ENOTDIR) return absl::FailedPreconditionError(std::generic_category().message(error));
  return convert_errno(error, name_);
}

Status FileVolume::pin_directory() {
  Result<FileDescriptor> directory = open_directory();
  if (!directory.ok()) return directory.status();
  directory_ = std::move(*directory);
  pinned_path_ = get_descriptor_path(directory_);
  struct stat info{};
  if (fstat(directory_.get(), &info) != 0) return convert_errno(errno, name_);
  device_id_ = info.st_dev;
  size_bytes_ = get_file_system_size_bytes(directory_);
  if (flock(directory_.get(), LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK)
    return absl::FailedPreconditionError("another process or disk holds its lock");
  return absl::OkStatus();
}

// A read must not update the access time, which would be a write. Only the file's owner may ask for that.
Result<std::unique_ptr<VolumeFile>> FileVolume::open_with_flags(const std::string& name, int flags) {
  if (Status status = check_open(); !status.ok()) return status;
  const auto open_at = [&](int more_flags) {
    return open(get_path(name).c_str(), flags | more_flags | O_CLOEXEC, S_IRUSR | S_IWUSR);
  };
  int descriptor = open_at(O_RDWR | O_NOATIME);
  if (descriptor < 0 && errno == EPERM) descriptor = open_at(O_RDWR);
  if (descriptor < 0 && errno == EROFS) descriptor = open_at(O_RDONLY);
  if (descriptor < 0) return check_call(descriptor, name);
  return std::make_unique<OpenFile>(*this, name, FileDescriptor(descriptor));
}

Result<std::unique_ptr<VolumeFile>> FileVolume::write_new_file(const std::string& name, VolumeFile::Buffer content) {
  auto file = open_with_flags(name, O_CREAT | O_TRUNC);
  if (!file.ok()) return file;
  Status status = (*file)->write(0, std::array{content});
  if (status.ok()) status = (*file)->sync();
  if (!status.ok()) return status;
  return file;
}

Status FileVolume::create_file(const std::string& name, std::string_view content) {
  Status status;
  if (content.empty()) {
    status = open_with_flags(name, O_CREAT | O_TRUNC).status();
  } else {
    const std::string temporary_name = name + ".tmp";
    status = write_new_file(temporary_name, {content}).status();
    if (status.ok()) status = check_call(rename(get_path(temporary_name).c_str(), get_path(name).c_str()), name);
  }
  return status.ok() ? check_call(sync_directory(pinned_path_) ? 0 : -1, name) : status;
}

Status FileVolume::remove_file(const std::string& name) {
  if (Status status = check_open(); !status.ok()) return status;
  const Status status = check_call(unlink(get_path(name).c_str()), name);
  if (absl::IsNotFound(status)) return absl::OkStatus();
  return status.ok() ? check_call(sync_directory(pinned_path_) ? 0 : -1, name) : status;
}

Result<absl::btree_map<std::string, std::uint64_t>> FileVolume::list_file_sizes() {
  if (Status status = check_open(); !status.ok()) return status;
  absl::btree_map<std::string, std::uint64_t> sizes;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(pinned_path_, error), end; entry != end; entry.increment(error)) {
    ++progress_count_;
    if (!entry->is_regular_file(error) && !error) continue;
    if (!error) sizes[entry->path().filename().string()] = entry->file_size(error);
    if (error) break;
  }
  if (error) return convert_errno(error.value(), name_);
  return sizes;
}

// Some file systems do not show their holes, and others update a file's count of blocks late. Either sign suffices.
Status FileVolume::check_hole_punching() {
  if (Status status = check_open(); !status.ok()) return status;
  const auto count_blocks = [&] {
    struct stat info{};
    return stat(get_path(kProbeName).c_str(), &info) == 0 ? info.st_blocks : 0;
  };
  const auto file = write_new_file(kProbeName, {Bytes(3 * kVolumeBlockSize, 'p')});
  const std::int64_t block_count = count_blocks();
  Status status = file.ok() ? (*file)->punch_hole(kVolumeBlockSize, kVolumeBlockSize) : file.status();
  if (absl::IsUnimplemented(status)) status = absl::UnimplementedError("it cannot punch holes");
  if (status.ok() && count_blocks() >= block_count &&
      (*file)->list_data_ranges().value_or(std::vector<VolumeFile::Range>()).size() < 2) {
    status = absl::UnimplementedError("a hole of 4 KiB frees no block");
  }
  unlink(get_path(kProbeName).c_str());
  return status;
}

void FileVolume::submit_job(JobQueue& queue, Job job, Job on_done) {
  queue.waiting.emplace_back(std::move(job), std::move(on_done));
  open_status_ || is_closed_ ? start_jobs(queue) : start_opening();
}

// A job that is submitted after `close` waits for the release, and so tells when the volume can be unmounted.
void FileVolume::start_jobs(JobQueue& queue) {
  if (is_closed_ && (directory_.is_open() || closer_ || releasing_count_ > 0)) return;
  for (; queue.free_thread_count > 0 && !queue.waiting.empty(); --queue.free_thread_count) {
    auto [job, callback] = std::move(queue.waiting.front());
    queue.waiting.pop_front();
    workers_.submit_job(std::move(job), [this, &queue, on_done = std::move(callback)]() mutable {
      ++queue.free_thread_count;
      start_jobs(queue);
      release_if_idle();
      on_done();
    });
  }
}

void FileVolume::release_mapping(std::unique_ptr<PageCacheProbe> mapping) {
  ++releasing_count_;
  workers_.submit_job([mapping = std::move(mapping)]() mutable { mapping.reset(); },
                      [this] {
                        --releasing_count_;
                        start_jobs(writes_);
                      });
}

void FileVolume::close() {
  is_closed_ = true;
  writes_.waiting.clear();
  reads_.waiting.clear();
  release_if_idle();
}

// A running job uses `pinned_path_`. Closing the last descriptor of a lazily unmounted file system unmounts it, which
// waits for the device. So `closer_` holds the directory while the event loop closes its own descriptor.
void FileVolume::release_if_idle() {
  if (!is_closed_ || !directory_.is_open() || closer_ ||
      writes_.free_thread_count + reads_.free_thread_count < kMaxVolumeThreadCount)
    return;
  flock(directory_.get(), LOCK_UN);
  cached_files_.close_files();
  closer_ = WorkerThread::try_create(workers_.get_loop(), DescriptorTable::kPrivate);
  if (!closer_) {
    directory_ = FileDescriptor();
    start_jobs(writes_);
    return;
  }
  const auto descriptor = std::make_shared<int>();
  closer_->submit_job([this, descriptor] { *descriptor = open(pinned_path_.c_str(), O_PATH | O_CLOEXEC); },
                      [this, descriptor] {
                        directory_ = FileDescriptor();
                        closer_->submit_job([descriptor] { ::close(*descriptor); },
                                            [this] {
                                              closer_.reset();
                                              start_jobs(writes_);
                                            });
                      });
}

std::uint64_t FileVolume::get_free_bytes() {
  const std::uint64_t free_bytes = is_usable() ? get_file_system_free_bytes(directory_) : 0;
  if (!lacks_space_) return free_bytes;
  if (free_bytes >= kSpaceProbeSize && read_boot_clock() >= space_probe_time_) probe_space();
  return 0;
}

// The bytes are not zeros, which a file system may store as a hole.
void FileVolume::probe_space() {
  space_probe_time_ = kNever;
  submit_write(
      [this] {
        const bool has_space = write_new_file(kProbeName, {Bytes(kSpaceProbeSize, 'p')}).ok();
        unlink(get_path(kProbeName).c_str());
        lacks_space_ = !has_space;
      },
      [this] { space_probe_time_ = read_boot_clock() + kSpaceProbeInterval; });
}

}  // namespace

std::unique_ptr<ClosableVolume> open_file_volume(const VolumeLocation& location, WorkerPool& workers) {
  return std::make_unique<FileVolume>(location, workers);
}

}  // namespace tierq
