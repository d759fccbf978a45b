#include "server/controller/recovery_service.h"

#include <fmt/format.h>

#include "base/checksum.h"
#include "base/codec.h"

namespace tierq {
namespace {

constexpr std::string_view kBackupFormat = "tierq backup 1";

struct Backup {
  std::string format;
  std::uint32_t checksum = 0;  // CRC-32C of `snapshot`.
  Bytes snapshot;
};

RecoveryResult describe_state(const ControlState& state, bool was_needed) {
  const ClusterMap& map = state.get_map();
  return {.was_needed = was_needed,
          .epoch = map.epoch,
          .node_count = static_cast<std::uint32_t>(
              std::ranges::count_if(map.nodes, [](const NodeInfo& node) { return !node.address.empty(); })),
          .tenant_count = static_cast<std::uint32_t>(state.get_tenants().get_tenants().size())};
}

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
    const Bytes snapshot = state_.encode_snapshot();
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

void RecoveryService::start_recovery(const control::RecoverState& request,
                                     rpc::Responder<control::RecoverState> responder) {
  if (state_.check_no_rollback().ok()) {
    // Until nodes have compared the state with their copies, a rollback may just not have been noticed.
    const Status status = detector_.check_confirmed();
    if (state_.has_applied(request.request_id)) {
      responder.send_reply(describe_state(state_, /*was_needed=*/true));
    } else if (status.ok()) {
      unneeded_request_ = responder;
      signal_.notify();
    } else {
      responder.send_error(status);
    }
    return;
  }
  request_id_ = request.request_id;
  if (!std::exchange(responder_, responder)) scope_.spawn(run_recovery(request));
}

void RecoveryService::cancel_recovery() {
  scope_.cancel_all();
  responder_.reset();
  recovered_.reset();
  unneeded_request_.reset();
}

Task<> RecoveryService::run_recovery(control::RecoverState request) {
  if (reservation_id_ == 0) reservation_id_ = client_.get_runtime().get_random().draw_bits() | 1U;
  RecoveryInput input{.snapshots = {decode_snapshot(state_.encode_snapshot()).value_or(StateSnapshot())},
                      .node_addresses = detector_.get_node_addresses(),
                      .allow_missing_nodes = request.allow_missing_nodes,
                      .replace_keys = request.replace_keys,
                      .reservation_id = reservation_id_};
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

std::optional<Proposal> RecoveryService::take_proposal(std::uint64_t term_id) {
  // The commit of an empty change shows that the consensus store still holds this leader's state. Otherwise the client
  // gets no reply, and repeats its request.
  if (const auto responder = std::exchange(unneeded_request_, std::nullopt);
      responder && state_.check_no_rollback().ok()) {
    return Proposal{{}, [this, responder] { responder->send_reply(describe_state(state_, /*was_needed=*/false)); }};
  }
  std::optional<RecoveredState> recovered = std::exchange(recovered_, std::nullopt);
  if (!recovered) return std::nullopt;
  reservation_id_ = 0;
  const auto start_lineage = [&](std::uint64_t version) {
    return Lineage{{{version, term_id}}, recovered->replaced_cluster_id};
  };
  recovered->snapshot.history = {start_lineage(recovered->epoch), start_lineage(recovered->snapshot.tenants.version)};
  return Proposal{
      {.request_id = request_id_, .history = HistoryChange{.recovered_snapshot = wire::encode(recovered->snapshot)}},
      [this, unknown_tenants = std::move(recovered->unknown_tenants),
       rekeyed_tenants = std::move(recovered->rekeyed_tenants)] {
        RecoveryResult result = describe_state(state_, /*was_needed=*/true);
        result.unknown_tenants = unknown_tenants;
        result.rekeyed_tenants = rekeyed_tenants;
        if (const auto responder = std::exchange(responder_, std::nullopt)) responder->send_reply(result);
      }};
}

}  // namespace tierq
