#include "server/controller/membership/disk_administration.h"

#include <fmt/format.h>

#include <map>

#include "control/client/controller_link.h"
#include "control/client/map_client.h"
#include "net/rpc/call.h"
#include "server/controller/membership/membership.h"

namespace tierq {
namespace {

// Ends before the administrative client repeats its request.
constexpr Duration kNodeTimeout = 1s;

Status check_change(const ClusterMap& map, DiskId disk, DiskAction action) {
  if (Status status = check_node_exists(map, disk.node); !status.ok()) return status;
  if (action != DiskAction::kAdd && !map.has_disk(disk)) {
    return absl::NotFoundError(fmt::format("node {} has no disk {}: its {} disks count from 0", disk.node, disk.index,
                                           map.nodes[disk.node].disks.size()));
  }
  if (map.has_format4()) return absl::OkStatus();
  return absl::FailedPreconditionError("no disk can be changed yet: run `tierq upgrade finalize` first");
}

// Ordered by id.
std::map<DiskId, DiskStatus> describe_disks(const ClusterMap& map, const ReportTable& reports,
                                            std::optional<NodeId> only_node) {
  std::map<DiskId, DiskStatus> disks;
  for (std::size_t node = 0; node < map.nodes.size(); ++node) {
    for (std::size_t index = 0; index < map.nodes[node].disks.size() && only_node.value_or(node) == node; ++index) {
      const DiskId id{static_cast<NodeId>(node), static_cast<std::uint8_t>(index)};
      disks[id] = {.id = id,
                   .info = map.nodes[node].disks[index],
                   .is_node_up = map.nodes[node].up,
                   .is_full = reports.is_full(id),
                   .relative_speed = reports.get_relative_speed(id)};
    }
  }
  const auto count_slot = [&](DiskId id) {
    if (const auto disk = disks.find(id); disk != disks.end()) ++disk->second.slot_count;
  };
  for (const Group& group : map.groups) {
    std::ranges::for_each(group.disks, count_slot);
    for (const Backfill& backfill : group.backfills) {
      if (backfill.source != group.disks[backfill.slot]) count_slot(backfill.source);
    }
  }
  for (const DiskId id : find_slow_disks(map, reports)) {
    if (const auto disk = disks.find(id); disk != disks.end()) disk->second.is_slow = true;
  }
  // The members know on which nodes they depend, but not on which of their disks.
  for (auto& [id, disk] : disks) {
    if (disk.info.draining && !disk.info.failed && disk.slot_count == 0)
      disk.slot_count = std::max(count_dependent_slots(map, reports, id.node), count_unmerged_slots(map, reports));
  }
  return disks;
}

rpc::Peer& get_node_peer(rpc::Client& client, const ClusterMap& map, NodeId node) {
  return client.get_peer(map.nodes[node].address, get_server_name(node));
}

}  // namespace

Status apply_disk_action(MapEditor& editor, DiskId disk, DiskAction action) {
  const ClusterMap& map = editor.get_map();
  if (Status status = check_change(map, disk, action); !status.ok()) return status;
  NodeInfo node = map.nodes[disk.node];
  node.disks[disk.index].draining = action == DiskAction::kDrain;
  if (is_node_eligible(map.nodes[disk.node]) && !is_node_eligible(node)) {
    if (Status status = check_node_dispensable(map, disk.node); !status.ok()) return status;
  }
  editor.edit_node(disk.node) = std::move(node);
  return absl::OkStatus();
}

Task<> forward_disk_change(rpc::Client& client, const ClusterMap& map, const ReportTable& reports,
                           control::ChangeDisk request, rpc::Responder<control::ChangeDisk> responder) {
  const NodeId node = request.disk.node;
  Status status = check_change(map, request.disk, request.action);
  if (status.ok() && !map.nodes[node].up)
    status = absl::FailedPreconditionError(fmt::format("node {} is down: start it first", node));
  if (!status.ok()) {
    responder.send_error(status);
    co_return;
  }
  const DiskStatus disk = describe_disks(map, reports, node)[request.disk];
  const control::ChangeVolume change{request, disk.info.draining && disk.slot_count == 0};
  const auto reply =
      co_await rpc::call(get_node_peer(client, map, node), change, client.get_runtime().now() + kNodeTimeout);
  if (is_transient(reply.status())) {
    responder.send_error(absl::UnavailableError(fmt::format(
        "node {} has not confirmed the change, which may still apply: {}", node, get_message(reply.status()))));
  } else {
    responder.send_result(reply);
  }
}

Task<> answer_disk_listing(rpc::Client& client, const ClusterMap& map, const ReportTable& reports,
                           control::ListDisks request, rpc::Responder<control::ListDisks> responder) {
  if (const Status status = request.node ? check_node_exists(map, *request.node) : absl::OkStatus(); !status.ok()) {
    responder.send_error(status);
    co_return;
  }
  std::map<DiskId, DiskStatus> disks = describe_disks(map, reports, request.node);
  rpc::CallSet<control::ListVolumes> calls(client);
  for (const auto& [id, disk] : disks) {
    if (id.index != 0 || !disk.is_node_up || !map.has_format4()) continue;
    calls.start_call(id.node, get_node_peer(client, map, id.node), {});
  }
  for (const TimePoint deadline = client.get_runtime().now() + kNodeTimeout; calls.get_pending_count() > 0;) {
    const auto outcome = co_await calls.wait_for_outcome(deadline);
    if (!outcome) break;
    for (std::size_t index = 0; outcome->result.ok() && index < outcome->result->volumes.size(); ++index) {
      const auto disk = disks.find({static_cast<NodeId>(outcome->tag), static_cast<std::uint8_t>(index)});
      if (disk != disks.end()) disk->second.volume = outcome->result->volumes[index];
    }
  }
  control::ListDisks::Reply reply;
  for (auto& [id, disk] : disks) reply.disks.push_back(std::move(disk));
  responder.send_reply(reply);
}

}  // namespace tierq
