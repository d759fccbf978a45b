#include "server/node/catch_up/merge_service.h"

#include <algorithm>

#include "control/placement/salvage.h"
#include "server/node/index_prefetch.h"

namespace tierq {
namespace {

bool matches_digests(const auto& request, const std::optional<RecordDigests>& digests) {
  return digests && request.digest == digests->versions &&
         request.location_digest.value_or(digests->locations) == digests->locations;
}

}  // namespace

MergeService::MergeService(NodeState node, const TombstonePurger& purger, VotedEpochTable& voted_epochs,
                           rpc::Server& server)
    : node_(node), purger_(purger), voted_epochs_(voted_epochs) {
  server.register_handler<ScanRecords>([this](const ScanRecords& request, auto responder) {
    const auto source = find_source(request.group, request.group_epoch);
    if (!source.ok()) return responder.send_error(source.status());
    node_.storage.serve_when_cached(node_.records.get_scan_range(source->first, request.begin, request.page_size),
                                    responder,
                                    [this, request, responder] { responder.send_result(answer_request(request)); });
  });
  server.register_handler<CompareRecords>(
      [this](CompareRecords request, auto responder) { serve_keys(std::move(request), responder); });
  server.register_handler<FetchRecords>(
      [this](FetchRecords request, auto responder) { serve_keys(std::move(request), responder); });
  server.register_handler<ListChanges>(
      [this](const ListChanges& request, auto responder) { serve_changes(request, responder); });
}

template <typename Request>
void MergeService::serve_keys(Request request, rpc::Responder<Request> responder) {
  const auto source = find_source(request.group, request.group_epoch);
  if (!source.ok()) return responder.send_error(source.status());
  std::vector<Bytes> storage_keys = list_record_keys(node_, source->first, request.keys);
  node_.storage.serve_when_cached(std::move(storage_keys), responder, [this, request = std::move(request), responder] {
    responder.send_result(answer_request(request));
  });
}

void MergeService::serve_changes(const ListChanges& request, rpc::Responder<ListChanges> responder) {
  const auto source = find_source(request.group, request.group_epoch);
  if (!source.ok()) {
    responder.send_error(source.status());
    return;
  }
  const RecentChanges::Chunk chunk = node_.records.get_recent_changes().read_chunk(source->first, request.cursor);
  node_.storage.serve_when_cached(list_record_keys(node_, source->first, chunk.keys), responder,
                                  [this, request, responder] { responder.send_result(list_changes(request)); });
}

// One log per group is enough. So the priority falls with the distance from the absent slot, and nodes that lack memory
// truncate the logs of different groups.
void MergeService::handle_map_change(const MapChanges& changes) {
  if (!changes.is_replaced && changes.nodes.empty()) return;
  const ClusterMap& map = node_.maps.get_map();
  for (const auto& [group, membership] : node_.memberships.get_memberships()) {
    for (std::uint8_t distance = 1; distance < kGroupSize; ++distance) {
      if (map.nodes[map.groups[group].disks[(membership->slot + distance) % kGroupSize].node].up) continue;
      node_.records.get_recent_changes().set_retention(membership->membership_interval, kGroupSize - distance);
      break;
    }
  }
}

Result<ChangeList> MergeService::list_changes(const ListChanges& request) {
  const auto source = find_source(request.group, request.group_epoch);
  if (!source.ok()) return source.status();
  RecentChanges::Chunk chunk = node_.records.get_recent_changes().read_chunk(source->first, request.cursor);
  node_.records.reserve_cache_entries(source->first, chunk.keys.size());
  Result<RecordPage> page = node_.records.get_records(source->first, chunk.keys);
  if (!page.ok()) return page.status();
  return ChangeList{std::move(chunk.keys), std::move(*page), chunk.next_cursor};
}

Result<std::pair<MembershipInterval, MemberState>> MergeService::find_source(GroupId group_id, Epoch group_epoch) {
  const Result<Membership*> member = node_.memberships.find_member(group_id, group_epoch);
  if (member.ok()) return std::pair((*member)->membership_interval, (*member)->state);
  if (!absl::IsUnavailable(member.status())) return member.status();
  const ClusterMap& map = node_.maps.get_map();
  const Group& group = map.groups[group_id];
  const auto is_own = [&](const Backfill& backfill) {
    return backfill.source.node == node_.config.id && can_represent_slot(map, group, backfill);
  };
  if (std::ranges::none_of(group.backfills, is_own)) return member.status();
  const Result<std::optional<Epoch>> join_epoch = node_.records.find_sync_marker(group_id);
  if (!join_epoch.ok()) return join_epoch.status();
  return std::pair(MembershipInterval{group_id, join_epoch->value_or(map.creation_epoch)}, MemberState::kRestarted);
}

template <typename Request>
Result<MergeReply> MergeService::answer_request(const Request& request) {
  const auto source = find_source(request.group, request.group_epoch);
  if (!source.ok()) return source.status();
  const auto [membership_interval, state] = *source;
  const bool has_leased_predecessor = node_.maps.has_leased_predecessor();
  if (state == MemberState::kJoining && !request.accepts_joining) {
    return MergeReply{.has_leased_predecessor = has_leased_predecessor,
                      .has_voted = node_.records.has_vote_marker(membership_interval).value_or(true)};
  }
  MergeReply reply{
      .state = state,
      .settled_epoch = node_.get_settled_epoch(),
      .purge_epoch = purger_.get_purge_epoch(),
      .tombstone_epoch = node_.maps.get_map().tombstone_epoch,
      .shard_bytes = node_.records.get_usage().get_membership_interval_usage(membership_interval).shard_bytes,
      .voted_epochs = voted_epochs_.get_epochs(request.group, state),
      .tracks_substitutes = true,
      .has_leased_predecessor = has_leased_predecessor};
  const Membership* membership = node_.memberships.find_membership(request.group);
  reply.is_catching_up = membership != nullptr && membership->is_catching_up;
  if (Status status = fill_reply(membership_interval, request, reply); !status.ok()) return status;
  return reply;
}

Status MergeService::fill_reply(MembershipInterval membership_interval, const ScanRecords& request, MergeReply& reply) {
  Result<RecordPage> page = node_.records.scan_records(membership_interval, request.begin, request.page_size);
  if (!page.ok()) return page.status();
  for (const auto& [key, record] : page->records) {
    if (!request.digest && !record.exists && node_.records.is_unlisted(key)) reply.unlisted_keys.push_back(key);
  }
  reply.has_equal_digest = request.digest && matches_digests(request, page->compute_digest());
  if (!reply.has_equal_digest) reply.page = std::move(*page);
  return absl::OkStatus();
}

Status MergeService::fill_reply(MembershipInterval membership_interval, const CompareRecords& request,
                                MergeReply& reply) {
  if (!matches_digests(request, node_.records.compute_digest(membership_interval, request.keys))) {
    const RecentChanges& changes = node_.records.get_recent_changes();
    reply.changed_keys = changes.list_keys(membership_interval, request.hint_count);
    reply.change_log = {node_.config.id, changes.get_entry_count(membership_interval)};
    return absl::OkStatus();
  }
  Result<RecordPage> page = node_.records.get_records(membership_interval, request.keys);
  if (!page.ok()) return page.status();
  reply.has_equal_digest = !page->next_key;
  if (reply.has_equal_digest) reply.page = std::move(*page);
  return absl::OkStatus();
}

Status MergeService::fill_reply(MembershipInterval membership_interval, const FetchRecords& request,
                                MergeReply& reply) {
  Result<RecordPage> page = node_.records.get_records(membership_interval, request.keys);
  if (!page.ok()) return page.status();
  reply.has_equal_digest = matches_digests(request, page->compute_digest());
  if (!reply.has_equal_digest) reply.page = std::move(*page);
  return absl::OkStatus();
}

}  // namespace tierq
