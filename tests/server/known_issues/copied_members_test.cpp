#include <memory>
#include <string>
#include <vector>

#include "server/known_issues/known_issue_fixture.h"

namespace tierq {
namespace {

// Nodes 0 to 4 are cut off with gateway 1. They then start again from copies of their volumes, on the side of gateway 0
// and the controllers.
class CopiedMembersTest : public KnownIssueTest {
 protected:
  static constexpr NodeId kCopyCount = 5;

  struct NodeCopy {
    SimDisk disk;
    std::unique_ptr<SimStorage> storage;
    std::unique_ptr<Node> node;
  };

  CopiedMembersTest() {
    config_.node_count = kGroupSize;
    config_.gateway_count = 2;
    config_.node.disk_count = 1;
    config_.controller.groups_per_disk = 4;
    start_with_small_objects();
    run_for(15s);
  }

  // The first `original_count` nodes are on the side of gateway 1. A clone has the boot id of its original.
  void start_copies(NodeId original_count, bool are_clones = false) {
    std::vector<SimProcess*> original_side = {&cluster_->get_gateway_process(1)};
    std::vector<SimProcess*> copy_side = {&cluster_->get_gateway_process(0)};
    for (NodeId node = 0; node < kGroupSize; ++node)
      (node < original_count ? original_side : copy_side).push_back(&cluster_->get_node_process(node));
    for (std::size_t index = 0; index < cluster_->get_controller_count(); ++index)
      copy_side.push_back(&cluster_->get_controller_process(index));
    for (NodeId node = 0; node < kCopyCount; ++node) copy_side.push_back(&start_copy(node, are_clones));
    cluster_->get_simulator().get_network().add_partition(original_side, copy_side);
  }

  // Whether `gateway` acknowledges the creation of one key, on the condition that it does not exist.
  bool try_create_key(std::size_t gateway) {
    const TimePoint deadline = cluster_->get_gateway_process(gateway).now() + 10s;
    const auto writer = run_task(cluster_->get_gateway(gateway).get_objects().create_object(
        {.tenant = tenant_, .deadline = deadline, .expected_version = Version{}}, "lock", Layout::for_size(1)));
    return writer.ok() && run_task((*writer)->write_stripe(0, "x", deadline)).ok() &&
           run_task((*writer)->commit({}, deadline)).ok();
  }

  // Whether gateway 1 still finds a key after gateway 0 has deleted it.
  bool finds_deleted_key() {
    const Bytes key = campaign::RegisterClient::get_key_name(0);
    EXPECT_TRUE(wait_until([&] { return client_->delete_key(0).ok(); }));
    const RequestContext context{.tenant = tenant_, .deadline = cluster_->get_gateway_process(1).now() + 2s};
    return run_task(cluster_->get_gateway(1).get_objects().head_object(context, key)).ok();
  }

 private:
  SimProcess& start_copy(NodeId node, bool is_clone) {
    SimProcess& process = cluster_->add_client();
    NodeConfig config = config_.node;
    config.id = node;
    const auto list_disks = [] { return std::vector<DiskLocation>{{.path = "mount"}}; };
    config.disk_source = std::make_shared<DiskSource>(DiskSource{list_disks(), list_disks});
    config.is_declared_moved = true;
    config.lock_id = is_clone ? 1 : 2;  // The boot count of the originals is 1.
    config.listen_address = process.get_name() + ":7000";
    config.access = cluster_->get_access();
    NodeCopy& copy = *copies_.emplace_back(std::make_unique<NodeCopy>(cluster_->get_node_disk(node)));
    copy.storage = std::make_unique<SimStorage>(process, copy.disk);
    copy.node = Node::start(config, process, *copy.storage, *policy_).value();
    return process;
  }

  std::vector<std::unique_ptr<NodeCopy>> copies_;
};

TEST_F(CopiedMembersTest, OnlyTheCopiesServeIfTheOriginalsHaveStopped) {
  for (NodeId node = 0; node < kCopyCount; ++node) kill_node(node);
  start_copies(7);
  run_for(30s);
  EXPECT_TRUE(try_create_key(0));
  EXPECT_FALSE(try_create_key(1));
}

TEST_F(CopiedMembersTest, CopiesOnOtherMachinesCauseNoStaleRead) {
  start_copies(kCopyCount);
  EXPECT_FALSE(finds_deleted_key());
}

using KnownIssueCopiedMembers = CopiedMembersTest;

TEST_F(KnownIssueCopiedMembers, OnlyOneSideCreatesAKey) {
  start_copies(7);
  run_for(30s);
  const int creation_count = static_cast<int>(try_create_key(0)) + static_cast<int>(try_create_key(1));
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(creation_count, 1), "creation_count");
}

TEST_F(KnownIssueCopiedMembers, ClonesCauseNoStaleRead) {
  start_copies(kCopyCount, /*are_clones=*/true);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(finds_deleted_key()), "finds_deleted_key");
}

}  // namespace
}  // namespace tierq
