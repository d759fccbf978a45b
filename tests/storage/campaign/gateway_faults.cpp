// The faults of gateways. None of them cuts the link to a client, so a gateway can always see that its client has gone.

#include "storage/campaign/fault_schedule.h"

namespace tierq::campaign {

void FaultSchedule::restart_gateways() {
  const std::size_t count = cluster_.get_gateway_count();
  const std::size_t first = random_.draw_below(count);
  for (std::size_t offset = random_.draw_bool(0.7) ? count : 1; offset > 0; --offset)
    restart_process(cluster_.get_gateway_process((first + offset) % count));
}

void FaultSchedule::interrupt_gateway() {
  Simulator& simulator = cluster_.get_simulator();
  SimProcess& gateway = cluster_.get_gateway_process(random_.draw_below(cluster_.get_gateway_count()));
  if (random_.draw_bool(0.2)) {
    pause_process(gateway);
  } else {
    std::vector<SimProcess*> nodes(cluster_.get_node_count());
    for (NodeId node = 0; node < cluster_.get_node_count(); ++node) nodes[node] = &cluster_.get_node_process(node);
    random_.shuffle(nodes);
    nodes.resize(nodes.size() - 1 - random_.draw_below(3));
    log_fault("cut off from most nodes", gateway.get_name());
    for (const SimProcess* node : nodes) simulator.get_network().block_direction(gateway, *node);
  }
  simulator.run_for(random_.draw_duration(10ms, 400ms));
  if (random_.draw_bool(0.6)) kill_process(gateway, random_.draw_bool(0.5) ? CrashKind::kKill : CrashKind::kPowerLoss);
  log_fault("end the fault of", gateway.get_name());
  cluster_.heal_partitions();
  gateway.is_crashed() ? restart_process(gateway) : cluster_.resume_process(gateway);
}

void FaultSchedule::cut_off_gateways_from_controllers() {
  log_fault("cut off from the controllers", "all gateways");
  for (std::size_t gateway = 0; gateway < cluster_.get_gateway_count(); ++gateway) {
    for (std::size_t controller = 0; controller < cluster_.get_controller_count(); ++controller) {
      cluster_.get_simulator().get_network().add_partition({&cluster_.get_gateway_process(gateway)},
                                                           {&cluster_.get_controller_process(controller)});
    }
  }
}

}  // namespace tierq::campaign
