#pragma once

#include <thread>
#include <vector>

#include "bench/history/run_record.h"
#include "cli/cluster/process.h"
#include "cli/testbed/device_control.h"

namespace tierq::bench {

// Rate-limited block devices with ext4, for the disks of one run. Their files are evicted from the page cache all the
// time, as on a node with far more data than memory. Needs root.
//
// The calling thread moves to a new mount namespace, so the kernel removes the mounts and the loop devices even if the
// process is killed. The images' server has another, because it could not serve that unmount while it exits.
class BlockDevices {
 public:
  struct Options {
    std::filesystem::path program;    // The tierq program.
    std::filesystem::path directory;  // For the server's files.
    std::vector<std::filesystem::path> mount_points;
    DeviceProfile profile;
    std::uint64_t byte_count = 0;  // Of each device.
  };

  static Result<std::unique_ptr<BlockDevices>> create(const Options& options);

  BlockDevices(const BlockDevices&) = delete;
  BlockDevices& operator=(const BlockDevices&) = delete;

  // No process may use the file systems.
  ~BlockDevices();

  void set_slowdown(std::size_t device_index, double factor) { control_.get_devices()[device_index].slowdown = factor; }

  // A process cannot exit while it waits for a device.
  void remove_delays();

  [[nodiscard]] history::DeviceActivity get_activity() const;

  // Fails if the server has ended.
  Status check_health();

 private:
  BlockDevices(DeviceControlFile control, Process server, std::filesystem::path directory)
      : control_(std::move(control)), server_(std::move(server)), directory_(std::move(directory)) {}

  Status wait_until_ready();
  Status mount_device(std::size_t device_index, const std::filesystem::path& mount_point);

  DeviceControlFile control_;
  Process server_;
  std::filesystem::path directory_;
  std::vector<std::filesystem::path> mount_points_;
  std::jthread evictor_;
};

}  // namespace tierq::bench
