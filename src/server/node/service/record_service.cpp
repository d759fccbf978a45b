#include "server/node/service/record_service.h"

#include "control/placement/price.h"
#include "runtime/storage_keys.h"
#include "server/node/catch_up/substitute_tracker.h"
#include "server/node/service/record_space.h"
#include "storage/protocol/abandoned_write.h"
#include "storage/protocol/consensus_key.h"
#include "storage/protocol/moving_slot.h"

namespace tierq {
namespace {

// Keeps the arithmetic on a gateway's announcements from overflowing.
constexpr Duration kMaxNoticeDuration = 1h;

// The mean disk time that the holder of `shard_index` gets from a lookup of `record`. Holders share a read equally.
Cost get_expected_cost(const DiskProfile& profile, const IoNotice& notice, const Record& record,
                       std::uint8_t shard_index) {
  if (notice.write_cost > Cost{}) return notice.write_cost;
  const std::uint8_t shard_count = record.layout.get_shard_count();
  return record.exists && shard_index < shard_count ? get_read_price(profile, record.layout, 0) / shard_count : Cost{};
}

bool is_checked_against_fences(const CommitRecord& request) {
  return request.is_write_back ? request.known_version.has_value() : request.needs_confirmation;
}

// Whether the writer has just found the member's newest record, a tombstone, on a commit quorum.
bool confirms_deletion(const CommitRecord& request, const Membership& member, const Record& latest) {
  return member.is_synced() && request.replaced_shards && request.record.is_confirmed && !request.record.exists &&
         request.record.get_rank() >= latest.get_rank();
}

void mark_joining_vote(const NodeState& node, RecordStore::Batch& batch, const CommitRecord& request,
                       const Membership& member) {
  if (request.is_last_vote && member.state == MemberState::kJoining && node.maps.get_map().is_upgrade_finalized())
    node.records.stage_vote_marker(batch, member.membership_interval);
}

}  // namespace

RecordService::RecordService(NodeState node, ShardService& shards, Collector& collector, const TenantTable& tenants,
                             rpc::Server& server)
    : node_(node), shards_(shards), collector_(collector), tenants_(tenants) {
  server.register_handler<ReadRecord>([this](ReadRecord&& request, auto responder) {
    if (request.fence) return serve_fence(std::move(request), responder);
    if (!request.is_spare) return serve_lookup(std::move(request), responder, {});
    spare_lookups_.add_lookup([this, responder, request = std::move(request)](Duration wait) mutable {
      serve_lookup(std::move(request), responder, wait);
    });
  });
  server.register_handler<CommitRecord>([this](CommitRecord request, auto responder) {
    release_replaced_shards(request);
    if (!node_.storage.accepts_records())
      return responder.send_error(absl::UnavailableError("too many writes wait for the node's device"));
    const std::optional<Bytes> key = find_uncached_key(request.key);
    node_.storage.serve_when_cached(key, responder, [this, responder, request = std::move(request)]() mutable {
      commit_record(std::move(request), responder);
    });
  });
  server.register_handler<ListRecords>([this](ListRecords request, auto responder) {
    revocations_.record_listing(request.range, node_.runtime.now());
    listings_.add_listing(std::move(request), responder);
  });
}

void RecordService::serve_lookup(ReadRecord&& request, rpc::Responder<ReadRecord> responder, Duration queue_wait) {
  if (request.is_spare) node_.disks.get_cpu_pressure().record_lookup(queue_wait, request.gateway_lateness);
  const KeyLocation location = node_.memberships.locate_key(request.key);
  const Membership* membership = node_.memberships.find_membership(location.get_group());
  const Record* cached_record =
      membership == nullptr ? nullptr : node_.records.find_cached_record(membership->membership_interval, request.key);
  if (cached_record != nullptr) {
    answer_lookup(request, location, cached_record, responder, queue_wait);
    return;
  }
  const std::optional<Bytes> key = find_uncached_key(request.key);
  node_.storage.serve_when_cached(key, responder, [this, responder, queue_wait, request = std::move(request)] {
    answer_lookup(request, node_.memberships.locate_key(request.key), nullptr, responder, queue_wait);
  });
}

void RecordService::answer_lookup(const ReadRecord& request, const KeyLocation& location, const Record* cached_record,
                                  const rpc::Responder<ReadRecord>& responder, Duration queue_wait) {
  ReadRecord::Reply reply;
  if (const Status status = read_record(request, location, cached_record, reply); !status.ok()) {
    responder.send_error(status);
    return;
  }
  const TimePoint now = node_.runtime.now();
  reply.cpu_delay = {.queue_wait = queue_wait, .lateness = node_.runtime.get_loop_meter().get_lateness()};
  reply.lacks_lease = node_.maps.lacks_lease(now);
  reply.node_time = now.time_since_epoch();
  reply.wall_time = node_.runtime.get_wall_time().time_since_epoch();
  responder.send_reply(reply);
}

// A lookup reports the durable record, so it waits for any commit that was accepted before the fence.
void RecordService::serve_fence(ReadRecord&& request, rpc::Responder<ReadRecord> responder) {
  const Result<Membership*> voter = find_key_voter(request.key, request.group_epoch, request.accepts_joining);
  if (!voter.ok()) {
    responder.send_error(voter.status());
    return;
  }
  node_.fences.raise_fence(request.key, request.fence.value_or(Version{}));
  (*voter)->has_set_fence = true;
  if (!node_.records.is_staged((*voter)->membership_interval, request.key)) {
    serve_lookup(std::move(request), responder, {});
    return;
  }
  node_.records.write_batch({}, [this, responder, request = std::move(request)](const Status& status) mutable {
    status.ok() ? serve_lookup(std::move(request), responder, {}) : responder.send_error(status);
  });
}

std::optional<Bytes> RecordService::find_uncached_key(std::string_view key) const {
  const Membership* membership = node_.memberships.find_membership(node_.memberships.locate_key(key).get_group());
  return membership == nullptr ? std::nullopt : node_.records.find_uncached_key(membership->membership_interval, key);
}

Result<Membership*> RecordService::find_voter(GroupId group, Epoch group_epoch) const {
  Result<Membership*> membership = node_.memberships.find_member(group, group_epoch);
  if (membership.ok() && !(*membership)->is_synced()) return absl::UnavailableError("the member is catching up");
  return membership;
}

Result<Membership*> RecordService::find_key_voter(std::string_view key, Epoch group_epoch, bool accepts_joining) const {
  const KeyLocation location = node_.memberships.locate_key(key);
  if (accepts_joining) {
    Result<Membership*> member = node_.memberships.find_member(location.get_group(), group_epoch);
    if (member.ok() && (*member)->state == MemberState::kJoining &&
        find_last_voters(node_.maps.get_map(), location)[location.get_shard_index((*member)->slot)])
      return member;
  }
  return find_voter(location.get_group(), group_epoch);
}

Status RecordService::read_joining_record(const ReadRecord& request, ReadRecord::Reply& reply) {
  const Result<Membership*> member = find_key_voter(request.key, request.group_epoch, /*accepts_joining=*/true);
  Result<Record> record =
      member.ok() ? node_.records.get_record((*member)->membership_interval, request.key) : member.status();
  if (!record.ok()) return record.status();
  reply.record = std::move(*record);
  reply.settled_epoch = node_.get_settled_epoch();
  reply.known_version = node_.fences.find_known_version(request.key, reply.record.version);
  reply.is_joining = true;
  return absl::OkStatus();
}

Status RecordService::read_record(const ReadRecord& request, const KeyLocation& location, const Record* cached_record,
                                  ReadRecord::Reply& reply) {
  const Result<Membership*> voter = find_voter(location.get_group(), request.group_epoch);
  if (!voter.ok()) return request.accepts_joining ? read_joining_record(request, reply) : voter.status();
  const Membership& membership = **voter;
  if (cached_record != nullptr) {
    reply.record = *cached_record;
  } else if (Result<Record> stored = node_.records.get_record(membership.membership_interval, request.key);
             stored.ok()) {
    reply.record = std::move(*stored);
  } else {
    return stored.status();
  }
  const Record& record = reply.record;

  const bool present =
      request.verify || !membership.is_inventory_complete || membership.orphaned_keys.contains(request.key)
          ? node_.memberships.find_missing_stripes(membership, request.key, record).empty()
          : !membership.missing.contains(request.key) && !node_.disks.has_pending_write(record.version);
  IoNotice notice = request.notice;
  notice.lead_time = std::clamp(notice.lead_time, Duration::zero(), kMaxNoticeDuration);
  notice.write_cost = std::min(notice.write_cost, kMaxNoticeDuration);
  Disk& disk = node_.disks.get_disk(membership.disk_index);
  const Duration wait = notice.has_priority ? disk.estimate_priority_wait(notice.lead_time)
                                            : disk.estimate_wait(request.io_class, notice.lead_time);
  const std::uint8_t shard_index = location.get_shard_index(membership.slot);
  const bool is_prefetched =
      request.prefetch && record.exists && present &&
      shards_.offer_prefetch(membership.disk_index, {request.key, record.version, 0, shard_index}, record.layout,
                             *request.prefetch, notice.lead_time);
  if (notice.lead_time > Duration::zero()) {
    disk.announce_io(
        is_prefetched ? Cost{} : get_expected_cost(node_.maps.get_map().disk_profile, notice, record, shard_index),
        notice.lead_time);
  }
  claims_.expire_claims(node_.maps.get_map().min_write_epoch);
  node_.fences.expire_fences(node_.maps.get_map().min_write_epoch);
  const Version fence = node_.fences.get_fence(request.key);
  if (request.claim && request.claim->write_id != record.version.write_id)  // Its commit may overtake the lookup.
    claims_.add_claim(request.key, *request.claim, std::max(record.version, fence), node_.maps.get_map().epoch);
  reply.shard = {.present = present, .wait = wait, .is_prefetched = is_prefetched, .has_wait = disk.has_waits()};
  if (request.verify || request.fence) reply.settled_epoch = node_.get_settled_epoch();
  reply.claim = claims_.find_claim(request.key);
  reply.is_unconfirmed = node_.unconfirmed_records.may_lack_commit_quorum(request.key, record);
  reply.map_epoch = node_.maps.get_map().epoch;
  reply.awaits_commit = claims_.awaits_commit(request.key, node_.runtime.get_recent_time());
  if (fence != Version{}) reply.fence = fence;
  reply.known_version = node_.fences.find_known_version(request.key, record.version);
  reply.refuses_new_keys = RecordSpace(node_).is_exhausted();
  return absl::OkStatus();
}

Status RecordService::check_committable(const CommitRecord& request, Version latest) const {
  const ClusterMap& map = node_.maps.get_map();
  const Record& record = request.record;
  const bool is_too_large = record.metadata.size() > kMaxMetadataSize &&
                            (record.metadata.size() > kMaxProposalSize || !is_consensus_record(request.key, record));
  if (request.key.size() > kMaxStoredKeySize || is_too_large || !record.layout.is_valid()) {
    return absl::InvalidArgumentError("the key, metadata or layout of the record exceeds its limit");
  }
  if (!request.is_write_back && record.version != latest && record.version.epoch < map.min_write_epoch) {
    return absl::FailedPreconditionError("the write took longer than write_timeout, so its shards may be collected");
  }
  // The fence of a conditional write that started before the importer's ballot expires with that ballot.
  if (const Version known = request.known_version.value_or(Version{});
      request.is_import && latest > record.version && latest != known && known.epoch < map.min_write_epoch) {
    return absl::UnavailableError("the key was written after the import had looked it up");
  }
  if (request.is_write_back && !request.is_import && request.known_version && record.version != latest &&
      is_outdated(map, request.key, record)) {
    return absl::FailedPreconditionError("the record of the write-back is abandoned according to the member's map");
  }
  if (std::string_view key = request.key; record.exists && key.size() >= sizeof(TenantId)) {
    // The deletion of a removed tenant's keys needs the write-backs of its listings.
    const auto tenant = consume_key_part<TenantId>(key);
    if (tenants_.get_fenced_ids().contains(tenant) || (tenants_.is_removed(tenant) && !request.is_write_back)) {
      return absl::UnavailableError("the tenant is being removed");
    }
  }
  // Every member has had such a record, so its absence here means that it was deleted.
  if (record.exists && latest == Version{} && record.version.epoch < map.tombstone_epoch && !request.is_referenced) {
    return absl::AbortedError("the key was deleted");
  }
  // A read waits for its write-back.
  RecordSpace space(node_);
  if (latest == Version{}) space.try_add_record(request.key, record, /*is_urgent=*/request.is_write_back);
  return space.get_status();
}

void RecordService::release_replaced_shards(const CommitRecord& request) {
  if (!request.replaced_shards) return;
  for (const ShardLocation location : request.replaced_shards->locations) {
    if (location.disk.node == node_.config.id)
      collector_.enqueue_release(make_release(request.key, request.record.version, *request.replaced_shards, location));
  }
}

void RecordService::commit_record(CommitRecord request, rpc::Responder<CommitRecord> responder) {
  const KeyLocation key_location = node_.memberships.locate_key(request.key);
  const GroupId group = key_location.get_group();
  const Result<Membership*> member = node_.memberships.find_member(group, request.group_epoch);
  const Result<Record> latest =
      member.ok() ? node_.records.get_latest_record((*member)->membership_interval, request.key) : member.status();
  if (const Status status = latest.ok() ? check_committable(request, latest->version) : latest.status(); !status.ok()) {
    responder.send_error(status);
    return;
  }

  if (request.is_last_vote && (*member)->is_merging) (*member)->voted_keys.insert(request.key);

  // A record that is not newer still waits for an empty batch: the newer one may not be durable yet.
  bool is_newer = request.record.get_rank() > latest->get_rank();
  const Version later_version =
      std::max(latest->version, node_.fences.get_fence(node_.maps.get_map(), request.key, request.record));
  if (is_newer && is_checked_against_fences(request) &&
      later_version > std::max(request.record.version, request.known_version.value_or(Version{}))) {
    if (!request.is_write_back && !request.record.position) claims_.record_refusal(request.key, node_.runtime.now());
    responder.send_reply(
        {.later_version = later_version, .is_evicted_ballot = later_version == node_.fences.get_evicted_ballot()});
    return;
  }
  // The member's record may be abandoned for this write, and then stands for nothing.
  if (!is_newer && !request.is_write_back && request.record.position && latest->version < request.record.version &&
      node_.unconfirmed_records.is_unconfirmed(request.key, latest->version)) {
    responder.send_error(absl::UnavailableError("the member has the unconfirmed record of an earlier write"));
    return;
  }
  if (is_newer && !request.record.position) claims_.record_plain_commit(request.key);
  // Later writes must stay above the replaced version, or they would look abandoned beside a member that still has it.
  if (is_newer && latest->version > request.record.version)
    claims_.add_claim(request.key, latest->version, request.record.version, node_.maps.get_map().epoch);
  if (is_newer && request.needs_confirmation && !request.record.is_confirmed)
    node_.unconfirmed_records.add_record(request.key, request.record.get_rank());
  const bool confirms_record = request.record.is_confirmed;
  // A version is committed again to confirm it, and after some of its shards were restored.
  if (request.record.get_rank() == latest->get_rank()) {
    const ShardLocations locations = std::exchange(request.record, *latest).locations;
    is_newer = request.record.add_locations(locations);
    request.record.is_confirmed |= confirms_record;
  }
  RecordStore::Batch batch;
  const MembershipInterval membership_interval = (*member)->membership_interval;
  if (is_newer) {
    node_.records.stage_record(batch, membership_interval, request.key, request.record, latest->version == Version{});
    node_.records.stage_journal_entry(batch, membership_interval, request.key);
  } else if (confirms_record && request.record.version == latest->version && !latest->is_confirmed) {
    node_.records.stage_confirmation(batch, membership_interval, request.key, request.record);
  }
  mark_joining_vote(node_, batch, request, **member);
  if (confirms_deletion(request, **member, *latest)) RecordStore::stage_unlisting(batch, request.key);
  if (confirms_record) node_.unconfirmed_records.erase_entry(request.key, request.record.version);
  node_.records.write_batch(std::move(batch), [this, key_location, is_newer, responder,
                                               request = std::move(request)](const Status& status) {
    Membership* membership = node_.memberships.find_membership(key_location.get_group(node_.maps.get_map()));
    if (status.ok() && is_newer) claims_.release_claim(request.key, request.record.get_rank().position.base);
    if (status.ok() && is_newer && !request.record.position) {
      node_.fences.record_plain_commit(request.key, request.record.version, request.known_version.value_or(Version{}));
    }
    if (status.ok() && is_newer && membership != nullptr)
      node_.memberships.check_record(*membership, request.key, request.record);
    if (status.ok() && membership != nullptr) {
      // By the current map, because a substitute may have been lost during the sync.
      const auto [slots, has_deficit] = find_substituted_slots(node_.maps.get_map(), key_location, request.record);
      node_.memberships.mark_substituted_slots(*membership, slots, has_deficit);
    }

    // The epoch is checked again: a member that joined meanwhile may have scanned this node before the record was
    // durable.
    const Status vote =
        status.ok() ? find_key_voter(request.key, request.group_epoch, request.is_last_vote).status() : status;
    const TimePoint now = node_.runtime.now();
    vote.ok() ? responder.send_reply(
                    {.node_time = now.time_since_epoch(), .revokes_leases = revocations_.covers_key(request.key, now)})
              : responder.send_error(vote);
  });
}

}  // namespace tierq
