#include <gmock/gmock.h>

#include <algorithm>
#include <limits>
#include <list>
#include <map>
#include <memory>
#include <span>
#include <vector>

#include "control/client/recovery_messages.h"
#include "server/node/catch_up/source_count.h"
#include "server/node/disks/monitored_storage.h"
#include "server/node/startup/volume_fixture.h"
#include "storage/campaign/operator_mistakes.h"

namespace tierq {
namespace {

using testing::HasSubstr;

class VolumeValidationTest : public VolumeFixture {
 protected:
  // Restarts `node` with the volume in `spare_volumes_`, or with an empty one, and keeps its current volume there.
  void swap_volume(NodeId node, bool is_declared_empty = false) {
    kill_node(node);
    const auto [spare, is_new] = spare_volumes_.try_emplace(node, cluster_->get_node_disk(node));
    if (is_new) spare->second.wipe_contents();
    std::swap(spare->second, cluster_->get_node_disk(node));
    cluster_->set_disk_declared_empty(node, is_declared_empty);
    restart_node(node);
  }

  void replace_volume(NodeId node) {
    swap_volume(node, /*is_declared_empty=*/true);
    run_for(2s);
    expect_whole();
  }

  void expect_rejection(NodeId node) {
    const ClusterMap before = fetch_map();
    run_for(3s);
    EXPECT_THAT(get_message(cluster_->get_node(node).get_fatal_error()), HasSubstr("Mount the node's current volume"));
    EXPECT_EQ(fetch_map().nodes[node].disks, before.nodes[node].disks);
  }

  int count_serving_nodes(NodeId node_count) {
    int count = 0;
    for (NodeId node = 0; node < node_count; ++node) count += cluster_->get_node(node).get_stats().ok() ? 1 : 0;
    return count;
  }

  // Reads every key, requires the current value or an error, and returns the number of successes.
  std::size_t try_reads() {
    const std::size_t first_index = client_->get_attempts().size();
    client_->start_reads(1s);
    run_for(2s);
    expect_ok(client_->check_history());
    const std::span attempts = std::span(client_->get_attempts()).subspan(first_index);
    EXPECT_EQ(attempts.size(), kKeyCount);
    return std::ranges::count_if(attempts, &history::Attempt::is_success);
  }

  void expect_all_data_after_import() {
    EXPECT_GT(try_reads(), 0);
    std::vector<SimDisk> volumes;
    volumes.reserve(spare_volumes_.size());
    for (const auto& [node, volume] : spare_volumes_) volumes.push_back(volume);
    expect_ok(campaign::OperatorMistakes(*cluster_).import_volumes(volumes));
    read_all_keys();
  }

  // The first `copy_count` nodes have started on copies. Those that would leave a group under five sources wait.
  void swap_back_copies(NodeId copy_count) {
    run_for(30s);
    ASSERT_EQ(count_serving_nodes(copy_count), admitted_copy_count_);
    for (NodeId node = 0; node < copy_count; ++node) expect_ok(cluster_->get_node(node).get_fatal_error());
    EXPECT_EQ(try_reads() > 0, copy_count + kReadQuorum <= kGroupSize);
    for (NodeId node = 0; node < copy_count; ++node) swap_volume(node);
  }

  void expect_no_loss_after_swapping_back(NodeId copy_count) {
    swap_back_copies(copy_count);
    expect_whole();
    read_all_keys();
  }

  std::map<NodeId, SimDisk> spare_volumes_;
  int admitted_copy_count_ = 4;
};

TEST_F(VolumeValidationTest, ReplacedVolumeIsRefused) {
  start_nodes(10);
  replace_volume(0);
  swap_volume(0);
  expect_rejection(0);
  swap_volume(0);
  restart_node(0, RestartDisk::kEmpty);
  expect_whole();
  swap_volume(0, /*is_declared_empty=*/true);
  expect_rejection(0);
}

TEST_F(VolumeValidationTest, RemovedStorageIsRefusedAfterItsIdIsReused) {
  start_nodes(10);
  kill_node(0);
  run_for(5s);
  expect_whole();
  expect_ok(run_task(cluster_->get_admin().change_node(0, NodeAction::kRemove)));
  replace_volume(0);
  swap_volume(0);
  expect_rejection(0);
  swap_volume(0);
  expect_whole();
}

// Runs nodes on machines that the cluster does not manage.
class OtherMachineTest : public VolumeValidationTest {
 protected:
  struct Machine {
    SimProcess* process;
    SimDisk disk;
    std::unique_ptr<SimStorage> storage;
    std::unique_ptr<Node> node;
  };

  Node& start_machine(NodeId id, const SimDisk& disk, bool is_declared_empty = false) {
    return start_node_on(machines_.emplace_back(&cluster_->add_client(), disk), id, is_declared_empty);
  }

  Node& start_moved_node(NodeId id, const SimDisk& disk) {
    config_.node.is_declared_moved = true;
    Node& node = start_machine(id, disk);
    config_.node.is_declared_moved = false;
    return node;
  }

  Node& start_node_on(Machine& machine, NodeId id, bool is_declared_empty = false) {
    NodeConfig config = config_.node;
    config.id = id;
    config.is_declared_empty = is_declared_empty;
    config.listen_address = machine.process->get_name() + ":7000";
    config.access = cluster_->get_access();
    machine.storage = std::make_unique<SimStorage>(*machine.process, machine.disk);
    machine.node = Node::start(config, *machine.process, *machine.storage, *policy_).value();
    return *machine.node;
  }

  [[nodiscard]] SimDisk make_empty_disk() const { return SimDisk(config_.storage); }

  std::list<Machine> machines_;
};

TEST_F(OtherMachineTest, CopyDoesNotDisplaceARunningNode) {
  start_nodes(9);
  Node& copy = start_moved_node(0, cluster_->get_node_disk(0));
  run_for(5s);
  EXPECT_FALSE(copy.get_stats().ok());
  EXPECT_TRUE(cluster_->get_node(0).get_stats().ok());
}

TEST_F(OtherMachineTest, OutdatedCopyIsRefusedWhileTheMovedNodeIsDown) {
  start_nodes(9);
  kill_node(0);
  Node& moved = start_moved_node(0, cluster_->get_node_disk(0));
  run_for(3s);
  ASSERT_TRUE(moved.get_stats().ok());
  machines_.back().process->pause();
  restart_node(0);
  run_for(5s);
  EXPECT_THAT(get_message(cluster_->get_node(0).get_fatal_error()), HasSubstr("may be a clone"));
}

TEST_F(OtherMachineTest, SupersededCopyIsRefusedWhileTheMovedNodeIsDown) {
  start_nodes(9);
  cluster_->pause_process(cluster_->get_node_process(0));
  Node& moved = start_moved_node(0, cluster_->get_node_disk(0));
  run_for(5s);
  ASSERT_TRUE(moved.get_stats().ok());
  cluster_->resume_process(cluster_->get_node_process(0));
  run_for(3s);
  ASSERT_THAT(get_message(cluster_->get_node(0).get_fatal_error()), HasSubstr("taken over"));
  machines_.back().process->pause();
  restart_node(0);
  run_for(5s);
  EXPECT_THAT(get_message(cluster_->get_node(0).get_fatal_error()), HasSubstr("may be a clone"));
}

TEST_F(OtherMachineTest, CloneOfARunningNodeIsRefusedAlsoAfterThatNodeHasStopped) {
  start_nodes(9);
  Node& clone = start_machine(0, cluster_->get_node_disk(0));
  run_for(3s);
  EXPECT_THAT(get_message(clone.get_fatal_error()), HasSubstr("may be a clone"));
  machines_.back().process->pause();
  kill_node(0);
  Node& restarted_clone = start_machine(0, machines_.back().disk);
  run_for(5s);
  EXPECT_THAT(get_message(restarted_clone.get_fatal_error()), HasSubstr("may be a clone"));
  restart_node(0);
  run_for(3s);
  expect_ok(cluster_->get_node(0).get_stats().status());
}

TEST_F(OtherMachineTest, VolumeMovesAfterManyProcessesThatDidNotRegister) {
  start_nodes(9);
  for (std::size_t index = 0; index < config_.controller_count; ++index)
    cluster_->pause_process(cluster_->get_controller_process(index));
  for (int count = 0; count < 100; ++count) {
    restart_node(0);
    run_for(20ms);
  }
  kill_node(0);
  for (std::size_t index = 0; index < config_.controller_count; ++index)
    cluster_->resume_process(cluster_->get_controller_process(index));
  Node& moved = start_moved_node(0, cluster_->get_node_disk(0));
  run_for(15s);
  expect_ok(moved.get_stats().status());
}

TEST_F(OtherMachineTest, VolumeMovesAfterAProcessThatStoredNoMap) {
  start_nodes(9);
  const ClusterMap before = fetch_map();
  const auto get_boot_epoch = [&] {
    return cluster_->get_controller(cluster_->find_leader().value()).get_map().nodes[0].boot_epoch;
  };
  const Epoch boot_epoch = get_boot_epoch();
  restart_node(0);
  ASSERT_TRUE(cluster_->get_simulator().run_until([&] { return get_boot_epoch() > boot_epoch; }, 5s));
  kill_node(0, CrashKind::kPowerLoss);
  Node& moved = start_moved_node(0, cluster_->get_node_disk(0));
  run_for(5s);
  expect_ok(moved.get_stats().status());
  EXPECT_EQ(fetch_map().groups, before.groups);
}

TEST_F(OtherMachineTest, ReplacedMachineExitsAndDoesNotReturn) {
  start_nodes(9);
  cluster_->pause_process(cluster_->get_node_process(0));
  Node& replacement = start_machine(0, make_empty_disk(), /*is_declared_empty=*/true);
  run_for(5s);
  ASSERT_TRUE(replacement.get_stats().ok());
  cluster_->resume_process(cluster_->get_node_process(0));
  run_for(3s);
  EXPECT_THAT(get_message(cluster_->get_node(0).get_fatal_error()), HasSubstr("taken over"));
  machines_.back().process->pause();
  restart_node(0);
  expect_rejection(0);
}

TEST_F(OtherMachineTest, FiveReplacedMachinesThatAreOnlyCutOffServeNoStaleRead) {
  constexpr NodeId kReplacedCount = 5;
  config_.gateway_count = 2;
  start_nodes(9);
  std::vector<SimProcess*> old_side = {&cluster_->get_gateway_process(1)};
  std::vector<SimProcess*> new_side = {&cluster_->get_gateway_process(0)};
  for (NodeId node = 0; node < kGroupSize; ++node)
    (node < kReplacedCount ? old_side : new_side).push_back(&cluster_->get_node_process(node));
  for (std::size_t index = 0; index < config_.controller_count; ++index)
    new_side.push_back(&cluster_->get_controller_process(index));
  for (NodeId node = 0; node < kReplacedCount; ++node) {
    start_machine(node, make_empty_disk(), /*is_declared_empty=*/true);
    new_side.push_back(machines_.back().process);
  }
  cluster_->get_simulator().get_network().add_partition(old_side, new_side);
  const auto read_on_old_side = [&] {
    const RequestContext context{.tenant = tenant_, .deadline = old_side[0]->now() + 1s};
    ObjectService& objects = cluster_->get_gateway(1).get_objects();
    return run_task(objects.head_object(context, campaign::RegisterClient::get_key_name(0))).status();
  };
  expect_ok(read_on_old_side());

  for (int count = 0; !client_->delete_key(0).ok(); ++count) ASSERT_LT(count, 5);
  EXPECT_FALSE(read_on_old_side().ok());
}

TEST_F(OtherMachineTest, ListingEndsWithTheHighestNodeId) {
  start_nodes(9);
  Node& node = start_machine(std::numeric_limits<NodeId>::max(), make_empty_disk());
  run_for(5s);
  ASSERT_TRUE(node.get_stats().ok());
  const Result<ListPage> page = run_task(get_objects().list_objects(make_context(), {"", "z"}, kKeyCount));
  ASSERT_TRUE(page.ok()) << page.status();
  EXPECT_EQ(page->objects.size(), kKeyCount);
}

TEST_F(OtherMachineTest, VolumeIsRefusedAfterAReplacementWithFewerDisks) {
  start_nodes(9);
  kill_node(0);
  config_.node.disk_count = 1;
  Node& replacement = start_machine(0, make_empty_disk(), /*is_declared_empty=*/true);
  run_for(30s);
  ASSERT_TRUE(replacement.get_stats().ok());
  config_.node.disk_count = 2;
  Machine& machine = machines_.back();
  machine.node.reset();
  machine.storage.reset();
  machine.disk = cluster_->get_node_disk(0);
  start_node_on(machine, 0);
  run_for(3s);
  EXPECT_THAT(get_message(machine.node->get_fatal_error()), HasSubstr("Mount the node's current volume"));
}

TEST_F(VolumeValidationTest, ImportKeepsWhatWasWrittenToTheReplacements) {
  start_nodes(9);
  for (NodeId node = 0; node < 4; ++node) swap_volume(node, /*is_declared_empty=*/true);
  run_for(10s);
  for (std::uint32_t key = 0; key < kKeyCount; key += 2) expect_ok(client_->write_key(key, client_->draw_layout()));
  expect_all_data_after_import();
  expect_whole();
}

TEST_F(VolumeValidationTest, ImportSucceedsWhileTwoOtherMembersAreDown) {
  start_nodes(9);
  for (const NodeId node : {7, 8}) kill_node(node);
  run_for(5s);
  for (NodeId node = 0; node < 2; ++node) swap_volume(node, /*is_declared_empty=*/true);
  run_for(10s);
  expect_all_data_after_import();
}

TEST_F(VolumeValidationTest, ImportSucceedsAfterAFullStopWhileAMemberIsDown) {
  start_nodes(9);
  for (NodeId node = 0; node < kGroupSize; ++node) kill_node(node);
  run_for(5s);
  for (NodeId node = 0; node < 8; ++node) node < 2 ? swap_volume(node, /*is_declared_empty=*/true) : restart_node(node);
  run_for(10s);
  expect_all_data_after_import();
}

TEST_F(OtherMachineTest, SnapshotFromAfterTheLastHeartbeatIsRefused) {
  start_nodes(9);
  run_for(1s);
  const SimDisk snapshot = cluster_->get_node_disk(0);
  expect_ok(client_->write_key(0, {100, 512 * kKiB}));
  kill_node(0);
  Node& clone = start_machine(0, snapshot);
  run_for(5s);
  EXPECT_FALSE(clone.get_stats().ok());
}

TEST_F(VolumeValidationTest, ReplacedVolumesDoNotServeWhileTwoOtherMembersAreDown) {
  start_nodes(9);
  for (NodeId node = 0; node < 2; ++node) replace_volume(node);
  write_all_keys();
  for (const NodeId node : {7, 8}) kill_node(node);
  run_for(5s);
  for (NodeId node = 0; node < 2; ++node) swap_volume(node);
  run_for(10s);
  EXPECT_EQ(count_serving_nodes(2), 0);
}

TEST_F(OtherMachineTest, SnapshotThatFirstStartsDuringItsNodesOutageIsRefused) {
  start_nodes(9);
  const SimDisk snapshot = cluster_->get_node_disk(0);
  write_all_keys();
  kill_node(0);
  Node& clone = start_machine(0, snapshot);
  run_for(5s);
  EXPECT_THAT(get_message(clone.get_fatal_error()), HasSubstr("may be a clone"));
  restart_node(0);
  run_for(3s);
  expect_ok(cluster_->get_node(0).get_stats().status());
}

class OlderCopyTest : public OtherMachineTest {
 protected:
  void start_with_copies(NodeId copy_count) {
    start_nodes(9);
    for (NodeId node = 0; node < copy_count; ++node) spare_volumes_.emplace(node, cluster_->get_node_disk(node));
  }
};

TEST_F(OlderCopyTest, FifthCopyOfTheRunningProcessWaitsAlsoAfterRestarts) {
  start_with_copies(kGroupSize);
  write_all_keys();
  run_for(1s);
  for (NodeId node = 0; node < kGroupSize; ++node) swap_volume(node);
  run_for(10s);
  expect_ok(cluster_->restart_process(cluster_->get_controller_process(cluster_->find_leader().value())));
  for (NodeId node = 0; node < kGroupSize; ++node) restart_node(node);
  expect_no_loss_after_swapping_back(kGroupSize);
}

TEST_F(OlderCopyTest, FifthCopyOfAnEarlierProcessWaits) {
  start_with_copies(kGroupSize);
  for (NodeId node = 0; node < kGroupSize; ++node) restart_node(node);
  expect_whole();
  write_all_keys();
  for (NodeId node = 0; node < kGroupSize; ++node) swap_volume(node);
  expect_no_loss_after_swapping_back(kGroupSize);
}

TEST_F(OlderCopyTest, FourCopiesServeAfterAPowerLossOfAllProcesses) {
  start_with_copies(4);
  write_all_keys();
  run_for(1s);
  for (NodeId node = 0; node < kGroupSize; ++node) kill_node(node, CrashKind::kPowerLoss);
  for (std::size_t index = 0; index < config_.controller_count; ++index)
    expect_ok(cluster_->restart_process(cluster_->get_controller_process(index)));
  for (NodeId node = 0; node < kGroupSize; ++node) node < 4 ? swap_volume(node) : restart_node(node);
  run_for(10s);
  EXPECT_EQ(count_serving_nodes(4), 4);
  expect_no_loss_after_swapping_back(4);
}

TEST_F(OlderCopyTest, ImportKeepsWhatWasWrittenToFourCopies) {
  start_with_copies(4);
  write_all_keys();
  run_for(1s);
  for (NodeId node = 0; node < 4; ++node) swap_volume(node);
  run_for(10s);
  for (std::uint32_t key = 0; key < kKeyCount; key += 2) expect_ok(client_->write_key(key, client_->draw_layout()));
  expect_all_data_after_import();
  expect_whole();
}

TEST_F(OlderCopyTest, ImportSucceedsWhileTwoOtherMembersAreDown) {
  start_with_copies(1);
  write_all_keys();
  for (const NodeId node : {7, 8}) kill_node(node);
  run_for(5s);
  swap_volume(0);
  run_for(10s);
  expect_all_data_after_import();
}

TEST_F(OlderCopyTest, TwoCopiesCatchUp) {
  start_with_copies(2);
  write_all_keys();
  run_for(1s);
  for (NodeId node = 0; node < 2; ++node) swap_volume(node);
  expect_whole();
  read_all_keys();
}

TEST_F(OlderCopyTest, PowerLossDuringWritesLeavesNoStoreOutdated) {
  start_nodes(9);
  const ClusterMap before = fetch_map();
  for (int round = 0; round < 5; ++round) {
    write_all_keys();
    for (NodeId node = 0; node < kGroupSize; ++node) kill_node(node, CrashKind::kPowerLoss);
    for (NodeId node = 0; node < kGroupSize; ++node) restart_node(node);
    expect_whole();
  }
  EXPECT_EQ(fetch_map().groups, before.groups);
}

// Only the other nodes know of the writes that the copies lack.
class WitnessTest : public OtherMachineTest {
 protected:
  static constexpr NodeId kCopyCount = 7;

  void SetUp() override {
    start_nodes(9);
    run_for(5s);
  }

  void copy_volumes() {
    for (NodeId node = 0; node < kCopyCount; ++node) spare_volumes_.emplace(node, cluster_->get_node_disk(node));
  }

  void pause_controllers() {
    for (std::size_t index = 0; index < config_.controller_count; ++index)
      cluster_->pause_process(cluster_->get_controller_process(index));
  }

  void restart_controllers() {
    for (std::size_t index = 0; index < config_.controller_count; ++index)
      expect_ok(cluster_->restart_process(cluster_->get_controller_process(index)));
  }

  void kill_nodes() {
    for (NodeId node = 0; node < kGroupSize; ++node) kill_node(node, CrashKind::kPowerLoss);
  }

  void restart_with_copies() {
    for (NodeId node = 0; node < kGroupSize; ++node) node < kCopyCount ? swap_volume(node) : restart_node(node);
  }

  void recover_with_copies() {
    campaign::OperatorMistakes mistakes(*cluster_);
    first_incarnation_id_ = cluster_->get_controller(0).get_map().cluster_id;
    kill_nodes();
    mistakes.restore_consensus({}, /*restart_controllers=*/true);
    restart_with_copies();
    run_for(5s);
    expect_ok(mistakes.recover_state().status());
    admitted_copy_count_ = 0;  // The new leader has heard only two current members.
  }

  void expect_no_loss() {
    swap_back_copies(kCopyCount);
    if (first_incarnation_id_) {
      // The current volumes are a majority that has missed the recovery.
      campaign::OperatorMistakes mistakes(*cluster_);
      run_for(5s);
      expect_ok(mistakes.recover_state({}, false, {.incarnation_id = first_incarnation_id_}).status());
      for (NodeId node = kCopyCount; node < kGroupSize; ++node) restart_node(node, RestartDisk::kEmpty);
    }
    expect_whole();
    read_all_keys();
  }

  std::optional<std::uint64_t> first_incarnation_id_;  // Set by a recovery.
};

TEST_F(WitnessTest, FifthCopyWaitsAfterWritesWithoutALeader) {
  admitted_copy_count_ = 0;  // The new leader has heard only two current members.
  pause_controllers();
  copy_volumes();
  write_all_keys();
  run_for(3s);
  kill_nodes();
  restart_controllers();
  restart_with_copies();
  expect_no_loss();
}

TEST_F(WitnessTest, FifthCopyWaitsIfEtcdFailedBeforeTheNodes) {
  copy_volumes();
  write_all_keys();
  pause_controllers();
  run_for(3s);
  recover_with_copies();
  expect_no_loss();
}

TEST_F(WitnessTest, FifthCopyWaitsIfEtcdFailedWithTheNodes) {
  copy_volumes();
  write_all_keys();
  run_for(63s);
  recover_with_copies();
  expect_no_loss();
}

TEST_F(WitnessTest, PowerLossWithoutALeaderLeavesNoStoreOutdated) {
  const ClusterMap before = fetch_map();
  for (int round = 0; round < 20; ++round) {
    pause_controllers();
    client_->start_workers(0, 4);
    run_for(1s + round * 26ms);
    kill_nodes();
    restart_controllers();
    for (NodeId node = 0; node < kGroupSize; ++node) restart_node(node);
    client_->stop_workers();
    expect_whole();
  }
  EXPECT_EQ(fetch_map().groups, before.groups);
}

TEST_F(WitnessTest, NodeRegistersWhileItsWitnessesAreSilent) {
  for (NodeId node = 1; node < kGroupSize; ++node) cluster_->pause_process(cluster_->get_node_process(node));
  kill_node(0);
  restart_controllers();
  restart_node(0);
  run_for(5s);
  expect_ok(cluster_->get_node(0).get_stats().status());
}

// The nodes with current volumes are up, and a new leader hears them, when the copies start.
class RunningWitnessTest : public WitnessTest {
 protected:
  void write_without_leader() {
    admitted_copy_count_ = 0;  // The map has only two members up.
    pause_controllers();
    copy_volumes();
    write_all_keys();
    run_for(3s);
    for (NodeId node = 0; node < kCopyCount; ++node) kill_node(node);
    restart_controllers();
    run_for(5s);
  }

  void start_copies() {
    for (NodeId node = 0; node < kCopyCount; ++node) swap_volume(node);
  }

  void add_partition(NodeId node, NodeId witness) {
    cluster_->get_simulator().get_network().add_partition({&cluster_->get_node_process(node)},
                                                          {&cluster_->get_node_process(witness)});
  }

  void set_witness_round_trip(Duration round_trip) {
    for (NodeId node = kCopyCount; node < kGroupSize; ++node)
      cluster_->get_node_process(node).set_link_fault({.round_trip = round_trip});
  }
};

TEST_F(RunningWitnessTest, FifthCopyWaitsIfTheWitnessesAreSlow) {
  write_without_leader();
  set_witness_round_trip(400ms);
  start_copies();
  run_for(5s);
  set_witness_round_trip(0ms);
  expect_no_loss();
}

TEST_F(RunningWitnessTest, FifthCopyWaitsIfPausedWitnessesAreMarkedDown) {
  write_without_leader();
  for (NodeId node = kCopyCount; node < kGroupSize; ++node) cluster_->pause_process(cluster_->get_node_process(node));
  run_for(5s);
  start_copies();
  run_for(1500ms);
  for (NodeId node = kCopyCount; node < kGroupSize; ++node) cluster_->resume_process(cluster_->get_node_process(node));
  expect_no_loss();
}

TEST_F(RunningWitnessTest, FifthCopyWaitsAfterAPartitionFromTheWitnesses) {
  write_without_leader();
  for (NodeId node = 0; node < kCopyCount; ++node) {
    for (NodeId witness = kCopyCount; witness < kGroupSize; ++witness) add_partition(node, witness);
  }
  start_copies();
  run_for(6s);
  cluster_->heal_partitions();
  expect_no_loss();
}

TEST_F(RunningWitnessTest, NodeRegistersWhileAWitnessIsUpButUnreachable) {
  add_partition(0, 1);
  kill_node(0);
  restart_controllers();
  restart_node(0);
  EXPECT_TRUE(cluster_->get_simulator().run_until([&] { return cluster_->get_node(0).get_stats().ok(); }, 13s));
}

TEST_F(WitnessTest, FifthCopyWaitsIfTheWitnessesAreFull) {
  pause_controllers();
  copy_volumes();
  for (NodeId node = kCopyCount; node < kGroupSize; ++node) {
    SimDisk& disk = cluster_->get_node_disk(node);
    SimDiskConfig config = disk.get_config();
    config.capacity_bytes = disk.get_used_bytes() + config_.node.min_free_bytes / 3;
    disk.set_config(config);
  }
  for (std::uint32_t key = 0; key < kKeyCount; ++key) expect_ok(client_->delete_key(key));
  run_for(3s);
  kill_nodes();
  restart_controllers();
  restart_with_copies();
  run_for(30s);
  EXPECT_EQ(count_serving_nodes(kCopyCount), 0);
  EXPECT_EQ(try_reads(), 0);
}

TEST_F(WitnessTest, FifthCopyWithoutACountWaitsIfTheWitnessesKnowOnlyAnEarlierProcess) {
  copy_volumes();
  // Version 0.5.0 stores none of these keys.
  WriteBatch batch;
  for (const std::string_view name : {"writes", "processes", "peers"})
    batch.erase(make_storage_key(KeySpace::kNodeMetadata, name));
  for (auto& [node, disk] : spare_volumes_) expect_ok(disk.apply_batch(batch));
  write_all_keys();
  run_for(63s);
  for (NodeId node = 0; node < kCopyCount; ++node) restart_node(node);
  expect_whole();
  recover_with_copies();
  expect_no_loss();
}

TEST_F(WitnessTest, HigherCountFromBeforeARollbackLeavesNoStoreOutdated) {
  copy_volumes();
  pause_controllers();
  for (int round = 0; round < 10; ++round) write_all_keys();
  run_for(3s);
  restart_controllers();
  swap_volume(0);
  run_for(5s);
  expect_whole();
  ASSERT_GT(call_node(1, control::GetWriteCount{0}).value().write_count,
            load_write_count(cluster_->get_node_storage(0)));
  const ClusterMap before = fetch_map();
  kill_node(0);
  restart_controllers();
  restart_node(0);
  run_for(5s);
  expect_whole();
  EXPECT_EQ(fetch_map().groups, before.groups);
}

TEST_F(WitnessTest, SevenUndetectedCopiesLoseNothingIfEtcdFailedWithTheNodes) {
  copy_volumes();
  write_all_keys();
  run_for(3s);
  recover_with_copies();
  run_for(30s);
  expect_all_data_after_import();
  expect_whole();
}

TEST_F(WitnessTest, SevenUndetectedCopiesLoseNothingIfEtcdFailedLongAfterTheNodes) {
  copy_volumes();
  write_all_keys();
  run_for(3s);
  for (NodeId node = 0; node < kCopyCount; ++node) kill_node(node);
  run_for(130s);
  recover_with_copies();
  run_for(30s);
  expect_all_data_after_import();
  expect_whole();
}

TEST_F(WitnessTest, SevenUndetectedCopiesLoseNothingIfTheyCatchUpBeforeTheCurrentVolumesStart) {
  pause_controllers();
  copy_volumes();
  write_all_keys();
  run_for(3s);
  kill_nodes();
  restart_controllers();
  for (NodeId node = 0; node < kCopyCount; ++node) swap_volume(node);
  run_for(kStartTimeout - 2s);
  EXPECT_EQ(try_reads(), 0);
  run_for(30s - kStartTimeout);  // `KnownIssueRollback` reads during this time.
  for (NodeId node = kCopyCount; node < kGroupSize; ++node) restart_node(node);
  run_for(30s);
  expect_all_data_after_import();
  expect_whole();
}

// No merge can find the records, so only the counts prevent old values.
class RareSweepWitnessTest : public WitnessTest {
 protected:
  void SetUp() override {
    config_.node_count = kGroupSize;
    start_cluster();
  }
};

TEST_F(RareSweepWitnessTest, FifthCopyWaitsIfTheWitnessesHaveMissedTheWrites) {
  admitted_copy_count_ = 0;  // The new leader has heard only two current members.
  pause_controllers();
  copy_volumes();
  restrict_gateway_to({0, 1, 2, 3, 4, 5, 6});
  for (std::uint32_t key = 0; key < 10; ++key) expect_ok(client_->delete_key(key));
  run_for(3s);
  kill_nodes();
  cluster_->heal_partitions();
  restart_controllers();
  restart_with_copies();
  expect_no_loss();
}

}  // namespace
}  // namespace tierq
