#include "cli/testbed/block_devices.h"

#include <absl/strings/ascii.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <linux/loop.h>
#include <sys/ioctl.h>
#include <sys/mount.h>

#include <csignal>

#include "base/config/files.h"
#include "cli/cluster/cluster_layout.h"
#include "cli/testbed/host.h"

namespace tierq::bench {
namespace {

namespace fs = std::filesystem;

constexpr Duration kProcessTimeout = 60s;
constexpr Duration kPollInterval = 10ms;
constexpr Duration kEvictionInterval = 50ms;
constexpr std::uint32_t kBlockSize = 4 * kKiB;

// Another process may take a free loop device first.
constexpr int kMaxAttachCount = 16;

struct LoopDevice {
  std::string path;
  FileDescriptor descriptor;  // The device is detached once this is closed and nothing is mounted on it.
};

Result<LoopDevice> attach_loop_device(const fs::path& image_path) {
  const FileDescriptor image(open(image_path.c_str(), O_RDWR | O_DIRECT | O_CLOEXEC));
  if (!image.is_open()) return absl::ErrnoToStatus(errno, "cannot open " + image_path.string());
  const FileDescriptor control(open("/dev/loop-control", O_RDWR | O_CLOEXEC));
  if (!control.is_open()) return absl::ErrnoToStatus(errno, "cannot open /dev/loop-control");
  const loop_config config{.fd = static_cast<std::uint32_t>(image.get()),
                           .block_size = kBlockSize,
                           .info = {.lo_flags = LO_FLAGS_AUTOCLEAR | LO_FLAGS_DIRECT_IO}};
  for (int attach_count = 1;; ++attach_count) {
    const int number = ioctl(control.get(), LOOP_CTL_GET_FREE);
    if (number < 0) return absl::ErrnoToStatus(errno, "cannot find a free loop device");
    std::string path = fmt::format("/dev/loop{}", number);
    FileDescriptor device(open(path.c_str(), O_RDWR | O_CLOEXEC));
    if (device.is_open() && ioctl(device.get(), LOOP_CONFIGURE, &config) == 0)
      return LoopDevice{std::move(path), std::move(device)};
    if (errno != EBUSY || attach_count == kMaxAttachCount) return absl::ErrnoToStatus(errno, "cannot attach " + path);
  }
}

Status make_process_error(std::string_view name, const fs::path& log_file) {
  const std::string log = config::read_file(log_file, kMiB).value_or("");
  return absl::UnavailableError(fmt::format("{} failed: {}", name, std::string(absl::StripAsciiWhitespace(log))));
}

// Lazy initialization would write to the device during the run.
Status create_file_system(const std::string& device_path, const fs::path& log_file) {
  Result<Process> process = Process::spawn({.arguments = {"mkfs.ext4", "-q", "-m", "0", "-T", "largefile", "-E",
                                                          "lazy_itable_init=0,lazy_journal_init=0", device_path},
                                            .log_file = log_file,
                                            .die_with_parent = true});
  if (!process.ok()) return process.status();
  if (process->wait_for_exit(kProcessTimeout) && process->get_exit_code() == 0) return absl::OkStatus();
  process->send_signal(SIGKILL);
  return make_process_error("mkfs.ext4", log_file);
}

// A file may vanish at any point.
void evict_files(const fs::path& directory) {
  std::error_code error;
  for (fs::recursive_directory_iterator entry(directory, error); !error && entry != fs::end(entry);
       entry.increment(error)) {
    const FileDescriptor file(open(entry->path().c_str(), O_RDONLY | O_CLOEXEC));
    if (file.is_open()) posix_fadvise(file.get(), 0, 0, POSIX_FADV_DONTNEED);
  }
}

}  // namespace

Result<std::unique_ptr<BlockDevices>> BlockDevices::create(const Options& options) {
  if (geteuid() != 0) return absl::PermissionDeniedError("block devices need root; --runtime sim does not");
  if (Status status = enter_mount_namespace(); !status.ok()) return status;
  if (Status status = create_private_directory(options.directory); !status.ok()) return status;
  Result<DeviceControlFile> control = DeviceControlFile::create(options.directory, options.mount_points.size());
  if (!control.ok()) return control.status();
  for (DeviceControl& device : control->get_devices()) {
    device.profile = options.profile;
    device.byte_count = divide_rounding_up(options.byte_count, kMiB) * kMiB;
  }
  Result<Process> server = Process::spawn({.arguments = {options.program, "device-server", options.directory},
                                           .log_file = options.directory / "log",
                                           .die_with_parent = true});
  if (!server.ok()) return server.status();
  std::unique_ptr<BlockDevices> devices(new BlockDevices(std::move(*control), std::move(*server), options.directory));
  Status status = devices->wait_until_ready();
  for (std::size_t index = 0; status.ok() && index < options.mount_points.size(); ++index) {
    status = devices->mount_device(index, options.mount_points[index]);
    if (status.ok()) devices->set_slowdown(index, 1);
  }
  if (!status.ok()) return status;
  devices->evictor_ = std::jthread([directories = options.mount_points](const std::stop_token& token) {
    for (; !token.stop_requested(); std::this_thread::sleep_for(kEvictionInterval))
      std::ranges::for_each(directories, evict_files);
  });
  return devices;
}

BlockDevices::~BlockDevices() {
  remove_delays();
  evictor_ = {};
  for (const fs::path& mount_point : mount_points_) umount2(mount_point.c_str(), MNT_DETACH);
  server_.send_signal(SIGKILL);
  server_.wait_for_exit(kProcessTimeout);
}

void BlockDevices::remove_delays() {
  for (DeviceControl& device : control_.get_devices()) device.slowdown = 0;
}

Status BlockDevices::check_health() {
  return server_.is_running() ? absl::OkStatus() : make_process_error("the devices' server", directory_ / "log");
}

Status BlockDevices::wait_until_ready() {
  for (Duration time{}; !control_.get_devices().back().is_ready; time += kPollInterval) {
    if (server_.wait_for_exit(kPollInterval)) return check_health();
    if (time >= kProcessTimeout) return absl::DeadlineExceededError("the devices' server did not start");
  }
  return absl::OkStatus();
}

Status BlockDevices::mount_device(std::size_t device_index, const fs::path& mount_point) {
  const fs::path server_root = fmt::format("/proc/{}/root", server_.get_pid());
  const Result<LoopDevice> device =
      attach_loop_device(server_root / get_image_path(directory_, device_index).relative_path());
  if (!device.ok()) return device.status();
  Status status = create_file_system(device->path, directory_ / "mkfs-log");
  if (status.ok()) status = create_private_directory(mount_point);
  if (!status.ok()) return status;
  if (mount(device->path.c_str(), mount_point.c_str(), "ext4", MS_NOATIME, nullptr) != 0)
    return absl::ErrnoToStatus(errno, fmt::format("cannot mount {} on {}", device->path, mount_point.string()));
  mount_points_.push_back(mount_point);
  return absl::OkStatus();
}

history::DeviceActivity BlockDevices::get_activity() const {
  history::DeviceActivity activity;
  for (const DeviceControl& device : control_.get_devices()) {
    activity.busy_time += Duration(device.busy_time);
    activity.read_count += device.read_count;
    activity.write_count += device.write_count;
  }
  return activity;
}

}  // namespace tierq::bench
