// `tierq node import` must decide from the map and the tenant table whether a volume is of the cluster's history.
#include "server/node/startup/rollback_fixture.h"
#include "server/node/startup/volume_fixture.h"
#include "server/s3/schema.h"

namespace tierq {
namespace {

class ImportHistoryTest : public RollbackTest {
 protected:
  void SetUp() override {
    config_.node_count = kGroupSize;
    start_cluster();
    mistakes_.emplace(*cluster_);
    run_for(2s);
  }

  std::vector<SimDisk> copy_volumes() {
    std::vector<SimDisk> volumes;
    volumes.reserve(kGroupSize);
    for (NodeId node = 0; node < kGroupSize; ++node) volumes.push_back(cluster_->get_node_disk(node));
    return volumes;
  }

  // Restores etcd and all volumes to their state before `make_changes`. Returns the replaced volumes.
  std::vector<SimDisk> roll_back_cluster(const std::function<void()>& make_changes, Duration stop_delay = 2s) {
    const campaign::ConsensusSnapshot consensus = cluster_->get_consensus().get_entries();
    const std::vector<SimDisk> snapshots = copy_volumes();
    make_changes();
    run_for(stop_delay);
    kill_data_path();
    std::vector<SimDisk> volumes = copy_volumes();
    for (NodeId node = 0; node < kGroupSize; ++node) cluster_->get_node_disk(node) = snapshots[node];
    restore_stopped_cluster(consensus);
    expect_ok(cluster_->wait_until_serving());
    expect_whole();
    return volumes;
  }

  std::vector<SimDisk> lose_written_object() {
    return roll_back_cluster([&] { expect_ok(write_object(tenant_)); });
  }

  void expect_object_after_import(const std::vector<SimDisk>& volumes) {
    ASSERT_TRUE(absl::IsNotFound(head_object(tenant_)));
    EXPECT_FALSE(mistakes_->import_volume(volumes[0]).value().is_foreign);
    expect_ok(mistakes_->import_volumes(volumes));
    expect_ok(head_object(tenant_));
  }
};

TEST_F(ImportHistoryTest, RestoresAnObjectAfterARollbackOfTheWholeCluster) {
  expect_object_after_import(lose_written_object());
}

TEST_F(ImportHistoryTest, GivesNoTenantTheObjectsOfAnotherWithTheSameId) {
  TenantId first_id = 0;
  const std::vector<SimDisk> volumes = roll_back_cluster([&] {
    first_id = cluster_->add_tenant("first").value().id;
    expect_ok(write_object(first_id));
  });
  const TenantId second_id = cluster_->add_tenant("second").value().id;
  ASSERT_EQ(second_id, first_id);
  ASSERT_TRUE(absl::IsNotFound(head_object(second_id)));
  EXPECT_THAT(mistakes_->import_volume(volumes[0]).value().ambiguous_tenant_ids, testing::ElementsAre(first_id));
  expect_ok(mistakes_->import_volumes(volumes));
  EXPECT_TRUE(absl::IsNotFound(head_object(second_id))) << "tenant second reads the object of tenant first";
}

TEST_F(ImportHistoryTest, LeavesNoObjectsForAnIdThatIsAssignedLater) {
  TenantId first_id = 0;
  const std::vector<SimDisk> volumes = roll_back_cluster([&] {
    first_id = cluster_->add_tenant("first").value().id;
    expect_ok(write_object(first_id));
    expect_ok(write_object(tenant_));
  });
  expect_ok(mistakes_->import_volumes(volumes, {.tenant_ids = {first_id}}));
  expect_ok(head_object(tenant_));
  ASSERT_EQ(cluster_->add_tenant("second").value().id, first_id);
  EXPECT_TRUE(absl::IsNotFound(head_object(first_id)));
}

TEST_F(ImportHistoryTest, NeedsTheIdOfATenantWhoseKeysTheLostHistoryHasReplaced) {
  const std::vector<SimDisk> volumes = roll_back_cluster([&] {
    expect_ok(rotate_keys().status());
    expect_ok(write_object(tenant_));
  });
  EXPECT_THAT(mistakes_->import_volume(volumes[0]).value().ambiguous_tenant_ids, testing::ElementsAre(tenant_));
  EXPECT_TRUE(absl::IsNotFound(head_object(tenant_)));
  expect_ok(mistakes_->import_volumes(volumes, {.tenant_ids = {tenant_}}));
  expect_ok(head_object(tenant_));
}

TEST_F(ImportHistoryTest, RepeatsTheDeletionOfAnObjectButNotOfABucketOrAnUpload) {
  const std::vector<Bytes> keys = {"obucket/key", "bbucket", "ubucket/key", "pupload/00001"};
  const auto find_key = [&](const Bytes& key) {
    return run_task(get_objects().head_object(make_context(), key)).status();
  };
  for (const Bytes& key : keys) expect_ok(write_object(tenant_, key));
  run_for(2s);
  const std::vector<SimDisk> volumes = roll_back_cluster([&] {
    for (const Bytes& key : keys) expect_ok(run_task(get_objects().delete_object(make_context(), key)));
    expect_ok(write_object(tenant_, "dbucket"));
  });
  expect_ok(mistakes_->import_volumes(volumes));
  for (const Bytes& key : keys) EXPECT_EQ(absl::IsNotFound(find_key(key)), key == keys.front()) << key;
  EXPECT_TRUE(absl::IsNotFound(find_key("dbucket")));
}

class LateImportTest : public ImportHistoryTest {
 protected:
  LateImportTest() { shorten_collection(); }

  void wait_until_purged() {
    const Epoch epoch = fetch_map().epoch;
    run_for(30s);
    ASSERT_GT(fetch_map().tombstone_epoch, epoch);
    expect_clean(60s);
  }
};

TEST_F(LateImportTest, RestoresTheTailStripesOfAnOverwriteButNotThoseOfADeletedObject) {
  constexpr Layout kLayout{.size = 700, .modeled_size = 70 * kStripeSize};
  const std::vector<SimDisk> volumes = roll_back_cluster([&] {
    for (const std::uint32_t key : {0, 1}) expect_ok(client_->write_key(key, kLayout));
  });
  expect_ok(client_->delete_key(1));
  wait_until_purged();
  expect_ok(mistakes_->import_volumes(volumes));
  expect_ok(client_->read_key(0).status());
  EXPECT_EQ(client_->read_key(1).value_or(1), history::kNoValue);
  expect_clean(60s);
}

// Only an unconfirmed record in the format of version 0.6.0 may be of an acknowledged write.
class UnconfirmedImportTest : public LateImportTest {
 protected:
  UnconfirmedImportTest() { config_.controller.initial_format_version = kPreviousFormatVersion; }
};

TEST_F(UnconfirmedImportTest, FailsWhileTheCollectedTailStripesOfAnObjectHaveTombstones) {
  constexpr Layout kLayout{.size = 30, .modeled_size = 3 * kStripeSize};
  std::vector<SimDisk> volumes = roll_back_cluster([&] { expect_ok(client_->write_key(0, kLayout)); }, 2ms);
  for (SimDisk& volume : volumes)
    clear_confirmations(cluster_->get_simulator(), volume, campaign::RegisterClient::get_key_name(0));
  // The head is unconfirmed, so only its tail stripes are imported, and then collected.
  ASSERT_EQ(mistakes_->import_volume(volumes[0]).value().unconfirmed_record_count, 1);
  const auto has_tombstones = [&] {
    return campaign::audit_storage(*cluster_)->tail_stripe_trace_count >= 2 * kGroupSize;
  };
  for (int count = 0; count < 60 && !has_tombstones(); ++count) run_for(500ms);
  EXPECT_THAT(get_message(mistakes_->import_volume(volumes[0], {.is_latest = true}).value().first_error),
              testing::HasSubstr("once its tombstone is purged"));
  expect_ok(mistakes_->import_volumes(volumes, {.is_latest = true}));
  expect_ok(client_->read_key(0).status());
}

class PartImportTest : public LateImportTest {
 protected:
  static Bytes make_part_key(std::uint64_t upload, std::uint64_t attempt) {
    return s3::make_part_key({{.time = upload}, 1, {.time = attempt}});
  }

  // Two uploads have two attempts of their part. The object names the second of each.
  void write_uploads() {
    for (const std::uint64_t index : {0, 1, 2, 3}) {
      const Bytes key = make_part_key(1 + (index / 2), 1 + (index % 2));
      expect_ok(write_object(tenant_, key, s3::encode_stored(s3::PartMetadata{.object = name_})));
    }
    const Bytes manifest = s3::encode_stored(s3::Manifest{{.part_number = 1, .attempt_id = {.time = 2}}});
    const auto writer = run_task(get_objects().create_object(make_context(), s3::make_object_key(name_),
                                                             Layout::for_size(manifest.size())))
                            .value();
    expect_ok(run_task(writer->write_stripe(0, manifest, get_deadline())));
    const s3::ObjectMetadata metadata{.part_count = 1, .upload_id = {.time = 2}};
    expect_ok(run_task(writer->commit(s3::encode_stored(metadata), get_deadline())));
  }

  Status find_part(std::uint64_t upload, std::uint64_t attempt) {
    return run_task(get_objects().head_object(make_context(), make_part_key(upload, attempt))).status();
  }

  s3::ObjectName name_{"bucket", "key"};
};

TEST_F(PartImportTest, RestoresOnlyThePartsThatTheManifestNames) {
  expect_ok(write_object(tenant_, s3::make_object_key(name_)));
  run_for(10ms);
  const std::vector<SimDisk> volumes = roll_back_cluster([&] { write_uploads(); });
  wait_until_purged();
  expect_ok(mistakes_->import_volumes(volumes));
  EXPECT_TRUE(absl::IsNotFound(find_part(1, 2)));
  EXPECT_TRUE(absl::IsNotFound(find_part(2, 1)));
  expect_ok(find_part(2, 2));
  expect_whole();
}

TEST_F(PartImportTest, RevivesNoCollectedAttemptInAHealthyCluster) {
  write_uploads();
  run_for(1s);
  const SimDisk volume = cluster_->get_node_disk(0);
  expect_ok(run_task(get_objects().delete_object(make_context(), make_part_key(2, 1))));
  expect_ok(mistakes_->import_volume(volume).value().first_error);
  wait_until_purged();
  EXPECT_EQ(mistakes_->import_volume(volume).value().record_count, 0);
}

// The parameters are whether the first imports lack `--tenant-id`, as they do until their error has asked for it, and
// the number of disks that are declared empty.
class AmbiguousTenantRestoreTest : public LateImportTest,
                                   public testing::WithParamInterface<std::tuple<bool, NodeId>> {};
INSTANTIATE_TEST_SUITE_P(, AmbiguousTenantRestoreTest, testing::Combine(testing::Bool(), testing::Values(7, 8, 9)));

TEST_P(AmbiguousTenantRestoreTest, ARepetitionWithTheTenantIdRestoresItsOldKeys) {
  const auto [omits_tenant_id, empty_count] = GetParam();
  expect_ok(write_object(tenant_));
  wait_until_purged();
  const std::vector<SimDisk> volumes = roll_back_cluster([&] { expect_ok(rotate_keys().status()); }, 300ms);
  expect_ok(head_object(tenant_));
  for (NodeId node = 0; node < empty_count; ++node) mistakes_->unmount_volume(node, /*is_declared_empty=*/true);
  run_for(10s);
  for (NodeId node = 0; omits_tenant_id && node < empty_count; ++node) {
    const ImportResult result = mistakes_->import_volume(volumes[node], {.is_latest = true}).value();
    ASSERT_FALSE(result.is_foreign);
    if (node == 0) ASSERT_THAT(result.ambiguous_tenant_ids, testing::ElementsAre(tenant_));
  }
  run_for(5s);
  expect_ok(mistakes_->import_volumes(volumes, {.is_latest = true, .tenant_ids = {tenant_}}));
  expect_ok(cluster_->wait_until_serving());
  expect_ok(head_object(tenant_));
}

TEST_F(LateImportTest, RestoresTheGroupsWithoutASkippedTenant) {
  expect_ok(write_object(tenant_));
  const std::vector<SimDisk> volumes = roll_back_cluster([&] { expect_ok(rotate_keys().status()); }, 300ms);
  for (NodeId node = 0; node < kGroupSize; ++node) mistakes_->unmount_volume(node, /*is_declared_empty=*/true);
  run_for(10s);
  expect_ok(mistakes_->import_volumes(volumes, {.is_latest = true, .skipped_tenant_ids = {tenant_}}));
  expect_ok(cluster_->wait_until_serving());
  EXPECT_TRUE(absl::IsNotFound(head_object(tenant_)));
}

TEST_F(ImportHistoryTest, RestoresAnObjectFromAVolumeOfBeforeARecovery) {
  const std::vector<SimDisk> volumes = lose_written_object();
  restore_stopped_cluster({});
  expect_recovery();
  expect_object_after_import(volumes);
}

// The parameter is whether etcd is lost and recovered before the import.
class ReplacedVolumeImportTest : public ImportHistoryTest, public testing::WithParamInterface<bool> {};

TEST_P(ReplacedVolumeImportTest, RestoresGroupsWithSevenEmptyMembers) {
  for (NodeId node = 0; node < 7; ++node) mistakes_->unmount_volume(node, /*is_declared_empty=*/true);
  run_for(10s);
  if (GetParam()) {
    restore_stopped_cluster({});
    run_for(5s);
    expect_ok(mistakes_->recover_state().status());
    run_for(10s);
  }
  expect_ok(mistakes_->import_unmounted_volumes());
  ASSERT_TRUE(cluster_->wait_until_serving().ok()) << "the import has restored no group";
  read_all_keys();
}

INSTANTIATE_TEST_SUITE_P(, ReplacedVolumeImportTest, testing::Bool());

}  // namespace
}  // namespace tierq
