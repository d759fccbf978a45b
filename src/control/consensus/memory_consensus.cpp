#include "control/consensus/memory_consensus.h"

#include <algorithm>

#include "runtime/signal.h"

namespace tierq {

class MemoryConsensus::Client final : public ConsensusStore {
 public:
  Client(MemoryConsensus& cluster, Runtime& runtime, std::function<bool()> is_reachable)
      : cluster_(cluster),
        runtime_(runtime),
        is_reachable_(std::move(is_reachable)),
        election_count_(cluster.election_count_) {}

  Task<Result<std::vector<KeyValue>>> read_range(KeyRange range, std::size_t max_count, TimePoint deadline) override {
    return run_operation<Result<std::vector<KeyValue>>>(deadline, [this, range = std::move(range), max_count] {
      std::vector<KeyValue> result;
      for (auto entry = cluster_.entries_.lower_bound(range.begin);
           entry != cluster_.entries_.end() && entry->first < range.end && result.size() < max_count; ++entry) {
        result.push_back(entry->second);
      }
      return result;
    });
  }

  Task<Result<Revision>> commit_transaction(Transaction transaction, TimePoint deadline) override {
    return run_operation<Result<Revision>>(
        deadline, [this, transaction = std::move(transaction)] { return cluster_.apply_transaction(transaction); });
  }

  Task<Status> compact_history(Revision revision, TimePoint deadline) override {
    return run_operation<Status>(deadline, [this, revision] {
      cluster_.compacted_revision_ = std::max(cluster_.compacted_revision_, revision);
      return absl::OkStatus();
    });
  }

 private:
  template <typename Outcome, typename Operation>
  Task<Outcome> run_operation(TimePoint deadline, Operation operation) {
    if (co_await transmit_message(deadline)) {
      Outcome outcome = operation();
      if (co_await transmit_message(deadline)) co_return outcome;
    }
    co_await sleep_until(runtime_, deadline);
    co_return absl::DeadlineExceededError("no reply from the consensus store by the deadline");
  }

  // Returns false if the message is lost or late.
  Task<bool> transmit_message(TimePoint deadline) {
    // Processes have separate clocks, so each client times an election from when it first meets it.
    if (election_count_ != cluster_.election_count_) {
      election_count_ = cluster_.election_count_;
      election_end_ = runtime_.now() + cluster_.config_.election_delay;
    }
    const TimePoint arrival = std::max(runtime_.now(), election_end_) + (cluster_.config_.latency / 2);
    if (arrival > deadline) co_return false;
    co_await sleep_until(runtime_, arrival);
    co_return cluster_.leader_index_ && (!is_reachable_ || is_reachable_()) &&
        !runtime_.get_random().draw_bool(cluster_.config_.loss_probability);
  }

  MemoryConsensus& cluster_;
  Runtime& runtime_;
  std::function<bool()> is_reachable_;
  std::uint64_t election_count_;
  TimePoint election_end_ = TimePoint::min();
};

MemoryConsensus::MemoryConsensus(MemoryConsensusConfig config) : config_(config), running_(config.member_count, true) {}

std::unique_ptr<ConsensusStore> MemoryConsensus::connect(Runtime& runtime, std::function<bool()> is_reachable) {
  return std::make_unique<Client>(*this, runtime, std::move(is_reachable));
}

void MemoryConsensus::set_member_running(std::size_t member_index, bool running) {
  running_.at(member_index) = running;
  if (2 * static_cast<std::size_t>(std::ranges::count(running_, true)) <= running_.size()) {
    leader_index_.reset();
  } else if (!leader_index_ || !running_[*leader_index_]) {
    leader_index_ = std::ranges::find(running_, true) - running_.begin();
    ++election_count_;
  }
}

void MemoryConsensus::replace_entries(std::map<std::string, KeyValue> entries) {
  entries_ = std::move(entries);
  revision_ = 1;
  for (const auto& [key, entry] : entries_) revision_ = std::max(revision_, entry.revision);
  compacted_revision_ = 0;
}

Result<Revision> MemoryConsensus::apply_transaction(const Transaction& transaction) {
  if (is_out_of_space_ && !transaction.writes.empty()) return absl::ResourceExhaustedError("database space exceeded");
  std::size_t size = 0;
  for (const KeyValue& write : transaction.writes) {
    size += write.key.size() + write.value.size();
    const auto covers_write = [&](const KeyRange& range) { return range.begin <= write.key && write.key < range.end; };
    if (std::ranges::any_of(transaction.deletions, covers_write)) {
      return absl::InvalidArgumentError("the transaction writes and deletes the key " + write.key);
    }
  }
  if (size > kMaxTransactionSize ||
      transaction.writes.size() + transaction.deletions.size() > kMaxTransactionOperationCount) {
    return absl::InvalidArgumentError("the transaction exceeds the limit of size or of operations");
  }
  const auto guard = entries_.find(transaction.guard_key);
  if ((guard == entries_.end() ? 0 : guard->second.revision) != transaction.guard_revision) {
    return absl::AbortedError("the guard key has another revision");
  }
  if (!transaction.required_key.empty() && !entries_.contains(transaction.required_key))
    return absl::AbortedError("the required key does not exist");
  ++revision_;
  for (const KeyRange& range : transaction.deletions) {
    if (range.begin < range.end) entries_.erase(entries_.lower_bound(range.begin), entries_.lower_bound(range.end));
  }
  for (const KeyValue& write : transaction.writes) entries_[write.key] = {write.key, write.value, revision_};
  return revision_;
}

}  // namespace tierq
