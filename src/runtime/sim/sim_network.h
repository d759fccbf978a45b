#pragma once

#include <absl/container/flat_hash_set.h>

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "runtime/link_fault.h"
#include "runtime/sim/packet.h"

namespace tierq {

class ProcessGroup;
class SimProcess;

// Probabilities are per frame. With all of them zero, a connection delivers every frame in order, like TCP.
struct NetworkConfig {
  Duration latency = 50us;  // One way.
  Duration jitter = 20us;   // The maximum of a uniform addition to `latency`.
  double loss_probability = 0;
  double reorder_probability = 0;  // The frame is delayed by up to `reorder_delay`, and later frames overtake it.
  Duration reorder_delay = 10ms;
  double reset_probability = 0;       // The frame is lost and both ends see the connection close.
  double corruption_probability = 0;  // One bit of the frame is flipped.
};

// Which packets between a process and all other processes are silently dropped.
enum class Isolation : std::uint8_t { kNone, kOutgoing, kTwoWay };

// The routes between simulated processes, and their faults. Faults apply to a packet when it is sent. Processes only
// read this object; their connections and the capacity of their link are in their `NetworkInterface`.
class SimNetwork {
 public:
  explicit SimNetwork(const NetworkConfig& config) : config_(config) {}

  [[nodiscard]] const NetworkConfig& get_config() const { return config_; }
  void set_config(const NetworkConfig& config) { config_ = config; }

  // Silently drops packets from `source` to `target`, in addition to those already blocked: a one-way partition.
  void block_direction(const SimProcess& source, const SimProcess& target);

  // Blocks both directions between each process of `left` and each process of `right`.
  void add_partition(const std::vector<SimProcess*>& left, const std::vector<SimProcess*>& right);

  // Ends all partitions, and the isolation of every process.
  void heal_partitions();

  // Both ends of every connection of `process` see it close.
  void reset_connections(const SimProcess& process);

  [[nodiscard]] bool is_blocked(const SimProcess& source, const SimProcess& target) const;

  // Frames passed to `send_frame` so far, including lost ones.
  [[nodiscard]] std::uint64_t get_frame_count() const;
  [[nodiscard]] std::uint64_t get_byte_count() const;  // Of those frames.

 private:
  friend class NetworkInterface;
  friend class SimProcess;

  // What a sender needs to know of a receiver. It is kept apart from the process, whose cache lines change often.
  struct Host {
    SimProcess* process;
    ProcessGroup* group;
    std::uint32_t member;  // Within `group`.
    Isolation isolation = Isolation::kNone;
    bool paused = false;
    LinkFault link_fault;
  };

  void add_host(const Host& host);
  [[nodiscard]] std::optional<ProcessIndex> find_host(const std::string& name) const;
  [[nodiscard]] bool is_blocked(ProcessIndex source, ProcessIndex target) const;
  void route_packet(Packet&& packet) const;

  NetworkConfig config_;
  std::vector<Host> hosts_;  // By process index.
  std::map<std::string, ProcessIndex> indexes_by_name_;
  absl::flat_hash_set<std::pair<ProcessIndex, ProcessIndex>> blocked_directions_;
};

}  // namespace tierq
