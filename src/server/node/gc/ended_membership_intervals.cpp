#include "server/node/gc/ended_membership_intervals.h"

#include <algorithm>

#include "server/node/gc/record_handover.h"
#include "server/node/index_prefetch.h"
#include "server/node/startup/import_filter.h"

namespace tierq {
namespace {

// The map decides, not the membership table, which also omits the groups of a disk that has just failed.
std::optional<MembershipInterval> find_current_interval(const NodeState& node, GroupId group_id) {
  const Group& group = node.maps.get_map().groups.at(group_id);
  const std::optional<std::size_t> slot = group.find_slot(node.config.id);
  if (!slot) return std::nullopt;
  return MembershipInterval{group_id, group.join_epochs[*slot]};
}

void log_kept_records(const NodeState& node, GroupId group) {
  node.runtime.get_logger().warn(
      "keeping records that group {} may have lost, for `tierq node import --latest` of this volume", group);
}

Task<> erase_membership_interval(NodeState node, MembershipInterval membership_interval) {
  if (has_abandoned_keys(node.maps.get_map(), node.storage, node.records, membership_interval)) {
    log_kept_records(node, membership_interval.group);
    co_return;
  }
  std::size_t kept_count = 0;
  for (std::optional<Bytes> begin = Bytes(); begin;) {
    co_await prefetch_record_page(node, membership_interval, *begin, kStepSize);
    const Result<RecordPage> page = node.records.scan_records(membership_interval, *begin, kStepSize);
    if (!page.ok()) co_return;
    const auto kept_keys = co_await hand_over_records(node, membership_interval.group, page->records);
    if (!kept_keys.ok()) co_return;
    kept_count += kept_keys->size();
    RecordStore::Batch batch;
    for (const KeyedRecord& entry : page->records) {
      if (kept_keys->contains(entry.key)) continue;
      // By key, because the group may have been split during the handover.
      const std::optional<MembershipInterval> current =
          find_current_interval(node, node.memberships.locate_key(entry.key).get_group());
      const Result<Version> current_version =
          current ? node.records.get_latest_version(*current, entry.key) : Version{};
      node.records.stage_erasure(batch, membership_interval, entry.key,
                                 current_version.ok() && *current_version == Version{});
    }
    node.records.write_batch(std::move(batch), [](const Status& /*status*/) {});
    begin = page->next_key;
    co_await sleep_for(node.runtime, begin ? kSlowStepInterval : kStepInterval);
  }
  if (kept_count > 0) log_kept_records(node, membership_interval.group);
  node.records.get_recent_changes().clear_membership_interval(membership_interval);
}

bool is_obsolete(const NodeState& node, MembershipInterval membership_interval) {
  const Group& group = node.maps.get_map().groups.at(membership_interval.group);
  const bool has_ended = find_current_interval(node, membership_interval.group) != membership_interval;
  // The records stay until their replacement is whole, because they may have to represent their slot.
  return has_ended && std::ranges::none_of(group.backfills, [&](const Backfill& backfill) {
           return backfill.source.node == node.config.id;
         });
}

}  // namespace

bool has_stored_record(const NodeState& node, const ShardId& id) {
  const GroupId group = node.memberships.locate_key(id.key).get_group();
  for (MembershipInterval begin = node.records.get_stored_interval({group, 0});;) {
    const Result<std::optional<MembershipInterval>> found = node.records.find_membership_interval(begin);
    if (!found.ok()) return true;
    const std::optional<MembershipInterval> stored_interval = *found;
    if (!stored_interval || stored_interval->group != begin.group) return false;
    if (node.records.get_latest_version({group, stored_interval->join_epoch}, id.key).value_or(id.version) ==
        id.version)
      return true;
    begin.join_epoch = stored_interval->join_epoch + 1;
  }
}

Task<> erase_ended_membership_intervals(NodeState node) {
  MembershipInterval begin;
  for (std::size_t count = 1;; ++count) {
    if (count % kStepSize == 0) co_await sleep_for(node.runtime, kStepInterval);
    const auto stored_interval = (co_await node.records.read_next_interval(node.runtime, begin)).value_or(std::nullopt);
    if (!stored_interval) co_return;
    for (const GroupId group : node.records.get_layout().list_descendants(stored_interval->group)) {
      const MembershipInterval membership_interval{group, stored_interval->join_epoch};
      // A half that was erased before shares its stored interval with one that has records.
      const bool is_erased =
          node.records.get_layout().get_split_count() > 0 && node.records.is_empty(membership_interval);
      if (!is_erased && is_obsolete(node, membership_interval))
        co_await erase_membership_interval(node, membership_interval);
    }
    begin = {stored_interval->group, stored_interval->join_epoch + 1};
  }
}

}  // namespace tierq
