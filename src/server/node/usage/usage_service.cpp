#include "server/node/usage/usage_service.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "base/codec.h"
#include "runtime/storage_keys.h"

namespace tierq {
namespace {

Bytes make_ledger_key() { return make_storage_key(KeySpace::kNodeMetadata, std::string_view("ledger")); }

}  // namespace

// A node without a readable ledger gets the next one from the keeper.
UsageService::UsageService(NodeState node, rpc::Server& server) : node_(node) {
  if (const std::optional<Bytes> value = node_.storage.get(make_ledger_key()).value_or(std::nullopt))
    stored_ = wire::decode<StoredLedger>(*value).value_or(StoredLedger());
  server.register_handler<control::ListGroupBytes>(
      [this](const auto& /*request*/, const auto& responder) { responder.send_reply(list_group_bytes()); });
  server.register_handler<control::SumTenantBytes>(
      [this](const auto& request, const auto& responder) { responder.send_result(sum_tenant_bytes(request)); });
  server.register_handler<control::GetUsageLedger>(
      [this](const auto& request, const auto& responder) { responder.send_reply(read_ledger(request)); });
  server.register_handler<control::StoreUsageLedger>(
      [this](control::StoreUsageLedger request, const auto& /*responder*/) { store_ledger(std::move(request)); });
}

// A member that is catching up copies records that the ledger already has.
void UsageService::log_change(MembershipInterval membership_interval, std::string_view key, const Record& previous,
                              const Record& record) {
  const auto [counter_id, amount] = get_ledger_count(key, record);
  const std::int64_t byte_count = amount - get_ledger_count(key, previous).second;
  if (byte_count == 0) return;
  const Membership* membership = node_.memberships.find_membership(membership_interval.group);
  if (membership == nullptr || !membership->is_synced() || membership->membership_interval != membership_interval)
    return;
  const TimePoint now = node_.runtime.now();
  while (!changes_.empty() && changes_.front().time < now - kMaxUsageChangeAge) changes_.pop_front();
  const auto key_hash = static_cast<std::uint32_t>(node_.memberships.locate_key(key).get_hash());
  changes_.push_back({now, key_hash, counter_id, byte_count});
}

std::ranges::subrange<std::deque<UsageService::Change>::const_iterator> UsageService::get_changes(
    TimePoint start_time) const {
  return {std::ranges::upper_bound(changes_, start_time, {}, &Change::time), changes_.end()};
}

void UsageService::store_ledger(control::StoreUsageLedger request) {
  const TimePoint time(request.node_time);
  if (request.version < stored_.version || time > node_.runtime.now()) return;
  if (request.version > stored_.version) {
    if (!request.ledger) return;
    stored_ = {request.version, std::move(*request.ledger)};
    measurement_time_.reset();
    // The other nodes' copies suffice while this one's volume is full or hung.
    if (!node_.disks.is_index_full() && node_.storage.accepts_records()) {
      WriteBatch batch;
      batch.put(make_ledger_key(), wire::encode(stored_));
      node_.storage.write(std::move(batch));
    }
  }
  measurement_time_ = std::max(measurement_time_.value_or(time), time);
  counted_time_ = std::max(counted_time_, time);
  if (request.keeper) keepers_.push_back(*request.keeper);
}

GroupId UsageService::get_group(const Change& change) const {
  return KeyLocation::select_group(change.key_hash, node_.maps.get_map().groups.size());
}

control::LedgerState UsageService::get_state() const {
  const TimePoint now = node_.runtime.now();
  return {stored_.version, measurement_time_ ? std::optional(now - *measurement_time_) : std::nullopt,
          now.time_since_epoch()};
}

control::ListGroupBytes::Reply UsageService::list_group_bytes() const {
  absl::flat_hash_map<GroupId, std::int64_t> changes;
  for (const Change& change : get_changes(measurement_time_.value_or(TimePoint::min())))
    changes[get_group(change)] += change.byte_count;
  control::ListGroupBytes::Reply reply{.ledger = get_state(), .split_count = node_.maps.get_map().split.count};
  for (const auto& [group, membership] : node_.memberships.get_memberships()) {
    if (membership->state == MemberState::kJoining) continue;
    const MembershipIntervalBytes& bytes =
        node_.records.get_usage().get_membership_interval_bytes(membership->membership_interval);
    (membership->is_synced() ? reply.groups : reply.restarted_groups)
        .push_back({group, bytes.byte_count, bytes.checksum, changes[group]});
  }
  return reply;
}

Result<control::SumTenantBytes::Reply> UsageService::sum_tenant_bytes(const control::SumTenantBytes& request) const {
  if (request.split_count != node_.maps.get_map().split.count)
    return absl::UnavailableError("the maps of the node and the keeper have different groups");
  TenantBytesSum sum;
  for (const GroupId group : request.groups) {
    const Membership* membership = node_.memberships.find_membership(group);
    const MemberState state = membership == nullptr ? MemberState::kJoining : membership->state;
    if (state != MemberState::kSynced &&
        (state != MemberState::kRestarted || !std::ranges::binary_search(request.restarted_groups, group)))
      return absl::UnavailableError(fmt::format("the node does not vote in group {}", group));
    const auto& byte_counts =
        node_.records.get_usage().get_membership_interval_bytes(membership->membership_interval).tenants;
    if (!request.tenants) {
      for (const auto& [tenant, byte_count] : byte_counts) sum.add_bytes(tenant, byte_count);
      continue;
    }
    for (const TenantId tenant : *request.tenants) {
      if (const auto entry = byte_counts.find(tenant); entry != byte_counts.end()) sum.add_bytes(tenant, entry->second);
    }
  }
  const absl::flat_hash_set<GroupId> groups(request.groups.begin(), request.groups.end());
  TenantBytesSum changes;
  // If the keeper does not know its ledger's age, that ledger still includes what this node's earlier ones did.
  const TimePoint start_time =
      request.change_window < kMaxUsageChangeAge ? node_.runtime.now() - request.change_window : counted_time_;
  for (const Change& change : get_changes(start_time)) {
    if (groups.contains(get_group(change))) changes.add_bytes(change.tenant, change.byte_count);
  }
  return control::SumTenantBytes::Reply{sum.make_list(), changes.make_list()};
}

control::GetUsageLedger::Reply UsageService::read_ledger(const control::GetUsageLedger& request) const {
  if (request.known_version >= stored_.version) return {get_state()};
  return {get_state(), stored_.ledger};
}

}  // namespace tierq
