#include "server/node/startup/write_count_exchange.h"

#include "base/codec.h"
#include "net/rpc/call.h"
#include "runtime/storage_keys.h"

namespace tierq {
namespace {

// A witness that does not answer delays a node's registration by at most 10 s while the map marks it up, and otherwise
// by 2 s unless its connection fails. Counting attempts keeps a pause of this process from using that time up.
constexpr Duration kQueryInterval = 250ms;
constexpr std::size_t kMaxUpAttemptCount = 10s / kQueryInterval;
constexpr std::size_t kMaxDownAttemptCount = 2s / kQueryInterval;

// A full node still acknowledges deletes, so it stores counts too. It leaves the last bytes to tombstones.
constexpr std::uint64_t kTombstoneReserveBytes = 16 * kMiB;

// While a leader stores the count, the witnesses' copies matter only after the loss of etcd. Each costs a sync.
constexpr Duration kRoundIntervalWithLeader = 60s;

using StoredCounts = std::vector<control::StoreWriteCount>;

Bytes make_counts_key() { return make_storage_key(KeySpace::kNodeMetadata, std::string_view("peers")); }

}  // namespace

WriteCountExchange::WriteCountExchange(const NodeConfig& config, Storage& storage, MapClient& maps)
    : config_(config),
      storage_(storage),
      maps_(maps),
      witness_index_(config.id),
      round_start_time_(maps.get_client().get_runtime().now()) {
  const std::optional<Bytes> encoded = storage_.get(make_counts_key()).value_or(std::nullopt);
  for (const auto& count : wire::decode<StoredCounts>(encoded.value_or("")).value_or(StoredCounts()))
    counts_[count.node] = count;
  // The witnesses of the stored map got the counts that followed it. The node may have lost its slots since.
  add_witnesses_to_query();
}

void WriteCountExchange::register_handlers(rpc::Server& server) {
  server.register_handler<control::StoreWriteCount>([this](const auto& count, const auto& responder) {
    store_count(count);
    responder.send_reply({});
  });
  server.register_handler<control::GetWriteCount>([this](const auto& request, const auto& responder) {
    const auto entry = counts_.find(request.node);
    responder.send_reply(entry != counts_.end() ? entry->second : control::StoreWriteCount{});
  });
}

void WriteCountExchange::send_count(const control::StoreWriteCount& count, bool is_answered) {
  save_counts();  // Space may have become free.
  // After a pause of this process, the first call precedes the answer to the next heartbeat.
  const bool has_leader = std::exchange(was_answered_, is_answered) || is_answered;
  const TimePoint now = maps_.get_client().get_runtime().now();
  if (count.write_count != round_write_count_ && (!has_leader || now >= round_start_time_ + kRoundIntervalWithLeader)) {
    round_write_count_ = count.write_count;
    round_start_time_ = now;
    remaining_send_count_ = kGroupSize - 1;
  }
  if (remaining_send_count_ == 0) return;
  update_witnesses();
  while (remaining_send_count_ > 0 && !witnesses_.empty()) {
    --remaining_send_count_;
    const NodeId witness = witnesses_[witness_index_++ % witnesses_.size()];
    if (!maps_.get_map().nodes[witness].up) continue;
    maps_.get_node_peer(witness).send_one_way(count);
    return;
  }
}

Task<std::vector<std::uint64_t>> WriteCountExchange::find_newer_processes(std::uint64_t write_count) {
  Runtime& runtime = maps_.get_client().get_runtime();
  // Outlives each attempt, so that a reply counts whatever its round-trip time.
  rpc::CallSet<control::GetWriteCount> calls(maps_.get_client());
  std::vector<std::uint64_t> process_ids;
  while (true) {
    const TimePoint deadline = runtime.now() + kQueryInterval;
    for (const NodeId node : list_unanswered_witnesses())
      calls.start_call(node, maps_.get_node_peer(node), {config_.id});
    while (const auto outcome = co_await calls.wait_for_outcome(deadline)) {
      const Result<control::StoreWriteCount>& count = outcome->result;
      // Version 0.5.0 does not know the request.
      if (count.ok() || absl::IsUnimplemented(count.status())) has_answered_[static_cast<NodeId>(outcome->tag)] = true;
      if (count.ok() && count->write_count > write_count) process_ids.push_back(count->process_id);
    }
    ++attempt_count_;
    const auto is_awaited = [&](NodeId node) {
      return maps_.get_map().nodes[node].up ? attempt_count_ < kMaxUpAttemptCount
                                            : attempt_count_ < kMaxDownAttemptCount && calls.get_pending_count() > 0;
    };
    if (std::ranges::none_of(list_unanswered_witnesses(), is_awaited)) co_return process_ids;
    if (runtime.now() < deadline) co_await sleep_for(runtime, deadline - runtime.now());
  }
}

void WriteCountExchange::add_witnesses_to_query() {
  update_witnesses();
  for (const NodeId node : witnesses_) has_answered_.try_emplace(node, false);
}

std::vector<NodeId> WriteCountExchange::list_unanswered_witnesses() {
  add_witnesses_to_query();
  const ClusterMap& map = maps_.get_map();
  std::vector<NodeId> nodes;
  for (const auto& [node, has_answered] : has_answered_) {
    if (!has_answered && node < map.nodes.size() && !map.nodes[node].address.empty()) nodes.push_back(node);
  }
  return nodes;
}

void WriteCountExchange::update_witnesses() {
  const ClusterMap& map = maps_.get_map();
  if (std::exchange(witness_epoch_, map.epoch) == map.epoch) return;
  witnesses_.clear();
  const auto group =
      std::ranges::find_if(map.groups, [&](const Group& group) { return group.find_slot(config_.id).has_value(); });
  if (group == map.groups.end()) return;
  for (const DiskId disk : group->disks) {
    if (disk.node != config_.id) witnesses_.push_back(disk.node);
  }
}

void WriteCountExchange::store_count(const control::StoreWriteCount& count) {
  // A superseded process must not replace the count of its successor.
  const ClusterMap& map = maps_.get_map();
  if (count.node >= map.nodes.size() || map.nodes[count.node].process_id != count.process_id) return;
  control::StoreWriteCount& stored = counts_[count.node];
  if (stored.process_id == count.process_id && stored.write_count >= count.write_count) return;
  stored = count;
  has_unsaved_counts_ = true;
  save_counts();
}

// One write at a time, so that a hung device queues no more.
void WriteCountExchange::save_counts() {
  if (!has_unsaved_counts_ || is_saving_) return;
  if (storage_.get_free_bytes() < std::min(config_.min_free_bytes / 4, kTombstoneReserveBytes)) return;
  StoredCounts counts;
  for (const auto& [node, count] : counts_) counts.push_back(count);
  WriteBatch batch;
  batch.put(make_counts_key(), wire::encode(counts));
  has_unsaved_counts_ = false;
  is_saving_ = true;
  // After a failure, every later write fails too.
  storage_.write(std::move(batch), [this](const Status& /*status*/) {
    is_saving_ = false;
    save_counts();
  });
}

}  // namespace tierq
