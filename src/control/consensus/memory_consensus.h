#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>

#include "control/consensus/consensus_store.h"
#include "runtime/runtime.h"

namespace tierq {

struct MemoryConsensusConfig {
  std::size_t member_count = 3;
  Duration latency = 2ms;           // Of one operation, request and reply together.
  Duration election_delay = 500ms;  // How long operations fail after the leading member stops.
  double loss_probability = 0;      // Of each request, and of each reply.
};

// The simulator's model of an etcd cluster. It serves while a majority of its members runs, never loses a committed
// write, and enforces the transaction limits. It lives outside the simulated processes and outlives them.
class MemoryConsensus {
 public:
  explicit MemoryConsensus(MemoryConsensusConfig config = {});

  // Returns a connection for the process of `runtime`. Requests are lost while `is_reachable` returns false.
  std::unique_ptr<ConsensusStore> connect(Runtime& runtime, std::function<bool()> is_reachable = nullptr);

  // A killed, paused or partitioned member is not running; its clients cannot tell these apart.
  void set_member_running(std::size_t member_index, bool running);

  void set_latency(Duration latency) { config_.latency = latency; }
  void set_loss_probability(double probability) { config_.loss_probability = probability; }

  // While set, every transaction that writes a value fails with kResourceExhausted.
  void set_out_of_space(bool is_out_of_space) { is_out_of_space_ = is_out_of_space; }

  [[nodiscard]] const std::map<std::string, KeyValue>& get_entries() const { return entries_; }

  // Replaces the contents, as the restoration of a snapshot or the loss of all members' data does.
  void replace_entries(std::map<std::string, KeyValue> entries);

  // The number of revisions that have not been compacted.
  [[nodiscard]] Revision get_history_length() const { return revision_ - compacted_revision_; }

 private:
  class Client;

  Result<Revision> apply_transaction(const Transaction& transaction);

  MemoryConsensusConfig config_;
  std::vector<bool> running_;
  std::optional<std::size_t> leader_index_ = 0;  // No value without a majority.
  std::uint64_t election_count_ = 0;
  std::map<std::string, KeyValue> entries_;
  bool is_out_of_space_ = false;
  Revision revision_ = 1;
  Revision compacted_revision_ = 0;
};

}  // namespace tierq
