#include "server/node/service/import_service.h"

namespace tierq {
namespace {

Result<Membership*> find_joining_member(const NodeState& node, const RestoreRecords& request) {
  const MembershipInterval membership_interval = request.membership_interval;
  Membership* member = node.memberships.find_membership(membership_interval.group);
  if (member == nullptr || member->membership_interval != membership_interval ||
      request.split_count != node.maps.get_map().split.count)
    return absl::UnavailableError("the member has changed");
  if (member->state != MemberState::kJoining) return absl::AlreadyExistsError("the member has its records");
  return member;
}

}  // namespace

ImportService::ImportService(NodeState node, VotedEpochTable& voted_epochs, rpc::Server& server,
                             std::function<void()> on_import)
    : node_(node), voted_epochs_(voted_epochs) {
  server.register_handler<RestoreRecords>(
      [this](const RestoreRecords& request, const auto& responder) { restore_records(request, responder); });
  server.register_handler<RetryRepair>(
      [this, on_import = std::move(on_import)](RetryRepair /*request*/, const auto& responder) {
        for (const auto& [group, membership] : node_.memberships.get_memberships()) {
          if (membership->postponed) membership->postponed->retry_time = node_.runtime.now();
        }
        node_.memberships.record_import();
        on_import();
        responder.send_reply({});
      });
}

void ImportService::restore_records(const RestoreRecords& request, const rpc::Responder<RestoreRecords>& responder) {
  Status status = find_joining_member(node_, request).status();
  RecordStore::Batch batch;
  for (const auto& [key, record] : request.page.records) {
    if (!status.ok()) break;
    const Result<Record> latest = node_.records.get_latest_record(request.membership_interval, key);
    status = latest.status();
    if (latest.ok() && latest->get_rank() < record.get_rank())
      node_.records.stage_record(batch, request.membership_interval, key, record, latest->version == Version{});
  }
  node_.records.write_batch(std::move(batch), [this, request, responder, status](const Status& write_status) mutable {
    const Result<Membership*> member = find_joining_member(node_, request);
    status.Update(write_status);
    status.Update(member.status());
    if (!status.ok()) {
      responder.send_error(status);
      return;
    }
    for (const KeyedRecord& entry : request.page.records) node_.memberships.check_key(entry.key);
    if (!request.page.next_key) {
      voted_epochs_.set_epochs(request.membership_interval.group, request.voted_epochs);
      RecordStore::Batch marker;
      node_.records.stage_sync_marker(marker, request.membership_interval);
      node_.records.write_batch(std::move(marker), [](const Status& /*status*/) {});
      (*member)->state = MemberState::kRestarted;
      (*member)->copy_cursor.reset();
      (*member)->uncopied_bytes = 0;
    }
    responder.send_reply({});
  });
}

}  // namespace tierq
