#include "server/node/merge_service.h"

namespace tierq {
namespace {

bool matches_digests(const auto& request, const std::optional<RecordDigests>& digests) {
  return digests && request.digest == digests->versions &&
         request.location_digest.value_or(digests->locations) == digests->locations;
}

}  // namespace

MergeService::MergeService(NodeState node, const TombstonePurger& purger, rpc::Server& server)
    : node_(node), purger_(purger) {
  server.register_handler<ScanRecords>(
      [this](const ScanRecords& request, auto responder) { responder.send_result(answer_request(request)); });
  server.register_handler<CompareRecords>(
      [this](const CompareRecords& request, auto responder) { responder.send_result(answer_request(request)); });
}

template <typename Request>
Result<MergeReply> MergeService::answer_request(const Request& request) {
  const Result<Membership*> member = node_.memberships.find_member(request.group, request.group_epoch);
  if (!member.ok()) return member.status();
  if ((*member)->state == MemberState::kJoining) return MergeReply{};
  MergeReply reply{.state = (*member)->state,
                   .settled_epoch = node_.get_settled_epoch(),
                   .purge_epoch = purger_.get_purge_epoch(),
                   .tombstone_epoch = node_.maps.get_map().tombstone_epoch,
                   .shard_bytes = node_.records.get_usage().get_tenure_usage((*member)->tenure).shard_bytes};
  if (Status status = fill_reply((*member)->tenure, request, reply); !status.ok()) return status;
  return reply;
}

Status MergeService::fill_reply(Tenure tenure, const ScanRecords& request, MergeReply& reply) {
  Result<RecordPage> page = node_.records.scan_records(tenure, request.begin, request.page_size);
  if (!page.ok()) return page.status();
  for (const auto& [key, record] : page->records) {
    if (!request.digest && !record.exists && node_.records.is_unlisted(key)) reply.unlisted_keys.push_back(key);
  }
  reply.has_equal_digest = request.digest && matches_digests(request, page->compute_digest());
  if (!reply.has_equal_digest) reply.page = std::move(*page);
  return absl::OkStatus();
}

Status MergeService::fill_reply(Tenure tenure, const CompareRecords& request, MergeReply& reply) {
  if (!matches_digests(request, node_.records.compute_digest(tenure, request.keys))) {
    reply.changed_keys = node_.records.get_recent_changes().list_keys(tenure, request.hint_count);
    return absl::OkStatus();
  }
  Result<RecordPage> page = node_.records.get_records(tenure, request.keys);
  if (!page.ok()) return page.status();
  reply.has_equal_digest = !page->next_key;
  if (reply.has_equal_digest) reply.page = std::move(*page);
  return absl::OkStatus();
}

}  // namespace tierq
