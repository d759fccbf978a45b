#include "control/client/replica_loader.h"

#include <fmt/format.h>

#include <map>

#include "control/client/feed_sinks.h"
#include "control/client/replica_download.h"
#include "control/placement/group_quorum.h"
#include "net/rpc/call.h"

namespace tierq {
namespace {

using control::FeedKind;
using Versions = control::GetServedVersions::Reply;

constexpr Duration kAttemptInterval = 1s;
constexpr Duration kSurveyTimeout = 1s;

class ReplicaLoader {
 public:
  ReplicaLoader(rpc::Client& client, std::uint64_t cluster_id, std::vector<std::string> addresses)
      : client_(client), runtime_(client.get_runtime()), cluster_id_(cluster_id), addresses_(std::move(addresses)) {}

  Task<Status> load_state(MapClient& maps, TenantClient& tenants) {
    co_await survey_nodes();
    if (nodes_.empty()) co_return absl::UnavailableError("no known node serves");
    MapSink map_sink;
    const Result<Copy> map = co_await download_newest_copy(FeedKind::kMap, &Versions::map_cursor, map_sink);
    if (!map.ok()) co_return map.status();
    TenantSink tenant_sink;
    const Result<Copy> table = co_await download_newest_copy(FeedKind::kTenants, &Versions::tenant_cursor, tenant_sink);
    if (!table.ok()) co_return table.status();
    addresses_ = list_node_addresses(map_sink.map);

    const std::size_t group_count = count_groups_with_quorum(map_sink.map, kGroupMajority, [&](NodeId node) {
      const auto entry = nodes_.find(node);
      return entry != nodes_.end() && map->history.contains(entry->second.map_cursor) &&
             table->history.contains(entry->second.tenant_cursor);
    });
    if (group_count < map_sink.map.groups.size()) {
      co_return absl::UnavailableError(fmt::format("the {} nodes that serve confirm the state for {} of the {} groups",
                                                   nodes_.size(), group_count, map_sink.map.groups.size()));
    }
    for (const FeedUpdate& update : table->updates) tenants.apply_update(update);
    for (const FeedUpdate& update : map->updates) maps.apply_update(update);
    co_return absl::OkStatus();
  }

 private:
  struct Copy {
    FeedHistory history;
    std::vector<FeedUpdate> updates;
  };

  rpc::Peer& get_peer(NodeId node) { return client_.get_peer(addresses_[node], get_server_name(node)); }

  Task<> survey_nodes() {
    nodes_.clear();
    rpc::CallSet<control::GetServedVersions> calls(client_);
    for (std::uint32_t node = 0; node < addresses_.size(); ++node) {
      if (!addresses_[node].empty()) calls.start_call(node, get_peer(static_cast<NodeId>(node)), {});
    }
    const TimePoint deadline = runtime_.now() + kSurveyTimeout;
    while (const auto outcome = co_await calls.wait_for_outcome(deadline)) {
      const Result<Versions>& versions = outcome->result;
      if (versions.ok() && versions->map_cursor.cluster_id == cluster_id_ && versions->tenant_cursor.version > 0)
        nodes_[static_cast<NodeId>(outcome->tag)] = *versions;
    }
  }

  Task<Result<Copy>> download_newest_copy(FeedKind kind, FeedCursor Versions::* cursor, FeedSink& sink) {
    const auto newest =
        std::ranges::max_element(nodes_, {}, [&](const auto& entry) { return (entry.second.*cursor).version; });
    FeedReader reader(runtime_, sink);
    auto updates =
        co_await download_replica(runtime_, get_peer(newest->first), kind, (newest->second.*cursor).version, reader);
    if (!updates.ok()) co_return updates.status();
    co_return Copy{{cluster_id_, reader.get_cursor().version, reader.get_lineage()}, std::move(*updates)};
  }

  rpc::Client& client_;
  Runtime& runtime_;
  std::uint64_t cluster_id_;
  std::vector<std::string> addresses_;
  std::map<NodeId, Versions> nodes_;  // Those that served at the last survey.
};

}  // namespace

Task<> load_state_from_nodes(MapClient& maps, TenantClient& tenants, std::uint64_t cluster_id,
                             std::vector<std::string> node_addresses) {
  Runtime& runtime = maps.get_client().get_runtime();
  ReplicaLoader loader(maps.get_client(), cluster_id, std::move(node_addresses));
  Status last_error;
  while (true) {
    co_await sleep_for(runtime, kAttemptInterval);
    if (tenants.is_loaded() && !maps.get_map().groups.empty()) co_return;
    const Status status = co_await loader.load_state(maps, tenants);
    if (!status.ok() && std::exchange(last_error, status) != status) {
      runtime.get_logger().warn("neither a controller nor the nodes supply the map and the tenants: {}",
                                get_message(status));
    }
  }
}

std::vector<std::string> list_node_addresses(const ClusterMap& map) {
  std::vector<std::string> addresses(map.nodes.size());
  std::ranges::transform(map.nodes, addresses.begin(), &NodeInfo::address);
  return addresses;
}

}  // namespace tierq
