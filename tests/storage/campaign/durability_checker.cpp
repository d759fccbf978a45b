#include "storage/campaign/durability_checker.h"

#include <fmt/format.h>

#include <bit>

#include "runtime/signal.h"
#include "runtime/storage_keys.h"
#include "server/monitoring/status_view.h"
#include "server/s3/schema.h"
#include "storage/store/key_location.h"
#include "storage/store/tail_stripe.h"

namespace tierq::campaign {
namespace {

constexpr std::size_t kToleratedLossCount = 2;

// The time after which a write in progress, and an unconfirmed status, must have noticed a loss. A request must always
// notice the losses from before its start.
constexpr Duration kWriteDetectionTime = 1s;
constexpr Duration kStatusDetectionTime = 2s;

constexpr Duration kPollInterval = 20ms;
constexpr Duration kHealthCheckInterval = 500ms;  // While the status stays healthy.
constexpr Duration kMaxDeleteDuration = 2s;

using ShardMask = std::uint32_t;  // One bit per shard index.

// The least number of distinct shards that remain after the loss of up to `loss_count` of the nodes from `begin` on.
std::size_t count_remaining_shards(std::vector<ShardMask>& masks, std::size_t loss_count, std::size_t begin = 0) {
  ShardMask all_shards = 0;
  for (const ShardMask mask : masks) all_shards |= mask;
  auto count = static_cast<std::size_t>(std::popcount(all_shards));
  for (std::size_t node = begin; loss_count > 0 && node < masks.size(); ++node) {
    const ShardMask mask = std::exchange(masks[node], 0);
    if (mask != 0) count = std::min(count, count_remaining_shards(masks, loss_count - 1, node + 1));
    masks[node] = mask;
  }
  return count;
}

// Simulated gateways send no reports, which has no bearing on redundancy.
bool is_healthy(Result<ClusterStatus> status) {
  if (!status.ok()) return false;
  status->gateway_count = 1;
  return monitoring::assess_health(*status).level == "healthy";
}

std::string format_key(std::string_view key) { return fmt::format("{:?}", key.substr(sizeof(TenantId))); }

}  // namespace

DurabilityChecker::DurabilityChecker(SimCluster& cluster, const SimClusterConfig& config, TenantId tenant)
    : cluster_(cluster),
      tenant_(tenant),
      inspector_(cluster, config.node.disk_count,
                 cluster.get_controller(cluster.find_leader().value_or(0)).get_map().get_initial_group_count()) {
  tasks_.spawn(poll_health());
}

void DurabilityChecker::record_loss(NodeId node) { loss_times_[node] = get_time(); }

void DurabilityChecker::set_disk_failed(DiskId disk, bool is_failed) {
  if (is_failed) {
    failed_disks_.insert(disk);
  } else {
    failed_disks_.erase(disk);
  }
}

void DurabilityChecker::record_delete(std::string_view key) {
  keys_[make_tenant_key(tenant_, key)] = {.delete_time = get_time()};
}

// Several attempts of a request may match. The acknowledged one has the most holders.
std::optional<Record> DurabilityChecker::find_record(const Bytes& key,
                                                     absl::FunctionRef<bool(const Record&)> is_match) {
  std::optional<Record> result;
  std::map<Version, std::size_t> holder_counts;
  for (NodeId node = 0; node < cluster_.get_node_count(); ++node) {
    Record record = inspector_.read_record(node, key);
    if (!record.exists || !is_match(record)) continue;
    const std::size_t holder_count = ++holder_counts[record.version];
    if (!result || holder_count > holder_counts[result->version]) result = std::move(record);
  }
  return result;
}

Status DurabilityChecker::add_stripes(Stripes& stripes, const Bytes& key,
                                      absl::FunctionRef<bool(const Record&)> is_match) {
  const std::optional<Record> head = find_record(key, is_match);
  if (!head) return absl::DataLossError(fmt::format("no node has the record of {}", format_key(key)));
  stripes.push_back({key, *head});
  const Layout& layout = head->get_object_layout();
  for (std::uint32_t stripe = 1; stripe < layout.get_stripe_count(); ++stripe) {
    stripes.push_back({make_tail_stripe_key(key, head->version, stripe),
                       {.version = make_tail_stripe_version(head->version, stripe),
                        .exists = true,
                        .layout = get_tail_stripe_layout(layout, stripe)}});
  }
  return absl::OkStatus();
}

// The manifest of a few parts is a small object, so each of its shards is a copy.
Status DurabilityChecker::add_parts(Stripes& stripes) {
  const auto [key, head] = stripes.front();
  const s3::ObjectMetadata metadata = s3::decode_stored<s3::ObjectMetadata>(head.metadata).value();
  if (metadata.part_count == 0) return absl::OkStatus();
  for (const auto& [shard_index, disk] : inspector_.find_shards(key, head, 0)) {
    const auto manifest =
        s3::decode_stored<s3::Manifest>(inspector_.read_shard(disk, {key, head.version, 0, shard_index}).value_or(""));
    if (!manifest.ok()) continue;
    Status status;
    for (const s3::ManifestEntry& part : *manifest) {
      const Bytes part_key = s3::make_part_key({metadata.upload_id, part.part_number, part.attempt_id});
      status.Update(add_stripes(stripes, make_tenant_key(tenant_, part_key), [](const Record&) { return true; }));
    }
    return status;
  }
  return absl::DataLossError(fmt::format("no node has the manifest of {}", format_key(key)));
}

void DurabilityChecker::check_write(std::string_view key, TimePoint start_time, Version version) {
  if (!is_enabled_) return;
  const Bytes stored_key = make_tenant_key(tenant_, key);
  Stripes stripes;
  const Status status =
      add_stripes(stripes, stored_key, [&](const Record& record) { return record.version == version; });
  // A later write may have replaced every copy of the record. The history shows whether that was one.
  if (status.ok()) check_acknowledged_stripes(stored_key, start_time, std::move(stripes), status);
}

void DurabilityChecker::check_s3_write(std::string_view key, TimePoint start_time, std::string_view etag) {
  const Bytes stored_key = make_tenant_key(tenant_, key);
  Stripes stripes;
  const auto has_etag = [&](const Record& record) {
    const s3::ObjectMetadata metadata = s3::decode_stored<s3::ObjectMetadata>(record.metadata).value();
    return s3::format_etag(metadata.md5, metadata.part_count) == etag;
  };
  if (!add_stripes(stripes, stored_key, has_etag).ok()) return;
  const Status status = add_parts(stripes);
  check_acknowledged_stripes(stored_key, start_time, std::move(stripes), status);
}

void DurabilityChecker::check_acknowledged_stripes(const Bytes& key, TimePoint start_time, Stripes stripes,
                                                   Status search_status) {
  ++write_check_count_;
  Status status = std::move(search_status);
  if (status.ok()) status = check_stripes(stripes, std::max(start_time, get_time() - kWriteDetectionTime));
  if (!status.ok() && !is_superseded(stripes.front())) {
    write_violation_.Update(absl::DataLossError(fmt::format(
        "unsafe acknowledgement at {} s of the write of {} from {} s: {}", to_seconds(get_time().time_since_epoch()),
        format_key(key), to_seconds(start_time.time_since_epoch()), get_message(status))));
  }
  KeyState& state = keys_[key];
  if (state.delete_time && *state.delete_time + kMaxDeleteDuration >= start_time) return;
  if (state.stripes.empty() || state.stripes.front().record.get_rank() < stripes.front().record.get_rank())
    state.stripes = std::move(stripes);
}

void DurabilityChecker::check_all_objects(TimePoint known_time, std::string_view status_name) {
  if (!is_enabled_ || !health_violation_.ok()) return;
  ++health_check_count_;
  for (auto& [key, state] : keys_) {
    const Status status = check_stripes(state.stripes, known_time);
    if (status.ok()) continue;
    if (!is_superseded(state.stripes.front())) {
      health_violation_.Update(absl::DataLossError(
          fmt::format("unsafe object {} under a healthy {} at {} s: {}", format_key(key), status_name,
                      to_seconds(get_time().time_since_epoch()), get_message(status))));
    }
    state.stripes.clear();
  }
}

Status DurabilityChecker::check_stripes(Stripes& stripes, TimePoint known_time) {
  std::set<NodeId> lost_nodes;
  for (const auto& [node, loss_time] : loss_times_) {
    if (loss_time >= known_time) lost_nodes.insert(node);
  }
  if (lost_nodes.size() > kToleratedLossCount) return absl::OkStatus();
  const std::size_t loss_count = kToleratedLossCount - lost_nodes.size();
  for (NodeId node = 0; node < cluster_.get_node_count(); ++node) {
    if (cluster_.get_node_process(node).is_crashed()) lost_nodes.insert(node);
  }
  for (KeyedRecord& stripe : stripes) {
    if (Status status = check_stripe(stripe, lost_nodes, loss_count); !status.ok()) return status;
  }
  return absl::OkStatus();
}

Status DurabilityChecker::check_stripe(KeyedRecord& stripe, const std::set<NodeId>& lost_nodes,
                                       std::size_t loss_count) {
  auto& [key, record] = stripe;
  std::vector<ShardMask> masks;
  const auto has_enough_shards = [&] {
    masks.assign(cluster_.get_node_count(), 0);
    for (const auto& [shard_index, disk] : record.locations) {
      if (!lost_nodes.contains(disk.node) && !failed_disks_.contains(disk) &&
          inspector_.read_shard(disk, {key, record.version, 0, shard_index}))
        masks[disk.node] |= 1U << shard_index;
    }
    return count_remaining_shards(masks, loss_count) >= record.layout.get_required_shard_count();
  };
  if (!has_enough_shards()) {
    record.locations = inspector_.find_shards(key, record, 0);
    if (!has_enough_shards()) {
      return absl::DataLossError(fmt::format(
          "{} has {} of {} shards, too few for {} further losses (bit masks by node: {:x})", format_key(key),
          count_remaining_shards(masks, 0), record.layout.get_shard_count(), loss_count, fmt::join(masks, " ")));
    }
  }
  const std::size_t holder_count = count_record_holders(stripe, lost_nodes);
  if (holder_count > loss_count) return absl::OkStatus();
  return absl::DataLossError(fmt::format("{} has its record on {} nodes, too few for {} further losses",
                                         format_key(key), holder_count, loss_count));
}

// Stops at the first count that survives the tolerated losses.
std::size_t DurabilityChecker::count_record_holders(const KeyedRecord& stripe, const std::set<NodeId>& lost_nodes) {
  std::size_t count = 0;
  for (NodeId node = 0; node < cluster_.get_node_count() && count <= kToleratedLossCount; ++node) {
    if (!lost_nodes.contains(node) && inspector_.read_record(node, stripe.key).version == stripe.record.version)
      ++count;
  }
  return count;
}

// A higher record that two losses could remove does not excuse the loss of `head`.
bool DurabilityChecker::is_superseded(const KeyedRecord& head) {
  std::size_t count = 0;
  for (NodeId node = 0; node < cluster_.get_node_count(); ++node)
    count += inspector_.read_record(node, head.key).get_rank() > head.record.get_rank() ? 1 : 0;
  return count > kToleratedLossCount;
}

std::optional<NodeId> DurabilityChecker::find_busiest_substitute() {
  const std::optional<std::size_t> leader = cluster_.find_leader();
  if (!leader) return std::nullopt;
  const ClusterMap& map = cluster_.get_controller(*leader).get_map();
  std::map<NodeId, std::size_t> counts;
  for (const auto& [object_key, state] : keys_) {
    for (const auto& [key, record] : state.stripes) {
      for (const auto& [shard_index, disk] : record.locations) {
        const ShardId id{key, record.version, 0, shard_index};
        const DiskId member = KeyLocation(key, map.groups.size()).get_member(map, shard_index);
        if (disk != member && map.is_disk_up(disk) && !inspector_.read_shard(member, id) &&
            inspector_.read_shard(disk, id))
          ++counts[disk.node];
      }
    }
  }
  if (counts.empty()) return std::nullopt;
  return std::ranges::max_element(counts, {}, [](const auto& entry) { return entry.second; })->first;
}

Task<> DurabilityChecker::poll_health() {
  TimePoint check_time{};
  while (true) {
    co_await sleep_for(cluster_.get_simulator().get_supervisor(), kPollInterval);
    const std::optional<std::size_t> leader = cluster_.find_leader();
    if (!leader || !is_healthy(cluster_.get_controller(*leader).get_status())) {
      check_time = {};
    } else if (get_time() >= check_time) {
      check_all_objects(get_time() - kStatusDetectionTime, "status");
      check_time = get_time() + kHealthCheckInterval;
    }
  }
}

Status DurabilityChecker::wait_until_healthy(Duration timeout) {
  Simulator& simulator = cluster_.get_simulator();
  for (const TimePoint deadline = get_time() + timeout;; simulator.run_for(kPollInterval)) {
    const TimePoint start_time = get_time();
    const Result<ClusterStatus> status = simulator.run_task(cluster_.get_admin().get_confirmed_status());
    if (is_healthy(status)) {
      check_all_objects(start_time + 1ns, "confirmed status");
      return absl::OkStatus();
    }
    if (get_time() < deadline) continue;
    return absl::DeadlineExceededError(
        "the cluster did not become healthy: " +
        (status.ok() ? monitoring::format_health(*status) : get_message(status.status())));
  }
}

}  // namespace tierq::campaign
