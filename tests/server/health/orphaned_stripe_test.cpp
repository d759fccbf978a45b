#include <gtest/gtest-spi.h>

#include <algorithm>
#include <string>
#include <vector>

#include "server/health/health_fixture.h"
#include "server/s3/schema.h"
#include "storage/campaign/operator_mistakes.h"
#include "storage/store/tail_stripe.h"

namespace tierq {
namespace {

// One of two cells keeps only node 1. Some objects lose the record of their head, but not those of their tail stripes.
class OrphanedStripeTest : public HealthFixture {
 protected:
  static constexpr int kObjectCount = 48;
  static constexpr std::uint32_t kStripeCount = 5;

  OrphanedStripeTest() {
    config_.node_count = 26;
    config_.node.disk_count = 1;
    config_.controller.groups_per_disk = 4;
    config_.controller.scatter_width = 12;
    shorten_collection();
  }

  void start_with_large_objects() {
    start_with_small_objects();
    for (int index = 0; index < kObjectCount; ++index) {
      const Bytes key = std::to_string(index);
      expect_ok(try_put(key, std::nullopt, {500, kStripeCount * kStripeSize}));
      const Version version = run_task(get_objects().read_record(make_context(), key)).value().version;
      for (std::uint32_t stripe = 1; stripe < kStripeCount; ++stripe)
        tail_keys_.push_back(
            make_tail_stripe_key(make_tenant_key(tenant_, key), version, stripe).substr(sizeof(TenantId)));
    }
  }

  std::size_t count_tail_stripes() {
    return std::ranges::count_if(tail_keys_, [&](const Bytes& key) {
      return run_task(get_objects().read_record(make_context(), key)).value().exists;
    });
  }

  void abandon_cell(bool has_survivor = true) {
    run_for(10s);
    expect_ok(cluster_->restart_process(cluster_->get_gateway_process(0)));
    const ClusterMap map = fetch_map();
    for (NodeId node = has_survivor ? 2 : 1; node < cluster_->get_node_count(); ++node) {
      if (map.nodes[node].cell != map.nodes[1].cell) continue;
      lost_volumes_.push_back(cluster_->get_node_disk(node));
      restart_node(node, RestartDisk::kEmpty);
    }
    run_for(15s);
    std::vector<GroupId> ids;
    const auto lost_groups = run_task(cluster_->get_admin().list_lost_groups());
    for (const LostGroup& group : lost_groups.value()) ids.push_back(group.id);
    expect_ok(run_task(cluster_->get_admin().abandon_groups(ids)));
    run_for(10s);
    write_keys(kSmallLayout);
  }

  void write_record(const Bytes& key, Layout layout, const Bytes& data, const Bytes& metadata) {
    const auto writer = run_task(get_objects().create_object(make_context(), key, layout)).value();
    for (std::uint32_t stripe = 0; stripe < layout.get_stripe_count(); ++stripe)
      expect_ok(run_task(writer->write_stripe(stripe, data, get_deadline())));
    expect_ok(run_task(writer->commit(metadata, get_deadline())));
  }

  static s3::ObjectName make_name(std::uint64_t index) { return {"bucket", std::to_string(index)}; }
  static Bytes make_part_key(std::uint64_t index) { return s3::make_part_key({{1, index}, 1, {1, 1}}); }

  void write_multipart_object(std::uint64_t index) {
    write_record(make_part_key(index), {200, 2 * kStripeSize}, Bytes(100, 'x'),
                 s3::encode_stored(s3::PartMetadata{.object = make_name(index)}));
    const Bytes manifest = s3::encode_stored(s3::Manifest{{.part_number = 1, .attempt_id = {1, 1}}});
    write_record(s3::make_object_key(make_name(index)), Layout::for_size(manifest.size()), manifest,
                 s3::encode_stored(s3::ObjectMetadata{.part_count = 1, .upload_id = {1, index}}));
  }

  bool has_record(int index) { return run_task(get_objects().head_object(make_context(), std::to_string(index))).ok(); }
  void delete_object(int index) {
    expect_ok(run_task(get_objects().delete_object(make_context(), std::to_string(index))));
  }

  // Returns the number of stripes, or 0 if any is unreadable.
  std::uint32_t read_stripes(const Bytes& key) {
    const auto reader = run_task(get_objects().open_object(make_context(), key));
    const std::uint32_t count = reader.ok() ? (*reader)->get_record().get_object_layout().get_stripe_count() : 0;
    for (std::uint32_t stripe = 0; stripe < count; ++stripe) {
      if (!run_task((*reader)->read_stripe(stripe, get_deadline())).ok()) return 0;
    }
    return count;
  }

  bool wait_until_redundant(Duration timeout = 1min) {
    return wait_until([&] { return is_redundant(fetch_status()); }, timeout);
  }

  std::vector<Bytes> tail_keys_;
  std::vector<SimDisk> lost_volumes_;
};

TEST_F(OrphanedStripeTest, HealthRecoversOnceEveryObjectIsDeletedAfterAnAbandonment) {
  start_with_large_objects();
  abandon_cell();
  for (int index = 0; index < kObjectCount; ++index) delete_object(index);
  EXPECT_TRUE(wait_until_redundant());
  EXPECT_FALSE(wait_until([&] { return !is_redundant(fetch_status()); }, 20s));
  restart_node(1);
  run_for(2s);
  EXPECT_TRUE(wait_until_redundant());
}

// A completion and the collection of a migration source's shards rely on those answers.
TEST_F(OrphanedStripeTest, NoMemberReportsAShardThatItLacks) {
  start_with_large_objects();
  abandon_cell();
  for (int index = 0; index < kObjectCount; ++index) delete_object(index);
  ASSERT_TRUE(wait_until_redundant());
  const ClusterMap map = fetch_map();
  int lacking_count = 0;
  for (const Bytes& name : tail_keys_) {
    const Bytes key = make_tenant_key(tenant_, name);
    const GroupId group = KeyLocation(key, map.groups.size()).get_group();
    if (map.groups[group].abandonment_epoch == 0) continue;
    for (const DiskId disk : map.groups[group].disks) {
      for (const bool verify : {false, true}) {
        const auto reply =
            call_node(disk.node, ReadRecord{.key = key, .group_epoch = map.get_group_epoch(group), .verify = verify})
                .value();
        if (!reply.record.exists || disk.node == 1) continue;
        EXPECT_FALSE(reply.shard.present);
        ++lacking_count;
      }
    }
  }
  EXPECT_GT(lacking_count, 0);
}

TEST_F(OrphanedStripeTest, AnObjectWithAnUnreadableTailStripeKeepsTheHealthCritical) {
  start_with_large_objects();
  abandon_cell();
  int kept_count = 0;
  for (int index = 0; index < kObjectCount; ++index) {
    const auto reader = run_task(get_objects().open_object(make_context(), std::to_string(index)));
    const bool has_head = reader.ok() && run_task((*reader)->read_stripe(0, get_deadline())).ok();
    if (has_head && read_stripes(std::to_string(index)) == 0) {
      ++kept_count;
    } else {
      delete_object(index);
    }
  }
  ASSERT_GT(kept_count, 0);
  EXPECT_FALSE(wait_until_redundant(20s));
}

TEST_F(OrphanedStripeTest, AnUnreadablePartCountsOnlyWhileAManifestNamesIt) {
  start_with_small_objects();
  for (std::uint64_t index = 0; index < kObjectCount; ++index) write_multipart_object(index);
  abandon_cell();
  std::vector<Bytes> kept_keys;
  for (std::uint64_t index = 0; index < kObjectCount; ++index) {
    const Bytes key = s3::make_object_key(make_name(index));
    if (read_stripes(key) > 0 && read_stripes(make_part_key(index)) == 0) {
      kept_keys.push_back(key);
    } else {
      expect_ok(run_task(get_objects().delete_object(make_context(), key)));
    }
  }
  EXPECT_FALSE(wait_until_redundant(10s));
  for (const Bytes& key : kept_keys) expect_ok(run_task(get_objects().delete_object(make_context(), key)));
  EXPECT_TRUE(wait_until_redundant());
}

TEST_F(OrphanedStripeTest, TheStatusCountsAnObjectThatAnImportRestoresWithoutItsStripes) {
  config_.controller.write_timeout = 1h;
  start_with_large_objects();
  abandon_cell(/*has_survivor=*/false);
  for (int index = 0; index < kObjectCount; ++index) {
    if (has_record(index)) delete_object(index);
  }
  ASSERT_TRUE(wait_until([&] { return fetch_status().incomplete_object_count == 0; }));
  run_for(10s);
  EXPECT_TRUE(std::ranges::any_of(lost_volumes_, [&](const SimDisk& volume) {
    expect_ok(campaign::OperatorMistakes(*cluster_).import_volume(volume, {.is_latest = true}).status());
    return wait_until([&] { return fetch_status().incomplete_object_count > 0; }, 3s);
  }));
}

// Two volumes stay lost, so the members must rebuild shards that they have stopped counting.
TEST_F(OrphanedStripeTest, AnImportRestoresAndRepairsTheObjectsOfOrphanedStripes) {
  config_.controller.write_timeout = 1h;
  start_with_large_objects();
  abandon_cell();
  std::vector<int> lost_indexes;
  for (int index = 0; index < kObjectCount; ++index) {
    has_record(index) ? delete_object(index) : lost_indexes.push_back(index);
  }
  ASSERT_FALSE(lost_indexes.empty());
  ASSERT_TRUE(wait_until_redundant());

  lost_volumes_.resize(lost_volumes_.size() - 2);
  for (int round = 0; round < 2; ++round)
    expect_ok(campaign::OperatorMistakes(*cluster_).import_volumes(lost_volumes_, {.is_latest = true}));
  for (const int index : lost_indexes) EXPECT_EQ(read_stripes(std::to_string(index)), kStripeCount) << index;
  expect_whole();
}

using KnownIssueOrphanedStripes = OrphanedStripeTest;

TEST_F(KnownIssueOrphanedStripes, AreCollectedOnceEveryObjectIsDeleted) {
  start_with_large_objects();
  abandon_cell();
  for (int index = 0; index < kObjectCount; ++index) delete_object(index);
  run_for(1min);
  const std::size_t orphan_count = count_tail_stripes();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(orphan_count, 0), "orphan_count");
}

}  // namespace
}  // namespace tierq
