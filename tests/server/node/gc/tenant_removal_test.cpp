#include <gmock/gmock.h>

#include "server/node/cluster_fixture.h"
#include "storage/store/usage_counters.h"

namespace tierq {
namespace {

using testing::HasSubstr;

// The fixture's own tenant must keep its `kKeyCount` objects.
class TenantRemovalTest : public ClusterFixture {
 protected:
  void start_with_tenant(Duration write_timeout = 5s) {
    shorten_collection();
    config_.controller.write_timeout = write_timeout;
    start_cluster();
    removed_ = cluster_->add_tenant("removed").value().id;
  }

  std::unique_ptr<ObjectWriter> prepare_write(const Bytes& key) {
    auto writer = run_task(get_objects().create_object({removed_, get_deadline()}, key, Layout::for_size(1))).value();
    expect_ok(run_task(writer->write_stripe(0, "x", get_deadline())));
    return writer;
  }

  void write_key(const Bytes& key) { expect_ok(run_task(prepare_write(key)->commit({}, get_deadline()))); }

  Status remove_tenant(bool deletes_objects) {
    const TenantChange change{.action = TenantAction::kRemove, .name = "removed", .deletes_objects = deletes_objects};
    return run_task(cluster_->get_admin().change_tenants({change})).status();
  }

  Task<> commit_after(Duration delay, ObjectWriter& writer, std::optional<Status>& status) {
    co_await sleep_for(cluster_->get_gateway_process(0), delay);
    status = co_await writer.commit({}, get_deadline());
  }

  std::size_t count_objects() { return campaign::audit_storage(*cluster_).value().object_count - kKeyCount; }

  // Cheap enough to poll while a page of keys is being deleted.
  std::int64_t count_node_objects(NodeId node) {
    UsageCounters counters;
    counters.load_counters(cluster_->get_node_storage(node));
    return counters.list_tenant_usage().back().usage.object_count;
  }

  void expect_collected() {
    for (int second = 0; second < 60 && count_objects() > 0; ++second) run_for(1s);
    expect_clean(60s);
    EXPECT_EQ(count_objects(), 0);
    read_all_keys();
  }

  TenantId removed_ = 0;
};

TEST_F(TenantRemovalTest, IsRefusedWhileTheTenantHasAnObject) {
  start_with_tenant();
  write_key("bbucket");
  for (const char* key : {"nnative", "obucket/key"}) {
    write_key(key);
    EXPECT_THAT(get_message(remove_tenant(false)), HasSubstr("has objects; --delete-objects"));
    expect_ok(run_task(get_objects().delete_object({removed_, get_deadline()}, key)));
  }
  expect_ok(remove_tenant(false));
  expect_collected();
}

TEST_F(TenantRemovalTest, IsRefusedWhileTheObjectsCannotBeListed) {
  start_with_tenant();
  for (NodeId node = 0; node < 6; ++node) cluster_->pause_process(cluster_->get_node_process(node));
  EXPECT_THAT(get_message(remove_tenant(false)), HasSubstr("may have objects"));
}

TEST_F(TenantRemovalTest, CollectsEverythingThroughCrashesOfLeadersAndNodes) {
  start_with_tenant();
  constexpr std::size_t kObjectCount = 1000;
  for (std::size_t index = 0; index < kObjectCount; ++index) write_key("obucket/" + std::to_string(index));
  expect_ok(remove_tenant(true));
  for (const NodeId node : {0, 1}) {
    const std::int64_t previous_count = count_node_objects(5);
    for (int step = 0; step < 10'000 && count_node_objects(5) == previous_count; ++step) run_for(5ms);
    ASSERT_LT(count_node_objects(5), previous_count);
    ASSERT_GT(count_objects(), 0);
    expect_ok(cluster_->restart_process(cluster_->get_controller_process(cluster_->find_leader().value())));
    restart_node(node);
    run_for(3s);
  }
  expect_collected();
}

TEST_F(TenantRemovalTest, CollectsAWriteThatCommitsAfterTheFirstPass) {
  start_with_tenant(30s);
  const auto writer = prepare_write("obucket/late");
  expect_ok(remove_tenant(false));
  run_for(12s);
  EXPECT_FALSE(run_task(writer->commit({}, cluster_->get_gateway_process(0).now() + 1s)).ok());
  // A member that had missed the removal can have kept the record, which a read then writes back.
  const ClusterMap map = fetch_map();
  const Bytes key = make_tenant_key(removed_, "obucket/late");
  const GroupId group = KeyLocation(key, map.groups.size()).get_group();
  const CommitRecord request{
      .key = key,
      .group_epoch = map.get_group_epoch(group),
      .record = {.version = {.epoch = map.epoch, .counter = 1}, .exists = true, .layout = Layout::for_size(0)},
      .is_write_back = true};
  for (const DiskId disk : map.groups[group].disks) expect_ok(call_node(disk.node, request).status());
  ASSERT_EQ(count_objects(), 1);
  run_for(90s);
  EXPECT_EQ(count_objects(), 0);
}

TEST_F(TenantRemovalTest, EitherTheRemovalOrAConcurrentWriteFails) {
  start_with_tenant(1h);
  std::size_t removal_count = 0;
  std::size_t write_count = 0;
  for (Duration delay = 0ms; delay < 100ms; delay += 100us + delay / 4) {
    const auto writer = prepare_write("obucket/key");
    std::optional<Status> write_status;
    cluster_->get_gateway_process(0).spawn(commit_after(delay, *writer, write_status));
    const bool is_removed = remove_tenant(false).ok();
    while (!write_status) run_for(100ms);
    EXPECT_NE(is_removed, write_status->ok()) << "delay " << delay.count() << " ns";
    ++(is_removed ? removal_count : write_count);
    if (!is_removed) expect_ok(remove_tenant(true));
    removed_ = cluster_->add_tenant("removed").value().id;
  }
  EXPECT_GT(removal_count, 0);
  EXPECT_GT(write_count, 0);
}

TEST_F(TenantRemovalTest, InterruptedRemovalLeavesTheTenantWritableWithItsQuota) {
  config_.node_count = kGroupSize;  // No node is left for a temporary member.
  start_with_tenant(1h);
  const TenantChange change{.action = TenantAction::kSet, .name = "removed", .terms = {.quota_bytes = 1000}};
  expect_ok(run_task(cluster_->get_admin().change_tenants({change})).status());
  for (NodeId node = 0; node < 4; ++node) cluster_->pause_process(cluster_->get_node_process(node));
  run_for(2s);
  ASSERT_THAT(get_message(remove_tenant(false)), HasSubstr("was not removed"));
  expect_ok(cluster_->restart_process(cluster_->get_controller_process(cluster_->find_leader().value())));
  for (NodeId node = 0; node < 4; ++node) cluster_->resume_process(cluster_->get_node_process(node));
  write_key("obucket/key");
  EXPECT_EQ(run_task(cluster_->get_admin().list_tenant_terms()).value()[removed_].quota_bytes, 1000);
}

}  // namespace
}  // namespace tierq
