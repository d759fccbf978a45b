#include "server/node/service/pending_proposals.h"

#include <algorithm>
#include <optional>
#include <utility>

#include "base/codec.h"
#include "runtime/concurrent_loop.h"
#include "runtime/storage_keys.h"
#include "storage/protocol/consensus_key.h"
#include "storage/protocol/proposal.h"

namespace tierq {
namespace {

// Several times as long as a writer batches its confirmations.
constexpr Duration kConfirmationTimeout = 2s;

// Each slot waits this much longer than the previous one, so that the members do not preempt each other's ballots.
constexpr Duration kSlotDelay = 250ms;

constexpr Duration kPollInterval = 250ms;
constexpr Duration kCommitTimeout = 10s;
constexpr Duration kMaxRetryDelay = 8s;
constexpr std::size_t kMaxConcurrency = 32;

// Further proposals are left to the other members.
constexpr std::size_t kMaxEntryCount = 65'536;

Bytes make_entry_key(std::string_view key) {
  return make_storage_key(KeySpace::kNodeMetadata, std::string_view("proposal"), key);
}

// The configuration of a bucket can have the same prefix, but its tombstone has no metadata.
bool is_proposal(std::string_view key, const Record& record) {
  return !record.exists && !record.metadata.empty() && key.size() > sizeof(TenantId) &&
         key.substr(sizeof(TenantId)).starts_with(kProposalKeyPrefix);
}

}  // namespace

PendingProposals::PendingProposals(NodeState node) : node_(node), entry_signal_(node.runtime) {
  tasks_.spawn(run_commits());
}

// A member that copies old proposals in a merge awaits no confirmation of them.
void PendingProposals::stage_record(WriteBatch& batch, std::string_view key, const Record& record) {
  if (!is_proposal(key, record) || entries_.size() >= kMaxEntryCount ||
      !node_.unconfirmed_records.is_unconfirmed(key, record.version))
    return;
  const Result<WriteProposal> proposal = WriteProposal::decode(record);
  if (!proposal.ok() || !proposal->record.position) return;
  Bytes object_key = Bytes(key).erase(sizeof(TenantId), kProposalKeyPrefix.size());
  batch.put(make_entry_key(object_key), wire::encode(proposal->record.get_rank()));
  add_entry(std::move(object_key), proposal->record.get_rank());
}

void PendingProposals::confirm_commit(const Bytes& key, Version version) {
  const auto entry = entries_.find(key);
  if (entry == entries_.end() || entry->second.rank.version != version) return;
  settled_keys_.push_back(key);
  entries_.erase(entry);
}

void PendingProposals::add_entry(Bytes key, Rank rank) {
  const GroupId group = node_.memberships.locate_key(make_proposal_key(key)).get_group();
  const Membership* membership = node_.memberships.find_membership(group);
  const Duration delay = kConfirmationTimeout + (kSlotDelay * (membership == nullptr ? 0 : membership->slot));
  if (entries_.empty()) entry_signal_.notify();
  entries_.insert_or_assign(std::move(key), Entry{rank, node_.runtime.now() + delay, delay});
}

void PendingProposals::erase_stored_entries() {
  WriteBatch batch;
  for (const Bytes& key : std::exchange(settled_keys_, {})) {
    if (!entries_.contains(key)) batch.erase(make_entry_key(key));
  }
  if (!batch.mutations.empty()) node_.storage.write(std::move(batch));
}

Task<> PendingProposals::run_commits() {
  co_await sleep_for(node_.runtime, 0s);  // The membership table is filled first.
  const Bytes prefix = make_entry_key({});
  node_.storage
      .scan(prefix, get_prefix_end(prefix),
            [&](std::string_view key, std::string_view value) {
              key.remove_prefix(prefix.size());
              if (!entries_.contains(Bytes(key))) add_entry(Bytes(key), wire::decode<Rank>(value).value_or(Rank{}));
              return true;
            })
      .IgnoreError();
  while (true) {
    while (entries_.empty() && settled_keys_.empty()) co_await entry_signal_.wait();
    co_await sleep_for(node_.runtime, kPollInterval);
    erase_stored_entries();
    std::vector<std::pair<Bytes, Rank>> due;
    for (const auto& [key, entry] : entries_) {
      if (entry.due_time <= node_.runtime.now()) due.emplace_back(key, entry.rank);
    }
    (co_await run_concurrently(node_.runtime, due.size(), kMaxConcurrency, [&](std::size_t index) {
      return finish_proposal(due[index].first, due[index].second);
    })).IgnoreError();
  }
}

// A failure leaves the entry for the next attempt, and must not stop the others.
Task<Status> PendingProposals::finish_proposal(const Bytes& key, Rank rank) {
  // No member accepts the commit of an expired write.
  Status status;
  if (entries_.contains(key) && rank.version.epoch >= node_.maps.get_map().min_write_epoch)
    status = co_await conditional_writer_.finish_proposal(key, rank, node_.runtime.now() + kCommitTimeout);
  if (status.ok()) {
    confirm_commit(key, rank.version);
  } else if (const auto found = entries_.find(key); found != entries_.end() && found->second.rank == rank) {
    Entry& entry = found->second;
    entry.due_time = node_.runtime.now() + node_.runtime.get_random().draw_duration(0s, entry.retry_delay);
    entry.retry_delay = std::min(2 * entry.retry_delay, kMaxRetryDelay);
  }
  co_return absl::OkStatus();
}

}  // namespace tierq
