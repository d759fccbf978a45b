// Gives scripts the rate-limited disk images of `tierq bench`.
#include <fmt/core.h>

#include <CLI/CLI.hpp>

#include "cli/testbed/device_control.h"
#include "cli/testbed/device_server.h"

namespace tierq::bench {
namespace {

constexpr std::uint64_t kImageSize = 16 * kGiB;

Status serve_images(const std::filesystem::path& directory, std::size_t image_count, double io_time_ms) {
  const Result<DeviceControlFile> file = DeviceControlFile::create(directory, image_count);
  if (!file.ok()) return file.status();
  for (DeviceControl& device : file->get_devices()) {
    device.profile.speed.io_time = from_seconds(io_time_ms / 1000);
    device.byte_count = kImageSize;
  }
  return serve_device_images(directory);
}

// Prints each image that is ready, with the seconds for which it has been busy.
Status control_images(const std::filesystem::path& directory, std::optional<double> slowdown) {
  const Result<DeviceControlFile> file = DeviceControlFile::open(directory);
  if (!file.ok()) return file.status();
  std::size_t index = 0;
  for (DeviceControl& device : file->get_devices()) {
    if (slowdown) device.slowdown = *slowdown;
    if (!device.is_ready) break;
    fmt::print("{} {}\n", to_seconds(Duration(device.busy_time)), get_image_path(directory, index++).string());
  }
  return absl::OkStatus();
}

}  // namespace
}  // namespace tierq::bench

int main(int argument_count, char** arguments) try {
  std::filesystem::path directory;
  std::size_t image_count = 0;
  double io_time_ms = 8;
  std::optional<double> slowdown;
  CLI::App program("Serves disk images, or prints their busy seconds and paths");
  program.add_option("directory", directory, "Holds the images and their settings")->required();
  program.add_option("--serve", image_count, "Serves this many images, without delays at first");
  program.add_option("--io-time-ms", io_time_ms, "Of the images that are served");
  program.add_option("--slowdown", slowdown, "Multiplies the service times from now on");
  CLI11_PARSE(program, argument_count, arguments);
  const tierq::Status status = image_count > 0 ? tierq::bench::serve_images(directory, image_count, io_time_ms)
                                               : tierq::bench::control_images(directory, slowdown);
  if (!status.ok()) throw std::runtime_error(tierq::get_message(status));
  return 0;
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
