#include "server/node/service/unconfirmed_records.h"

#include <algorithm>
#include <vector>

#include "runtime/concurrent_loop.h"
#include "storage/protocol/record_reader.h"
#include "storage/store/tail_stripe.h"

namespace tierq {
namespace {

// Several times as long as a writer batches its confirmations.
constexpr Duration kConfirmationTimeout = 2s;

constexpr Duration kLookupTimeout = 1s;
constexpr std::size_t kMaxLookupCount = 32;

// Beyond this size, the oldest entries count as confirmed.
constexpr std::size_t kMaxByteCount = 64 * kMiB;
constexpr std::size_t kEntryOverhead = 160;

}  // namespace

UnconfirmedRecords::UnconfirmedRecords(MapClient& maps, MembershipTable& memberships,
                                       ConfirmationHandler store_confirmation)
    : maps_(maps),
      runtime_(maps.get_client().get_runtime()),
      memberships_(memberships),
      store_confirmation_(std::move(store_confirmation)),
      entry_signal_(runtime_) {
  tasks_.spawn(run_commits());
}

void UnconfirmedRecords::add_record(const Bytes& key, Rank rank) {
  if (const auto previous = by_key_.find(key); previous != by_key_.end()) erase_entry(previous->second);
  if (entries_.empty()) entry_signal_.notify();
  const auto entry = entries_.insert(entries_.end(), {key, rank, runtime_.now() + kConfirmationTimeout});
  by_key_.emplace(entry->key, entry);
  byte_count_ += key.size() + kEntryOverhead;
  while (byte_count_ > kMaxByteCount) erase_entry(entries_.begin());
}

void UnconfirmedRecords::confirm_record(const Bytes& key, Version version) {
  const Membership* membership = memberships_.find_membership(memberships_.locate_key(key).get_group());
  if (membership != nullptr) store_confirmation_(membership->membership_interval, key, version);
  erase_entry(key, version);
}

void UnconfirmedRecords::erase_entry(std::string_view key, Version version) {
  const auto entry = by_key_.find(key);
  if (entry != by_key_.end() && entry->second->rank.version == version) erase_entry(entry->second);
}

bool UnconfirmedRecords::is_unconfirmed(std::string_view key, Version version) const {
  if (by_key_.empty()) return false;
  const auto entry = by_key_.find(key);
  return entry != by_key_.end() && entry->second->rank.version == version;
}

bool UnconfirmedRecords::may_lack_commit_quorum(std::string_view key, const Record& record) const {
  if (is_unconfirmed(key, record.version)) return true;
  // Every member has had a record from before `tombstone_epoch`. Version 0.6.0 confirms none.
  const ClusterMap& map = maps_.get_map();
  if (record.is_confirmed || record.version == Version{} || record.version.epoch < map.tombstone_epoch ||
      !map.has_format4() || is_tail_stripe_key(key))
    return false;
  const Membership* membership = memberships_.find_membership(memberships_.locate_key(key).get_group());
  if (membership == nullptr) return false;
  const auto [group, join_epoch] = membership->membership_interval;
  const auto compared = compared_join_epochs_.find(group);
  const Epoch boot_epoch = map.nodes[map.groups[group].disks[membership->slot].node].boot_epoch;
  return record.version.epoch < std::max(boot_epoch, join_epoch) &&
         (compared == compared_join_epochs_.end() || compared->second != join_epoch);
}

void UnconfirmedRecords::erase_entry(std::list<Entry>::iterator entry) {
  byte_count_ -= entry->key.size() + kEntryOverhead;
  by_key_.erase(entry->key);
  entries_.erase(entry);
}

Task<> UnconfirmedRecords::run_commits() {
  while (true) {
    while (entries_.empty()) co_await entry_signal_.wait();
    co_await sleep_until(runtime_, entries_.front().due_time);
    std::vector<Entry> due;
    while (due.size() < kMaxLookupCount && !entries_.empty() && entries_.front().due_time <= runtime_.now()) {
      due.push_back(entries_.front());
      add_record(due.back().key, due.back().rank);
    }
    (co_await run_concurrently(runtime_, due.size(), due.size(), [&](std::size_t index) {
      return finish_commit(due[index]);
    })).IgnoreError();
  }
}

// A failure leaves the entry for the next attempt, and must not stop the other lookups.
Task<Status> UnconfirmedRecords::finish_commit(const Entry& entry) {
  const GroupId group = memberships_.locate_key(entry.key).get_group();
  if (memberships_.find_membership(group) != nullptr) {
    const Result<Lookup> lookup = co_await look_up_record(maps_, entry.key,
                                                          {.goal = LookupGoal::kLatest,
                                                           .deadline = runtime_.now() + kLookupTimeout,
                                                           .known_version = entry.rank.version});
    if (!lookup.ok()) co_return absl::OkStatus();
    // The lookup took the record for abandoned, or did not see it. A merge decides.
    if (lookup->record.get_rank() < entry.rank) {
      memberships_.request_merge(group);
      co_return absl::OkStatus();
    }
    confirm_record(entry.key, lookup->record.version);
  }
  erase_entry(entry.key, entry.rank.version);
  co_return absl::OkStatus();
}

}  // namespace tierq
