#include "server/node/write_count_exchange.h"

#include "base/codec.h"
#include "net/rpc/call.h"
#include "runtime/storage_keys.h"

namespace tierq {
namespace {

// A silent witness delays a node's registration by this long.
constexpr Duration kQueryTimeout = 250ms;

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
  update_witnesses();
  for (const NodeId node : witnesses_) has_answered_.try_emplace(node, false);
  const ClusterMap& map = maps_.get_map();
  rpc::CallSet<control::GetWriteCount> calls(maps_.get_client());
  for (const auto& [node, has_answered] : has_answered_) {
    if (!has_answered && node < map.nodes.size() && !map.nodes[node].address.empty())
      calls.start_call(node, maps_.get_node_peer(node), {config_.id});
  }
  std::vector<std::uint64_t> process_ids;
  const TimePoint deadline = maps_.get_client().get_runtime().now() + kQueryTimeout;
  while (const auto outcome = co_await calls.wait_for_outcome(deadline)) {
    if (!outcome->result.ok()) continue;
    has_answered_[static_cast<NodeId>(outcome->tag)] = true;
    if (outcome->result->write_count > write_count) process_ids.push_back(outcome->result->process_id);
  }
  co_return process_ids;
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

// One write at a time, so that a hung device queues no more. The space below `min_free_bytes` is for records.
void WriteCountExchange::save_counts() {
  if (!has_unsaved_counts_ || is_saving_ || storage_.get_free_bytes() < config_.min_free_bytes) return;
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
