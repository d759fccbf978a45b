#include "cli/testbed/device_control.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <memory>

#include "base/config/files.h"
#include "runtime/loop/file_descriptor.h"

namespace tierq::bench {
namespace {

std::filesystem::path get_control_path(const std::filesystem::path& directory) { return directory / "control"; }

}  // namespace

Result<DeviceControlFile> DeviceControlFile::create(const std::filesystem::path& directory, std::size_t device_count) {
  Status status =
      config::write_private_file(get_control_path(directory), std::string(device_count * sizeof(DeviceControl), '\0'));
  if (!status.ok()) return status;
  Result<DeviceControlFile> file = open(directory);
  if (file.ok()) std::ranges::uninitialized_default_construct(file->get_devices());
  return file;
}

Result<DeviceControlFile> DeviceControlFile::open(const std::filesystem::path& directory) {
  const std::filesystem::path path = get_control_path(directory);
  const FileDescriptor file(::open(path.c_str(), O_RDWR | O_CLOEXEC));
  struct stat info{};
  void* address = file.is_open() && fstat(file.get(), &info) == 0
                      ? mmap(nullptr, info.st_size, PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0)
                      : MAP_FAILED;
  if (address == MAP_FAILED) return absl::ErrnoToStatus(errno, "cannot map " + path.string());
  return DeviceControlFile({static_cast<DeviceControl*>(address), info.st_size / sizeof(DeviceControl)});
}

DeviceControlFile::~DeviceControlFile() {
  if (!devices_.empty()) munmap(devices_.data(), devices_.size_bytes());
}

std::filesystem::path get_image_path(const std::filesystem::path& directory, std::size_t device_index) {
  return directory / fmt::format("image-{}", device_index);
}

}  // namespace tierq::bench
