#pragma once

#include <atomic>
#include <filesystem>
#include <span>

#include "base/result.h"
#include "storage/device/device_profile.h"

namespace tierq::bench {

// The state of one rate-limited block device that its server and the testbed share.
struct DeviceControl {
  DeviceProfile profile;
  std::uint64_t byte_count = 0;
  std::atomic<bool> is_ready = false;  // The image is mounted.
  std::atomic<double> slowdown = 0;    // Multiplies the service times.

  // Cumulative.
  std::atomic<Duration::rep> busy_time = 0;
  std::atomic<std::uint64_t> read_count = 0;
  std::atomic<std::uint64_t> write_count = 0;
};

// Maps the file of `directory` that holds a `DeviceControl` for each device.
class DeviceControlFile {
 public:
  static Result<DeviceControlFile> create(const std::filesystem::path& directory, std::size_t device_count);
  static Result<DeviceControlFile> open(const std::filesystem::path& directory);

  DeviceControlFile(DeviceControlFile&& other) noexcept : devices_(std::exchange(other.devices_, {})) {}
  DeviceControlFile& operator=(DeviceControlFile&&) = delete;
  ~DeviceControlFile();

  [[nodiscard]] std::span<DeviceControl> get_devices() const { return devices_; }

 private:
  explicit DeviceControlFile(std::span<DeviceControl> devices) : devices_(devices) {}

  std::span<DeviceControl> devices_;
};

// The file whose content and speed are those of the device, in the server's mount namespace.
std::filesystem::path get_image_path(const std::filesystem::path& directory, std::size_t device_index);

}  // namespace tierq::bench
