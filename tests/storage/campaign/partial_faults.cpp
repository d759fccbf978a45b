// The faults that leave a node running, and in part reachable.

#include "storage/campaign/fault_schedule.h"

namespace tierq::campaign {
namespace {

constexpr Duration kHangLatency = 24h;

}  // namespace

void FaultSchedule::delay_device(NodeId node, Duration latency) {
  SimDiskConfig config = config_.storage;
  const double choice = random_.draw_fraction();
  const bool delays_reads = choice < 0.7;
  const bool delays_syncs = choice > 0.3;
  if (delays_reads) {
    config.read_miss_probability = 0.5 + (0.5 * random_.draw_fraction());
    config.read_miss_latency = latency;
  }
  if (delays_syncs) config.minimum_sync_latency = config.maximum_sync_latency = latency;
  log_fault(fmt::format("delay by {} s{}{} of", to_seconds(latency), delays_reads ? " reads" : "",
                        delays_syncs ? " syncs" : ""),
            cluster_.get_node_process(node).get_name());
  cluster_.get_node_disk(node).set_config(config);
  impaired_nodes_.insert(node);
}

void FaultSchedule::delay_random_device(Duration latency) { delay_device(draw_running_node(), latency); }

void FaultSchedule::hang_random_device() {
  const NodeId node = draw_running_node();
  delay_device(node, kHangLatency);
  unsyncable_nodes_.insert(node);  // Only a restart ends its outstanding I/O.
}

void FaultSchedule::cut_random_links() {
  const NodeId node = draw_running_node();
  impaired_nodes_.insert(node);
  const SimProcess& process = cluster_.get_node_process(node);
  std::vector<SimProcess*> peers = list_processes();
  std::erase(peers, &process);
  random_.shuffle(peers);
  const double choice = random_.draw_fraction();
  if (choice < 0.3) {
    peers = {&cluster_.get_gateway_process(random_.draw_below(cluster_.get_gateway_count()))};
  } else if (choice < 0.8) {
    peers.resize(choice < 0.6 ? 1 : 1 + random_.draw_below(peers.size()));
  }
  const std::uint64_t direction = random_.draw_below(3);  // Outgoing, incoming or both.
  SimNetwork& network = cluster_.get_simulator().get_network();
  for (const SimProcess* peer : peers) {
    log_fault(fmt::format("cut {} {}", process.get_name(), std::array{"->", "<-", "<->"}[direction]), peer->get_name());
    if (direction != 1) network.block_direction(process, *peer);
    if (direction != 0) network.block_direction(*peer, process);
  }
}

}  // namespace tierq::campaign
