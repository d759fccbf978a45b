#include <fmt/core.h>
#include <gmock/gmock.h>

#include "server/health/health_fixture.h"
#include "storage/store/log/log_format.h"

namespace tierq {
namespace {

// Splits, zone outages, disk changes and restarts overlap at random, under a checked load.
class CombinedFaultsTest : public HealthFixture, public testing::WithParamInterface<int> {
 protected:
  CombinedFaultsTest() {
    config_.simulator.seed = GetParam();
    config_.node_count = 15;
    config_.zone_count = 3;
    config_.gateway_count = 2;
    config_.node.disk_count = static_cast<std::uint8_t>(1 + random_.draw_below(2));
    config_.controller.groups_per_disk = 3;
    config_.controller.max_moves_per_disk = static_cast<std::uint32_t>(1 + random_.draw_below(4));
    config_.controller.out_timeout = config_.controller.mass_failure_timeout = random_.draw_bool(0.5) ? 8s : 1h;
    shorten_collection();
  }

  void record_step(const std::string& step) {
    steps_ += fmt::format("{:.2f} {}; ", to_seconds(cluster_->get_simulator().now().time_since_epoch()), step);
  }
  void run_briefly(Duration max_duration) { run_for(random_.draw_duration(0s, max_duration)); }
  NodeId draw_node() { return static_cast<NodeId>(random_.draw_below(cluster_->get_node_count())); }
  DiskId draw_disk() { return {draw_node(), static_cast<std::uint8_t>(random_.draw_below(config_.node.disk_count))}; }
  Status change_disk(DiskId disk, DiskAction action) {
    return run_task(cluster_->get_admin().change_disk(disk, action));
  }

  void request_split() {
    if (split_count_ == 3) return;
    record_step("split");
    cluster_->set_groups_per_disk(config_.controller.groups_per_disk << ++split_count_);
    for (std::size_t index = 0; index < cluster_->get_controller_count(); ++index)
      expect_ok(cluster_->restart_process(cluster_->get_controller_process(index)));
  }

  void interrupt_zone() {
    const std::size_t zone = random_.draw_below(3);
    const bool is_paused = random_.draw_bool(0.4);
    record_step(fmt::format("{} zone {}", is_paused ? "pause" : "kill", zone));
    const auto visit_nodes = [&](auto visitor) {
      for (std::size_t node = zone; node < cluster_->get_node_count(); node += 3) visitor(static_cast<NodeId>(node));
    };
    visit_nodes([&](NodeId node) {
      is_paused ? cluster_->pause_process(cluster_->get_node_process(node)) : kill_node(node, CrashKind::kPowerLoss);
    });
    if (random_.draw_bool(0.5)) request_split();
    run_for(random_.draw_duration(4s, 12s));
    record_step("return");
    visit_nodes([&](NodeId node) {
      is_paused ? cluster_->resume_process(cluster_->get_node_process(node)) : restart_node(node);
      run_briefly(200ms);
    });
  }

  void replace_drained_disk() {
    const DiskId disk = draw_disk();
    record_step(fmt::format("drain {}/{}", disk.node, disk.index));
    if (!change_disk(disk, DiskAction::kDrain).ok()) return;
    if (random_.draw_bool(0.5)) request_split();
    const auto is_detached = [&] { return run_for(200ms), change_disk(disk, DiskAction::kDetach).ok(); };
    ASSERT_TRUE(wait_until(is_detached, 2min)) << "the drain does not end";
    cluster_->get_node_disk(disk.node).get_directory(disk.index) = {.files = {{kEmptyDiskMarkerName, {}}}};
    expect_ok(change_disk(disk, DiskAction::kReplace));
  }

  void restart_nodes(std::size_t count) {
    std::set<NodeId> nodes;
    while (nodes.size() < count) nodes.insert(draw_node());
    record_step(fmt::format("restart {}", fmt::join(nodes, ",")));
    for (const NodeId node : nodes) kill_node(node, CrashKind::kPowerLoss);
    run_briefly(3s);
    for (const NodeId node : nodes) restart_node(node);
  }

  // A healthy status promises that any two nodes may be lost.
  void destroy_two_nodes() {
    wait_until_healthy();
    const std::set<NodeId> nodes{draw_node(), draw_node()};
    record_step(fmt::format("destroy {}", fmt::join(nodes, ",")));
    for (const NodeId node : nodes) kill_node(node);
    for (const NodeId node : nodes) restart_node(node, RestartDisk::kEmpty);
    run_for(2s);
  }

  // A zone that the status does not name may be lost with its disks.
  void destroy_zone() {
    const std::size_t zone = random_.draw_below(3);
    ASSERT_TRUE(wait_until(
        [&] {
          const auto status = run_task(cluster_->get_admin().get_status());
          return status.ok() && status->is_serving && status->outlook.zone &&
                 status->silent_node_count + status->down_node_count + status->out_node_count == 0 &&
                 std::ranges::count(status->outlook.zone->unprotected_zones, fmt::format("zone-{}", zone)) == 0;
        },
        3min))
        << "the zone stays unprotected";
    record_step(fmt::format("destroy zone {}", zone));
    for (std::size_t node = zone; node < cluster_->get_node_count(); node += 3) kill_node(static_cast<NodeId>(node));
    run_briefly(8s);
    for (std::size_t node = zone; node < cluster_->get_node_count(); node += 3)
      restart_node(static_cast<NodeId>(node), RestartDisk::kEmpty);
    run_for(2s);
  }

  // Two nodes lose their disks while a zone is down. Earlier writes then need the zone's return.
  void destroy_two_nodes_during_outage() {
    wait_until_healthy();
    const auto zone = static_cast<NodeId>(random_.draw_below(3));
    std::set<NodeId> nodes;
    while (nodes.size() < 2) {
      if (const NodeId node = draw_node(); node % 3 != zone) nodes.insert(node);
    }
    record_step(fmt::format("kill zone {} and destroy {}", zone, fmt::join(nodes, ",")));
    for (std::size_t node = zone; node < cluster_->get_node_count(); node += 3) kill_node(static_cast<NodeId>(node));
    run_for(random_.draw_bool(0.5) ? random_.draw_duration(4s, 6s) : random_.draw_duration(0s, 12s));
    for (const NodeId node : nodes) {
      restart_node(node, RestartDisk::kEmpty);
      run_briefly(random_.draw_bool(0.5) ? 10ms : 3s);
    }
    run_briefly(10s);
    record_step("return");
    for (std::size_t node = zone; node < cluster_->get_node_count(); node += 3) restart_node(static_cast<NodeId>(node));
    run_for(2s);
  }

  void wait_until_healthy() {
    const auto is_healthy = [&] {
      const auto status = run_task(cluster_->get_admin().get_status());
      return status.ok() && status->is_serving && is_redundant(*status);
    };
    EXPECT_TRUE(wait_until(is_healthy, 3min)) << "not healthy";
  }

  Random random_{static_cast<std::uint64_t>(GetParam())};
  int split_count_ = 0;
  std::string steps_;
};

TEST_P(CombinedFaultsTest, KeepsEveryAcknowledgedWrite) {
  start_cluster();
  client_->start_workers(0, 1);
  client_->start_workers(1, 1);
  for (int step = 0; step < 7 && !HasFailure(); ++step, run_briefly(random_.draw_bool(0.5) ? 300ms : 2s)) {
    switch (random_.draw_below(12)) {
      case 0:
        request_split();
        break;
      case 1:
      case 2:
        interrupt_zone();
        break;
      case 3:
        replace_drained_disk();
        break;
      case 4:
        restart_nodes(2);
        break;
      case 5:
        restart_nodes(random_.draw_bool(0.5) ? 5 : cluster_->get_node_count());
        break;
      case 6:
        destroy_two_nodes();
        break;
      case 8:
      case 9:
        destroy_zone();
        break;
      case 10:
      case 11:
        destroy_two_nodes_during_outage();
        break;
      default:
        record_step("add nodes");
        for (int index = 0; index < 3; ++index) expect_ok(cluster_->add_node().status());
    }
  }
  client_->stop_workers();
  SCOPED_TRACE(steps_);
  if (HasFailure()) FAIL();
  expect_whole();
  if (HasFailure()) return;
  read_all_keys();
  for (std::uint32_t key = 0; key < kKeyCount; ++key) expect_ok(client_->delete_key(key));
  expect_clean(2min);
}

INSTANTIATE_TEST_SUITE_P(, CombinedFaultsTest, testing::Range(400, 402));

}  // namespace
}  // namespace tierq
