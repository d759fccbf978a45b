// Speaks the kernel's FUSE protocol itself, so that the program needs no library for a facility of its tests.
#include "cli/testbed/device_server.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/fuse.h>
#include <poll.h>
#include <sys/mman.h>
#include <sys/mount.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/uio.h>

#include <cstring>
#include <deque>
#include <thread>

#include "base/config/files.h"
#include "base/random.h"
#include "cli/testbed/device_control.h"
#include "cli/testbed/host.h"
#include "runtime/loop/file_descriptor.h"

namespace tierq::bench {
namespace {

constexpr std::uint32_t kPageSize = 4 * kKiB;
constexpr std::uint32_t kMaxRequestSize = kMiB;
constexpr std::uint16_t kMaxQueueLength = 1024;
constexpr std::uint32_t kProtocolMinorVersion = 31;

// After this long, a waiting server notices a change of the slowdown.
constexpr Duration kMaxWaitTime = 100ms;

// A disk does not wait for a CPU.
constexpr int kNiceness = -15;

template <typename T>
std::string_view view_bytes(const T& value) {
  return {reinterpret_cast<const char*>(&value), sizeof(value)};
}

template <typename T>
T read_struct(const char* bytes) {
  T value{};
  std::memcpy(&value, bytes, sizeof(value));
  return value;
}

class ImageServer {
 public:
  ImageServer(FileDescriptor connection, char* content, DeviceControl& control, std::uint64_t seed)
      : connection_(std::move(connection)), content_(content), control_(control), random_(seed) {}

  // Returns when the connection ends.
  void serve_requests() {
    std::vector<char> request(kMaxRequestSize + (2 * kPageSize));
    while (true) {
      send_due_replies();
      if (read(connection_.get(), request.data(), request.size()) > 0) {
        handle_request(read_struct<fuse_in_header>(request.data()), request.data() + sizeof(fuse_in_header));
      } else if (errno == EAGAIN) {
        wait_for_event();
      } else if (errno != EINTR && errno != ENOENT) {
        return;
      }
    }
  }

 private:
  struct DelayedReply {
    std::uint64_t id = 0;
    std::string_view data;
    std::optional<fuse_write_out> write_result;
    Duration remaining_time{};  // Without the slowdown.

    [[nodiscard]] std::string_view get_body() const { return write_result ? view_bytes(*write_result) : data; }
  };

  void send_due_replies() {
    const TimePoint now = std::chrono::steady_clock::now();
    const double slowdown = control_.slowdown;
    for (; !replies_.empty(); replies_.pop_front()) {
      DelayedReply& reply = replies_.front();
      const Duration time = scale_duration(reply.remaining_time, slowdown);
      const Duration step = std::min(time, now - service_time_);
      service_time_ += step;
      control_.busy_time += step.count();
      if (step < time) {
        reply.remaining_time -= scale_duration(step, 1 / slowdown);
        return;
      }
      send_reply(reply.id, 0, reply.get_body());
    }
  }

  void wait_for_event() const {
    pollfd event{.fd = connection_.get(), .events = POLLIN};
    const Duration delay =
        replies_.empty() ? 1s
                         : std::min(scale_duration(replies_.front().remaining_time, control_.slowdown), kMaxWaitTime);
    const timespec timeout{.tv_sec = delay / 1s, .tv_nsec = (delay % 1s).count()};
    ppoll(&event, 1, &timeout, nullptr);
  }

  // A failure means that the kernel has given up the request.
  void send_reply(std::uint64_t id, int error, std::string_view body = {}) const {
    fuse_out_header header{
        .len = static_cast<std::uint32_t>(sizeof(fuse_out_header) + body.size()), .error = -error, .unique = id};
    const std::array<iovec, 2> parts{{{&header, sizeof(header)}, {const_cast<char*>(body.data()), body.size()}}};
    std::ignore = writev(connection_.get(), parts.data(), parts.size());
  }

  void delay_reply(DelayedReply reply, Duration mean_time) {
    if (replies_.empty()) service_time_ = std::chrono::steady_clock::now();
    reply.remaining_time = control_.profile.draw_time(mean_time, random_);
    replies_.push_back(reply);
  }

  [[nodiscard]] bool contains_range(std::uint64_t offset, std::uint64_t size) const {
    return offset <= control_.byte_count && size <= control_.byte_count - offset;
  }

  void handle_transfer(const fuse_in_header& header, const char* body) {
    // Both requests begin with the same fields.
    const auto request = read_struct<fuse_write_in>(body);
    if (!contains_range(request.offset, request.size)) {
      send_reply(header.unique, EINVAL);
      return;
    }
    DelayedReply reply{.id = header.unique, .data = {content_ + request.offset, request.size}};
    if (header.opcode == FUSE_WRITE) {
      std::memcpy(content_ + request.offset, body + sizeof(request), request.size);
      reply.write_result = {.size = request.size};
    }
    ++(header.opcode == FUSE_WRITE ? control_.write_count : control_.read_count);
    delay_reply(reply, control_.profile.speed.get_io_cost(request.size));
  }

  // A loop device asks for this to discard or zero a range, which takes no time.
  void handle_allocation(const fuse_in_header& header, const fuse_fallocate_in& request) {
    const bool is_valid = contains_range(request.offset, request.length) &&
                          (request.offset | request.length) % kPageSize == 0 &&
                          madvise(content_ + request.offset, request.length, MADV_DONTNEED) == 0;
    send_reply(header.unique, is_valid ? 0 : EINVAL);
  }

  void handle_request(const fuse_in_header& header, const char* body) {
    switch (header.opcode) {
      case FUSE_INIT:
        send_reply(
            header.unique, 0,
            view_bytes(fuse_init_out{.major = FUSE_KERNEL_VERSION,
                                     .minor = kProtocolMinorVersion,
                                     .flags = FUSE_ASYNC_READ | FUSE_BIG_WRITES | FUSE_ASYNC_DIO | FUSE_MAX_PAGES,
                                     .max_background = kMaxQueueLength,
                                     .congestion_threshold = kMaxQueueLength,
                                     .max_write = kMaxRequestSize,
                                     .max_pages = kMaxRequestSize / kPageSize}));
        break;
      case FUSE_GETATTR:
      case FUSE_SETATTR:
        send_reply(
            header.unique, 0,
            view_bytes(fuse_attr_out{
                .attr_valid = 24h / 1s,
                .attr = {.ino = FUSE_ROOT_ID, .size = control_.byte_count, .mode = S_IFREG | 0600, .nlink = 1}}));
        break;
      case FUSE_STATFS:
        send_reply(header.unique, 0, view_bytes(fuse_statfs_out{.st = {.bsize = kPageSize, .frsize = kPageSize}}));
        break;
      case FUSE_OPEN:
        send_reply(header.unique, 0, view_bytes(fuse_open_out{.open_flags = FOPEN_DIRECT_IO}));
        break;
      case FUSE_READ:
      case FUSE_WRITE:
        handle_transfer(header, body);
        break;
      case FUSE_FSYNC:
        delay_reply({.id = header.unique}, control_.profile.sync_time);
        break;
      case FUSE_FALLOCATE:
        handle_allocation(header, read_struct<fuse_fallocate_in>(body));
        break;
      case FUSE_FORGET:
      case FUSE_BATCH_FORGET:
      case FUSE_INTERRUPT:
        break;
      default:
        send_reply(header.unique, ENOSYS);
    }
  }

  FileDescriptor connection_;
  char* content_;
  DeviceControl& control_;
  Random random_;
  std::deque<DelayedReply> replies_;
  TimePoint service_time_;  // The first reply has been served up to this time.
};

Result<std::unique_ptr<ImageServer>> mount_image(const std::filesystem::path& path, DeviceControl& control,
                                                 std::uint64_t seed) {
  if (Status status = config::write_private_file(path, ""); !status.ok()) return status;
  void* content =
      mmap(nullptr, control.byte_count, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (content == MAP_FAILED) return absl::ErrnoToStatus(errno, "cannot allocate " + path.string());
  FileDescriptor connection(open("/dev/fuse", O_RDWR | O_NONBLOCK | O_CLOEXEC));
  if (!connection.is_open()) return absl::ErrnoToStatus(errno, "cannot open /dev/fuse");
  const std::string options = fmt::format("fd={},rootmode={:o},user_id=0,group_id=0", connection.get(), S_IFREG);
  if (mount("tierq", path.c_str(), "fuse", MS_NOSUID | MS_NODEV, options.c_str()) != 0)
    return absl::ErrnoToStatus(errno, "cannot mount " + path.string());
  return std::make_unique<ImageServer>(std::move(connection), static_cast<char*>(content), control, seed);
}

}  // namespace

Status serve_device_images(const std::filesystem::path& directory) {
  const Result<DeviceControlFile> file = DeviceControlFile::open(directory);
  if (!file.ok()) return file.status();
  if (Status status = enter_mount_namespace(); !status.ok()) return status;
  prctl(PR_SET_TIMERSLACK, 1);
  setpriority(PRIO_PROCESS, 0, kNiceness);
  std::vector<std::unique_ptr<ImageServer>> servers;
  for (DeviceControl& control : file->get_devices()) {
    auto server = mount_image(get_image_path(directory, servers.size()), control, servers.size());
    if (!server.ok()) return server.status();
    servers.push_back(std::move(*server));
  }
  std::vector<std::jthread> threads;
  threads.reserve(servers.size());
  for (const auto& server : servers) threads.emplace_back(&ImageServer::serve_requests, server.get());
  for (DeviceControl& control : file->get_devices()) control.is_ready = true;
  threads.clear();
  return absl::UnavailableError("the images' FUSE connections have ended");
}

}  // namespace tierq::bench
