#pragma once

#include <compare>
#include <optional>

#include "base/task.h"
#include "bench/history/run_record.h"
#include "bench/scenario/scenario.h"
#include "control/client/cluster_access.h"
#include "runtime/runtime.h"
#include "server/controller/controller_config.h"
#include "server/node/node_config.h"

namespace tierq::bench {

using scenario::Role;

struct ProcessId {
  Role role = Role::kNode;
  std::uint16_t index = 0;

  friend auto operator<=>(const ProcessId&, const ProcessId&) = default;
};

enum class Reachability : std::uint8_t { kFull, kReceiveOnly, kNone };

// The faults of a running process.
struct ProcessFaults {
  bool paused = false;
  Reachability reachability = Reachability::kFull;
  Duration clock_offset{};
  LinkFault link;

  friend bool operator==(const ProcessFaults&, const ProcessFaults&) = default;
};

// Sets what a scenario determines of the nodes' and controllers' settings.
inline void apply_scenario(const scenario::Scenario& scenario, NodeConfig& node, ControllerConfig& controller) {
  node.disk_count = scenario.disks_per_node;
  node.disk_profile = scenario.disk_profile;
  if (scenario.device) node.simulate_disks = false;
  controller.scatter_width = scenario.scatter_width.value_or(0);
  controller.out_timeout = scenario.out_timeout.value_or(ControllerConfig{}.out_timeout);
  controller.repair_deadline = scenario.repair_deadline;
}

// A serving cluster with load generators, as the runner sees it. The methods are called from the event loop of
// `get_runtime` and do not wait for the cluster. A controller's member of the consensus store shares its faults.
class Testbed {
 public:
  virtual ~Testbed() = default;

  // The runner's own runtime, which no fault affects.
  virtual Runtime& get_runtime() = 0;

  [[nodiscard]] virtual const ClusterAccess& get_access() const = 0;

  // Of a gateway's native protocol, a controller or a client. It stays the same across restarts.
  [[nodiscard]] virtual std::string get_address(ProcessId process) = 0;

  [[nodiscard]] virtual std::string get_s3_address(std::uint16_t gateway) = 0;

  // Converts a reading of the runner's clock to one of the client's.
  virtual TimePoint to_client_time(std::uint16_t /*client*/, TimePoint time) { return time; }

  // Fails if the run has to be abandoned: the user interrupted it, or a process ended by itself.
  virtual Status check_health() = 0;

  // Keeps the copy of the node's disks that `DiskState::kStale` restores. Called before `begin_measurement`.
  virtual Status save_disk_snapshot(NodeId node) = 0;

  // These enclose the measured time. The result is the CPU time between them, where the testbed can tell.
  virtual void begin_measurement() = 0;
  virtual std::optional<history::CpuTime> end_measurement() = 0;

  // A kill ends the process's other faults.
  virtual Status kill_process(ProcessId process) = 0;
  virtual Status restart_process(ProcessId process, scenario::DiskState disk_state) = 0;

  // Requires a running process whose faults are `current`.
  virtual Status change_faults(ProcessId process, const ProcessFaults& current, const ProcessFaults& next) = 0;

  // Returns false if the disk is no block device of the testbed, so that its node has to slow it down.
  virtual bool set_device_slowdown(DiskId /*disk*/, double /*factor*/) { return false; }

  // The new nodes get the next ids.
  virtual Status add_nodes(std::uint32_t count) = 0;
};

}  // namespace tierq::bench
