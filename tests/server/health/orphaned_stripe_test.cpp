#include <string>
#include <vector>

#include "server/health/health_fixture.h"
#include "storage/store/tail_stripe.h"

namespace tierq {
namespace {

// One of two cells keeps only node 1. Some objects lose the record of their head, but not those of their tail stripes.
class OrphanedStripeTest : public HealthFixture {
 protected:
  static constexpr int kObjectCount = 48;
  static constexpr std::uint32_t kStripeCount = 5;

  void SetUp() override {
    config_.node_count = 26;
    config_.node.disk_count = 1;
    config_.controller.groups_per_disk = 4;
    config_.controller.scatter_width = 12;
    shorten_collection();
    start_with_small_objects();
    for (int index = 0; index < kObjectCount; ++index) {
      const Bytes key = std::to_string(index);
      expect_ok(try_put(key, std::nullopt, {500, kStripeCount * kStripeSize}));
      versions_.push_back(read_record(key).version);
    }
    run_for(10s);
    expect_ok(cluster_->restart_process(cluster_->get_gateway_process(0)));
    const ClusterMap map = fetch_map();
    for (NodeId node = 2; node < cluster_->get_node_count(); ++node) {
      if (map.nodes[node].cell == map.nodes[1].cell) restart_node(node, RestartDisk::kEmpty);
    }
    run_for(15s);
    std::vector<GroupId> ids;
    const auto lost_groups = run_task(cluster_->get_admin().list_lost_groups());
    for (const LostGroup& group : lost_groups.value()) ids.push_back(group.id);
    expect_ok(run_task(cluster_->get_admin().abandon_groups(ids)));
    run_for(10s);
    write_keys(kSmallLayout);
  }

  Record read_record(const Bytes& key) { return run_task(get_objects().read_record(make_context(), key)).value(); }

  // Of the objects whose head exists or not, as `has_head` says.
  int count_tail_stripes(bool has_head) {
    int count = 0;
    for (int index = 0; index < kObjectCount; ++index) {
      if (read_record(std::to_string(index)).exists != has_head) continue;
      for (std::uint32_t stripe = 1; stripe < kStripeCount; ++stripe) {
        const Bytes key =
            make_tail_stripe_key(make_tenant_key(tenant_, std::to_string(index)), versions_[index], stripe);
        count += read_record(key.substr(sizeof(TenantId))).exists ? 1 : 0;
      }
    }
    return count;
  }

  std::vector<Version> versions_;
};

TEST_F(OrphanedStripeTest, AreCollectedOnceEveryIncompleteObjectIsDeleted) {
  const int referenced_count = count_tail_stripes(/*has_head=*/true);
  ASSERT_GT(count_tail_stripes(/*has_head=*/false), 0);
  run_for(40s);
  EXPECT_EQ(count_tail_stripes(/*has_head=*/true), referenced_count);

  // An object stays if it has all its stripes, and its shards.
  int kept_count = 0;
  for (int index = 0; index < kObjectCount; ++index) {
    const Bytes key = std::to_string(index);
    const auto reader = run_task(get_objects().open_object(make_context(), key));
    bool is_whole = reader.ok();
    for (std::uint32_t stripe = 0; is_whole && stripe < kStripeCount; ++stripe)
      is_whole = run_task((*reader)->read_stripe(stripe, get_deadline())).ok();
    if (is_whole) ++kept_count;
    if (reader.ok() && !is_whole) expect_ok(run_task(get_objects().delete_object(make_context(), key)));
  }
  ASSERT_GT(kept_count, 0);
  EXPECT_TRUE(wait_until([&] { return is_redundant(fetch_status()); }, 1min));
  run_for(20s);
  EXPECT_EQ(count_tail_stripes(/*has_head=*/false), 0);
  EXPECT_EQ(count_tail_stripes(/*has_head=*/true), kept_count * (kStripeCount - 1));
}

TEST_F(OrphanedStripeTest, HealthRecoversOnceEveryObjectIsDeletedAfterAnAbandonment) {
  for (int index = 0; index < kObjectCount; ++index)
    expect_ok(run_task(get_objects().delete_object(make_context(), std::to_string(index))));
  EXPECT_TRUE(wait_until([&] { return is_redundant(fetch_status()); }, 1min));
}

}  // namespace
}  // namespace tierq
