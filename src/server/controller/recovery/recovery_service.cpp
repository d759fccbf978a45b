#include "server/controller/recovery/recovery_service.h"

#include <fmt/format.h>

#include "base/checksum.h"
#include "base/codec.h"
#include "control/client/map_client.h"
#include "control/placement/group_quorum.h"
#include "control/placement/salvage.h"
#include "net/rpc/call.h"
#include "server/controller/membership/membership.h"
#include "server/controller/recovery/volume_history.h"

namespace tierq {
namespace {

constexpr std::string_view kBackupFormat = "tierq backup 1";

struct Backup {
  std::string format;
  std::uint32_t checksum = 0;  // CRC-32C of `snapshot`.
  Bytes snapshot;
};

}  // namespace

Result<StateSnapshot> decode_backup(std::string_view input) {
  const std::optional<Backup> backup = wire::decode<Backup>(input);
  const bool is_valid =
      backup && backup->format == kBackupFormat && backup->checksum == compute_crc32c(backup->snapshot);
  std::optional<StateSnapshot> snapshot = is_valid ? decode_snapshot(backup->snapshot) : std::nullopt;
  if (!snapshot) return absl::InvalidArgumentError("the backup is damaged, or was not written by `tierq backup`");
  return std::move(*snapshot);
}

Result<control::ReadBackup::Reply> RecoveryService::read_backup(const control::ReadBackup& request) {
  if (request.offset == 0) {
    if (Status status = detector_.check_confirmed(); !status.ok()) return status;
    const Bytes snapshot =
        state_.encode_snapshot(state_.get_map().has_format4() ? detector_.list_stored_epochs() : std::vector<Epoch>());
    download_ = wire::encode(Backup{std::string(kBackupFormat), compute_crc32c(snapshot), snapshot});
    download_id_ = client_.get_runtime().get_random().draw_bits();
  }
  return control::ReadBackup::Reply{
      download_id_,
      download_.substr(std::min<std::size_t>(request.offset, download_.size()), control::kBackupChunkSize)};
}

Result<EmptyReply> RecoveryService::write_backup(const control::WriteBackup& request) {
  if (request.offset > upload_.size()) return absl::AbortedError("the leader changed during the upload: try again");
  if (request.offset + request.data.size() > control::kMaxBackupSize) {
    return absl::InvalidArgumentError(fmt::format("the backup exceeds {} bytes", control::kMaxBackupSize));
  }
  upload_.replace(request.offset, request.data.size(), request.data);
  return EmptyReply{};
}

RecoveryResult RecoveryService::describe_state(bool was_needed) const {
  const ClusterMap& map = state_.get_map();
  RecoveryResult result{
      .was_needed = was_needed,
      .epoch = map.epoch,
      .node_count = static_cast<std::uint32_t>(
          std::ranges::count_if(map.nodes, [](const NodeInfo& node) { return !node.address.empty(); })),
      .tenant_count = static_cast<std::uint32_t>(state_.get_tenants().get_tenants().size()),
      .incarnation_id = get_displayed_incarnation_id(state_.get_map_feed().get_history().get_cursor())};
  for (const auto& [node, volume] : detector_.get_refused_volumes()) {
    if (!detector_.is_late_member(node)) result.refused_nodes.push_back(node);
  }
  return result;
}

// Returns the change that stops the cluster for a recovery, or an empty one if none is needed.
Result<StateChange> RecoveryService::plan_stop(const RecoveryScope& scope) const {
  const ClusterMap& map = state_.get_map();
  std::optional<std::string> reason = detector_.find_recovery_reason();
  if (!reason && !scope.lost_nodes.empty() && !map.groups.empty()) {
    for (const NodeId node : scope.lost_nodes) {
      if (Status status = check_node_exists(map, node); !status.ok()) return absl::UnavailableError(status.message());
      if (map.nodes[node].up) return absl::UnavailableError(fmt::format("--lost names node {}, which is up", node));
    }
    if (has_slot_majority(map)) {
      return absl::FailedPreconditionError(
          "the nodes that are up hold a majority of the slots, so use `tierq node declare-lost` instead of --lost");
    }
    // A recovery that cannot succeed must not stop the groups that still serve.
    const auto is_up = [&](NodeId node) { return map.nodes[node].up; };
    const auto is_lost = [&](NodeId node) { return std::ranges::count(scope.lost_nodes, node) > 0; };
    for (const Group& group : map.groups) {
      const std::size_t up_count = count_members(group, is_up);
      if (up_count < kGroupMajority && up_count + count_members(group, is_lost) < kGroupSize)
        return absl::UnavailableError(
            "a group without a majority has nodes that are down, and that --lost does not name");
    }
    if (count_groups_with_quorum(map, kMinSurvivorCount, is_up) == 0)
      return absl::UnavailableError(fmt::format("no group has {} members that are up", kMinSurvivorCount));
    reason = fmt::format("an operator has declared nodes {} lost", fmt::join(scope.lost_nodes, ", "));
  }
  if (!reason && scope.are_volumes_restored.value_or(false) && detector_.check_confirmed().ok())
    reason = "an operator has declared the volumes restored";
  if (reason) return StateChange{.history = HistoryChange{.rollback_evidence = std::move(reason)}};
  // Until nodes have compared the state with their copies, a rollback may just not have been noticed.
  if (Status status = detector_.check_confirmed(); !status.ok()) return status;
  return StateChange();
}

void RecoveryService::start_recovery(const control::RecoverState& request,
                                     rpc::Responder<control::RecoverState> responder) {
  if (!state_.check_no_rollback().ok()) {
    if (responder_ && request.request_id != request_id_) {
      const bool is_proposed = incarnation_id_ == 0;
      if (is_proposed) {
        responder.send_error(absl::AbortedError("another recovery is being committed"));
        return;
      }
      responder_->send_error(absl::FailedPreconditionError("a later `tierq recover` has replaced this one"));
      cancel_recovery();
    }
    if (std::exchange(request_id_, request.request_id) != request.request_id) incarnation_id_ = 0;
    if (!std::exchange(responder_, responder)) scope_.spawn(run_recovery(request));
  } else if (state_.has_applied(request.request_id)) {
    responder.send_reply(describe_state(/*was_needed=*/true));
  } else if (Result<StateChange> change = plan_stop(request.scope); !change.ok()) {
    responder.send_error(change.status());
  } else {
    // The commit of an empty change shows that the consensus store still holds this leader's state. Otherwise the
    // client gets no reply, and repeats its request.
    preliminary_proposal_ = Proposal{std::move(*change), [this, responder] {
                                       state_.check_no_rollback().ok()
                                           ? responder.send_reply(describe_state(/*was_needed=*/false))
                                           : responder.send_error(absl::UnavailableError("the nodes are stopping"));
                                     }};
    signal_.notify();
  }
}

void RecoveryService::cancel_recovery() {
  scope_.cancel_all();
  responder_.reset();
  recovered_.reset();
  preliminary_proposal_.reset();
}

void RecoveryService::start_adoption(NodeId node, rpc::Responder<control::AdoptNode> responder) {
  scope_.spawn(run_adoption(node, responder));
}

void RecoveryService::prepare_late_member(NodeId node) {
  if (!detector_.is_late_member(node)) return;
  const Lineage& lineage = state_.get_map_feed().get_history().lineage;
  const RollbackDetector::RefusedVolume& volume = detector_.get_refused_volumes().at(node);
  get_peer(node).send_one_way(control::PrepareIncarnation{
      {lineage.incarnation_id, lineage.terms.front().first_version}, volume.map_cursor, volume.tenant_cursor});
}

rpc::Peer& RecoveryService::get_peer(NodeId node) {
  return client_.get_peer(detector_.get_node_addresses().at(node), get_server_name(node));
}

Task<> RecoveryService::run_adoption(NodeId node, rpc::Responder<control::AdoptNode> responder) {
  constexpr Duration kCallTimeout = 1s;
  if (const Status status = detector_.check_adoptable(node); !status.ok()) {
    responder.send_error(status);
    co_return;
  }
  const control::DiscardRecords request{detector_.get_refused_volumes().at(node).map_cursor};
  responder.send_result(co_await rpc::call(get_peer(node), request, client_.get_runtime().now() + kCallTimeout));
}

Task<> RecoveryService::run_recovery(control::RecoverState request) {
  if (incarnation_id_ == 0) incarnation_id_ = client_.get_runtime().get_random().draw_bits() | 1U;
  RecoveryInput input{.snapshots = {decode_snapshot(state_.encode_snapshot()).value_or(StateSnapshot())},
                      .node_addresses = detector_.get_node_addresses(),
                      .process_ids = detector_.get_process_ids(),
                      .restored_nodes = detector_.list_accepted_copies(),
                      .allow_missing_nodes = request.allow_missing_nodes,
                      .replace_keys = request.replace_keys,
                      .scope = request.scope,
                      .incarnation_id = incarnation_id_};
  const std::string_view upload = std::string_view(upload_).substr(0, request.backup_size);
  Status status;
  if (request.backup_size > upload.size() ||
      (request.backup_checksum && *request.backup_checksum != compute_crc32c(upload))) {
    status = absl::AbortedError("the leader changed or took another upload after that of the backup: try again");
  } else if (request.backup_size > 0) {
    Result<StateSnapshot> backup = decode_backup(upload);
    status = backup.status();
    if (backup.ok()) input.snapshots.push_back(std::move(*backup));
  }
  Result<RecoveredState> recovered = absl::UnknownError("not attempted");
  if (status.ok()) recovered = co_await recover_state(client_, std::move(input));
  status.Update(recovered.status());
  if (status.ok()) {
    recovered_ = std::move(*recovered);
    signal_.notify();
  } else if (const auto responder = std::exchange(responder_, std::nullopt)) {
    responder->send_error(status);
  }
}

std::optional<Proposal> RecoveryService::take_proposal() {
  std::optional<Proposal> preliminary = std::exchange(preliminary_proposal_, std::nullopt);
  if (preliminary && state_.check_no_rollback().ok()) return preliminary;
  std::optional<RecoveredState> recovered = std::exchange(recovered_, std::nullopt);
  if (!recovered) return std::nullopt;
  incarnation_id_ = 0;
  Bytes snapshot = wire::encode(std::exchange(recovered->snapshot, {}));
  return Proposal{{.request_id = request_id_, .history = HistoryChange{.recovered_snapshot = std::move(snapshot)}},
                  [this, recovered = std::move(*recovered)] {
                    RecoveryResult result = describe_state(/*was_needed=*/true);
                    result.unknown_tenants = recovered.unknown_tenants;
                    result.rekeyed_tenants = recovered.rekeyed_tenants;
                    result.kept_tenants = recovered.kept_tenants;
                    result.has_restored_groups = recovered.has_restored_groups;
                    result.refused_nodes = recovered.excluded_nodes;
                    if (const auto responder = std::exchange(responder_, std::nullopt)) responder->send_reply(result);
                  }};
}

}  // namespace tierq
