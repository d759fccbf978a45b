// `tierq node import` undoes no write that the cluster has acknowledged since the volume was in use.

#include <gtest/gtest-spi.h>

#include "server/node/startup/rollback_fixture.h"
#include "server/node/startup/volume_fixture.h"
#include "server/s3/bucket/configuration.h"
#include "server/s3/schema.h"

namespace tierq {
namespace {

class ImportOrderTest : public RollbackTest {
 protected:
  void SetUp() override {
    config_.node_count = kGroupSize;
    config_.controller.groups_per_disk = 1;
    start_cluster();
    mistakes_.emplace(*cluster_);
  }

  // Rolls all volumes back to their state before `make_changes`. Returns the replaced volume of node 0.
  SimDisk roll_back_volumes(const std::function<void()>& make_changes) {
    run_for(1s);
    for (NodeId node = 0; node < kGroupSize; ++node) cluster_->save_disk_snapshot(node);
    make_changes();
    run_for(1s);
    kill_data_path();
    SimDisk volume = cluster_->get_node_disk(0);
    expect_ok(cluster_->restart_process(cluster_->get_gateway_process(0)));
    for (NodeId node = 0; node < kGroupSize; ++node) restart_node(node, RestartDisk::kStale);
    expect_ok(cluster_->wait_until_serving());
    expect_whole();
    return volume;
  }

  Record read_record(const Bytes& key) { return run_task(get_objects().read_record(make_context(), key)).value(); }

  // The value is the metadata, so one volume restores it.
  void write_value(const Bytes& key, Bytes value, bool is_conditional = false, const Bytes& content = "x") {
    RequestContext context = make_context();
    if (is_conditional) context.expected_version = read_record(key).version;
    const auto writer = run_task(get_objects().create_object(context, key, Layout::for_size(content.size()))).value();
    expect_ok(run_task(writer->write_stripe(0, content, get_deadline())));
    expect_ok(run_task(writer->commit(std::move(value), get_deadline())));
  }

  // Nodes 1 and 2 miss an overwrite of "key", and the others lose their volumes. Returns the last one of node 3.
  SimDisk lose_holders_of_new_value() {
    for (const NodeId node : {1, 2}) kill_node(node);
    write_value("key", "new");
    expect_ok(cluster_->restart_process(cluster_->get_gateway_process(0)));  // It would commit its write again.
    for (NodeId node = 0; node < cluster_->get_node_count(); ++node) kill_node(node);
    SimDisk last_volume = cluster_->get_node_disk(3);
    for (NodeId node = 0; node < cluster_->get_node_count(); ++node)
      restart_node(node, node == 1 || node == 2 ? RestartDisk::kSame : RestartDisk::kEmpty);
    run_for(10s);
    return last_volume;
  }

  Task<> delete_after_delay(Bytes key, Version version, Duration delay, std::optional<Status>& outcome) {
    co_await sleep_for(cluster_->get_gateway_process(0), delay);
    RequestContext context = make_context();
    context.expected_version = version;
    outcome = co_await get_objects().delete_object(context, std::move(key));
  }
};

// The parameter is whether the lost writes were conditional too.
class ConcurrentImportTest : public ImportOrderTest, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(, ConcurrentImportTest, testing::Bool());

TEST_P(ConcurrentImportTest, UndoesNoConditionalWrite) {
  constexpr std::size_t kCount = 300;
  const auto make_key = [](std::size_t index) { return "contended-" + std::to_string(index); };
  for (std::size_t index = 0; index < kCount; ++index) write_value(make_key(index), "old");
  const SimDisk volume = roll_back_volumes([&] {
    for (std::size_t index = 0; index < 2 * kCount; ++index) write_value(make_key(index % kCount), "lost", GetParam());
  });
  std::vector<Version> versions(kCount);
  for (std::size_t index = 0; index < kCount; ++index) versions[index] = read_record(make_key(index)).version;
  std::vector<std::optional<Status>> outcomes(kCount);
  for (std::size_t index = 0; index < kCount; ++index) {
    cluster_->get_gateway_process(0).spawn(
        delete_after_delay(make_key(index), versions[index], static_cast<int>(index) * 300us, outcomes[index]));
  }
  expect_ok(mistakes_->import_volumes({volume}));
  run_for(15s);
  std::size_t deleted_count = 0;
  for (std::size_t index = 0; index < kCount; ++index) {
    const Status status = outcomes[index].value_or(absl::UnknownError("the delete has not ended"));
    const Record record = read_record(make_key(index));
    if (status.ok()) {
      ++deleted_count;
      EXPECT_FALSE(record.exists) << "the import has undone the delete of key " << index;
    } else {
      EXPECT_TRUE(absl::IsAlreadyExists(status)) << status;
      EXPECT_EQ(record.metadata, "lost");
    }
  }
  EXPECT_GT(deleted_count, 0);
  EXPECT_LT(deleted_count, kCount);
}

TEST_F(ImportOrderTest, PassesTheFenceOfAConditionalWriteThatWasNeverProposed) {
  write_value("key", "old");
  const SimDisk volume = roll_back_volumes([&] { write_value("key", "lost"); });
  const ClusterMap map = fetch_map();
  const Bytes key = make_tenant_key(tenant_, "key");
  const ReadRecord request{.key = key,
                           .group_epoch = map.get_group_epoch(KeyLocation(key, map.groups.size()).get_group()),
                           .fence = Version{.epoch = map.epoch, .counter = 1000}};
  for (NodeId node = 0; node < kGroupSize; ++node) expect_ok(call_node(node, request).status());
  expect_ok(mistakes_->import_volume(volume).value().first_error);
  EXPECT_EQ(read_record("key").metadata, "lost");
}

TEST_F(ImportOrderTest, KeepsABucketWithItsLaterConfigurationsAndDeletesItsEarlierOnes) {
  const Bytes bucket_key = s3::make_bucket_key("bucket");
  const Bytes acl_key = s3::make_configuration_key({s3::ConfigurationKind::kAcl, "bucket", 1s});
  const Bytes lifecycle_key = s3::make_configuration_key({s3::ConfigurationKind::kLifecycle, "bucket", 1s});
  const Bytes bucket = s3::encode_stored(s3::BucketMetadata{.creation_time = 1s});
  write_value(bucket_key, bucket);
  write_value(lifecycle_key, "rules");
  const SimDisk volume =
      roll_back_volumes([&] { write_value(bucket_key, s3::encode_stored(s3::BucketMetadata{.creation_time = 2s})); });
  write_value(acl_key, "private");
  write_value(lifecycle_key, "rules and cursor", /*is_conditional=*/true);
  expect_ok(mistakes_->import_volumes({volume}));
  EXPECT_EQ(read_record(bucket_key).metadata, bucket);
  EXPECT_EQ(read_record(acl_key).metadata, "private");
  EXPECT_FALSE(read_record(lifecycle_key).exists);
}

TEST_F(ImportOrderTest, DeletesLifecycleRulesThatOnlyAPassHasWrittenSince) {
  const Bytes key = s3::make_configuration_key({s3::ConfigurationKind::kLifecycle, "bucket", 1s});
  write_value(key, "rules");
  const SimDisk volume =
      roll_back_volumes([&] { expect_ok(run_task(get_objects().delete_object(make_context(), key))); });
  write_value(key, "rules and cursor", /*is_conditional=*/true);
  expect_ok(mistakes_->import_volumes({volume}));
  EXPECT_FALSE(read_record(key).exists);
}

// The parameter is whether the slots of the imported volume went to another node, instead of a new volume of its own.
class SupersededVolumeTest : public ImportOrderTest, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(, SupersededVolumeTest, testing::Bool());

TEST_P(SupersededVolumeTest, DoesNotCountAsASurvivor) {
  write_value("key", "old");
  run_for(1s);
  const SimDisk volume = cluster_->get_node_disk(0);
  if (GetParam()) {
    expect_ok(cluster_->add_node().status());
    run_for(5s);
    expect_ok(run_task(cluster_->get_admin().change_node(0, NodeAction::kDrain)));
  } else {
    restart_node(0, RestartDisk::kEmpty);
  }
  run_for(5s);
  expect_whole();
  const SimDisk last_volume = lose_holders_of_new_value();

  const ImportResult result = mistakes_->import_volume(volume, {.is_latest = true}).value();
  EXPECT_EQ(result.restored_group_count, 0);
  EXPECT_EQ(result.superseded_group_count, fetch_map().groups.size());
  run_for(10s);
  const Result<Record> record = run_task(get_objects().read_record(make_context(), "key"));
  ASSERT_FALSE(record.ok()) << "the group serves the value " << record->metadata;

  EXPECT_GT(mistakes_->import_volume(last_volume, {.is_latest = true}).value().restored_group_count, 0);
  run_for(10s);
  EXPECT_EQ(read_record("key").metadata, "new");
}

// The second volume of node 0 votes for a write, and no controller learns that its slots are complete.
TEST_F(ImportOrderTest, AVolumeWhoseSuccessorHasVotedDoesNotCountAsASurvivor) {
  write_value("key", "old");
  run_for(1s);
  const SimDisk volume = cluster_->get_node_disk(0);
  const Epoch epoch = fetch_map().epoch;
  restart_node(0, RestartDisk::kEmpty);
  while (std::ranges::max(fetch_map().groups[0].join_epochs) <= epoch) run_for(1ms);
  for (std::size_t index = 0; index < cluster_->get_controller_count(); ++index)
    cluster_->kill_process(cluster_->get_controller_process(index));
  run_for(1s);
  lose_holders_of_new_value();
  for (std::size_t index = 0; index < cluster_->get_controller_count(); ++index)
    expect_ok(cluster_->restart_process(cluster_->get_controller_process(index)));
  run_for(20s);
  EXPECT_EQ(mistakes_->import_volume(volume, {.is_latest = true}).value().restored_group_count, 0);
  run_for(10s);
  const Result<Record> record = run_task(get_objects().read_record(make_context(), "key"));
  EXPECT_FALSE(record.ok()) << "the group serves the value " << record->metadata;
}

// Version 0.6.0 confirms no record. The parameter is whether its write is so old that `tombstone_epoch` has passed it.
// Otherwise the volume has no earlier record that is confirmed.
class EarlierReleaseImportTest : public ImportOrderTest, public testing::WithParamInterface<bool> {
 protected:
  EarlierReleaseImportTest() {
    if (!GetParam()) config_.controller.initial_format_version = kPreviousFormatVersion;
    if (GetParam()) shorten_collection();
  }
};
INSTANTIATE_TEST_SUITE_P(, EarlierReleaseImportTest, testing::Bool());

TEST_P(EarlierReleaseImportTest, RestoresAnUnconfirmedOverwriteFromAFinalizedVolume) {
  write_value("key", "old");
  SimDisk volume = roll_back_volumes([&] {
    write_value("key", "new");
    if (!GetParam()) expect_ok(run_task(cluster_->get_admin().finalize_upgrade()));
    run_for(GetParam() ? 30s : 2s);
  });
  clear_confirmations(cluster_->get_simulator(), volume, GetParam() ? "key" : "");
  ASSERT_EQ(read_record("key").metadata, "old");
  expect_ok(mistakes_->import_volumes({volume}, {.is_latest = true}));
  EXPECT_EQ(read_record("key").metadata, "new");
}

TEST_F(ImportOrderTest, RepeatsOnlyTheAbortOfAnUploadThatNobodyIsCompleting) {
  const auto make_key = [](const char* name) { return s3::make_upload_key({"bucket", name}, {1, 1}); };
  const auto close_upload = [&](const char* name, std::string_view tombstone_metadata) {
    RequestContext context = make_context();
    context.expected_version = read_record(make_key(name)).version;
    context.tombstone_metadata = tombstone_metadata;
    expect_ok(run_task(get_objects().delete_object(context, make_key(name))));
  };
  for (const char* name : {"aborted", "completed", "resumed"}) write_value(make_key(name), "", false, /*content=*/"");
  write_value(make_key("completing"), "", false, "a completion");
  const SimDisk volume = roll_back_volumes([&] {
    for (const char* name : {"aborted", "resumed", "completing"}) close_upload(name, "aborted");
    close_upload("completed", "an MD5");
  });
  write_value(make_key("resumed"), "", /*is_conditional=*/true, /*content=*/"");
  expect_ok(mistakes_->import_volumes({volume}));
  EXPECT_FALSE(read_record(make_key("aborted")).exists);
  for (const char* name : {"completed", "resumed", "completing"})
    EXPECT_TRUE(read_record(make_key(name)).exists) << name;
}

// The controllers had a write count of the volume that shows the snapshot's age.
TEST_F(ImportOrderTest, ASnapshotThatIsDeclaredLatestServesNoOldValue) {
  write_value("key", "old");
  run_for(1s);
  const SimDisk snapshot = cluster_->get_node_disk(0);
  write_value("other", "");
  run_for(5s);
  const SimDisk last_volume = lose_holders_of_new_value();
  const ImportResult result = mistakes_->import_volume(snapshot, {.is_latest = true}).value();
  EXPECT_GT(result.superseded_group_count, 0);
  run_for(10s);
  EXPECT_NE(run_task(get_objects().read_record(make_context(), "key")).value_or(Record()).metadata, "old");
  expect_ok(mistakes_->import_volume(last_volume, {.is_latest = true}).status());
  run_for(10s);
  EXPECT_EQ(read_record("key").metadata, "new");
}

using KnownIssueImport = ImportOrderTest;

TEST_F(KnownIssueImport, RepeatsTheDeletionOfAnEmptyBucket) {
  const Bytes key = s3::make_bucket_key("empty");
  write_value(key, "");
  const SimDisk volume =
      roll_back_volumes([&] { expect_ok(run_task(get_objects().delete_object(make_context(), key))); });
  expect_ok(mistakes_->import_volumes({volume}));
  const bool exists = read_record(key).exists;
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(exists), "exists");
}

// The group is lost throughout, so the volume in between has never voted.
TEST_F(KnownIssueImport, RestoresASlotThatWasEmptiedTwice) {
  const SimDisk last_volume = lose_holders_of_new_value();
  restart_node(3, RestartDisk::kEmpty);
  run_for(10s);
  const ImportResult result = mistakes_->import_volume(last_volume, {.is_latest = true}).value();
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(result.restored_group_count, 0), "restored_group_count");
}

// The overwrite follows the snapshot within a heartbeat, so no other process knows a later write count.
TEST_F(KnownIssueImport, ASnapshotOfTheLastMomentThatIsDeclaredLatestServesNoOldValue) {
  write_value("key", "old");
  run_for(5s);
  const SimDisk snapshot = cluster_->get_node_disk(0);
  lose_holders_of_new_value();
  expect_ok(mistakes_->import_volume(snapshot, {.is_latest = true}).status());
  run_for(10s);
  const Bytes value = run_task(get_objects().read_record(make_context(), "key")).value_or(Record()).metadata;
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(value, "old"), "old");
}

}  // namespace
}  // namespace tierq
