#pragma once

#include "server/node/cluster_fixture.h"

namespace tierq {

class HealthFixture : public ClusterFixture {
 protected:
  static constexpr Layout kSmallLayout{100, 4 * kKiB};
  static constexpr Layout kStripeLayout{700, 70'000};

  // The part of the health that concerns the nodes and their shards.
  static bool is_redundant(const ClusterStatus& status) {
    return status.silent_node_count + status.down_node_count + status.out_node_count + status.unchecked_slot_count ==
               0 &&
           status.groups_by_missing_count[0] == status.group_count;
  }

  ClusterStatus fetch_status() { return run_task(cluster_->get_admin().get_status()).value(); }

  Status change_node(NodeId node, NodeAction action) {
    return run_task(cluster_->get_admin().change_node(node, action));
  }

  bool wait_until(absl::FunctionRef<bool()> condition, Duration timeout = 1min) {
    for (const TimePoint deadline = cluster_->get_simulator().now() + timeout; !condition(); run_for(10ms)) {
      if (cluster_->get_simulator().now() >= deadline) return false;
    }
    return true;
  }

  bool wait_until_drained(NodeId node) {
    return wait_until([&] {
      return std::ranges::any_of(run_task(cluster_->get_admin().list_nodes()).value(),
                                 [&](const NodeStatus& status) { return status.id == node && status.slot_count == 0; });
    });
  }

  void write_keys(Layout layout) {
    for (std::uint32_t key = 0; key < kKeyCount; ++key) expect_ok(client_->write_key(key, layout));
  }

  void start_with_small_objects() {
    start_cluster();
    write_keys(kSmallLayout);
    expect_whole();
  }

  // These return the first error.
  Status try_reads() {
    for (std::uint32_t key = 0; key < kKeyCount; ++key) {
      if (const auto value = client_->read_key(key); !value.ok()) return value.status();
    }
    return absl::OkStatus();
  }

  Status try_writes() {
    for (std::uint32_t key = 0; key < kKeyCount; ++key) {
      if (Status status = client_->write_key(key, kSmallLayout); !status.ok()) return status;
    }
    return absl::OkStatus();
  }

  Status try_put(const Bytes& key, std::optional<Version> expected_version = std::nullopt,
                 Layout layout = kSmallLayout) {
    RequestContext context = make_context();
    context.expected_version = expected_version;
    const auto writer = run_task(get_objects().create_object(context, key, layout));
    if (!writer.ok()) return writer.status();
    for (std::uint32_t stripe = 0; stripe < layout.get_stripe_count(); ++stripe) {
      const Bytes data(layout.get_stripe_size(stripe), 'x');
      if (Status status = run_task((*writer)->write_stripe(stripe, data, get_deadline())); !status.ok()) return status;
    }
    return run_task((*writer)->commit({}, get_deadline()));
  }

  Status try_listing() { return run_task(get_objects().list_objects(make_context(), {"", "z"}, 1000)).status(); }

  // Returns once the map has the new process.
  void replace_disks(NodeId node) {
    const Epoch boot_epoch = fetch_map().nodes[node].boot_epoch;
    restart_node(node, RestartDisk::kEmpty);
    ASSERT_TRUE(wait_until([&] { return fetch_map().nodes[node].boot_epoch > boot_epoch; }));
  }

  // The least number of distinct nodes that hold shards of one key.
  std::size_t count_min_holders() {
    std::size_t result = kGroupSize;
    for (std::uint32_t key = 0; key < kKeyCount; ++key) {
      std::set<NodeId> nodes;
      for (const auto& [disk, id] : find_shards(key)) nodes.insert(disk.node);
      result = std::min(result, nodes.size());
    }
    return result;
  }
};

}  // namespace tierq
