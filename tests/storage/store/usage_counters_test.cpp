#include <gtest/gtest.h>

#include "runtime/sim/sim_storage.h"
#include "runtime/sim/simulator.h"
#include "runtime/storage_keys.h"
#include "storage/store/collection_entry.h"
#include "storage/store/record_store.h"

namespace tierq {
namespace {

class UsageCountersTest : public testing::Test {
 protected:
  static constexpr MembershipInterval kInterval{3, 2};
  static constexpr TenantId kTenant = 7;

  // A proposal's metadata starts with the version of its record.
  static Record make_proposal(Epoch epoch) {
    const Version version{.epoch = epoch, .counter = 3, .write_id = 9};
    return {.version = version, .metadata = wire::encode(Record{.version = version})};
  }

  void store_record(RecordStore& records, std::string_view key, const Record& record) {
    RecordStore::Batch batch;
    records.stage_record(batch, kInterval, make_tenant_key(kTenant, key), record, /*is_new_key=*/false);
    records.write_batch(std::move(batch), [](const Status& status) { EXPECT_TRUE(status.ok()); });
    simulator_.run_for(1ms);
  }

  void expect_byte_count_after_start(std::int64_t expected) {
    RecordStore records(storage_);
    ASSERT_TRUE(records.load_usage().ok());
    simulator_.run_for(1ms);
    EXPECT_EQ(records.get_usage().get_membership_interval_usage(kInterval).byte_count, expected);
    EXPECT_EQ(records.get_usage().get_membership_interval_bytes(kInterval).byte_count, expected);
    EXPECT_EQ(records.get_usage().list_tenant_usage().at(0).usage.byte_count, expected);
  }

  Simulator simulator_{{}};
  SimDisk disk_;
  SimStorage storage_{simulator_.get_supervisor(), disk_};
};

TEST_F(UsageCountersTest, OnlyTheTombstonesOfObjectsAndUploadsHaveCreditsInAnyEpoch) {
  for (Epoch epoch = 0; epoch < 1024; ++epoch) {
    for (const char* key : {"caobucket/key", "caubucket/key", "caclifecycle/1/l", "bbucket", "nkey", "pupload/1"})
      ASSERT_EQ(get_quota_bytes(make_tenant_key(kTenant, key), make_proposal(epoch)), 0) << key << " " << epoch;
  }
  const Record credited{.version = {.epoch = 1}, .metadata = wire::encode(TombstoneCredit{.garbage_bytes = 5})};
  for (const char* key : {"obucket/key", "ubucket/key"})
    EXPECT_EQ(get_quota_bytes(make_tenant_key(kTenant, key), credited), -5);
}

TEST_F(UsageCountersTest, OverwriteWithTheSameSizeWritesOnlyTheSummary) {
  const Bytes key = make_tenant_key(kTenant, "obucket/key");
  Record previous{.version = {.epoch = 1}, .exists = true, .layout = Layout::for_size(1000)};
  UsageCounters counters;
  counters.count_record(kInterval, key, previous, 1);
  counters.discard_changes();
  for (const auto& [size, put_count] : {std::pair{1000, 1}, {2000, 3}, {2000, 1}}) {
    const Record record{.version = {1, previous.version.counter + 1}, .exists = true, .layout = Layout::for_size(size)};
    counters.replace_record(kInterval, key, std::exchange(previous, record), record);
    WriteBatch batch;
    counters.stage_changes(batch);
    EXPECT_EQ(batch.mutations.size(), put_count);
    UsageCounters expected;
    expected.count_record(kInterval, key, record, 1);
    EXPECT_EQ(counters.get_membership_interval_summary(kInterval), expected.get_membership_interval_summary(kInterval));
    EXPECT_EQ(counters.get_membership_interval_bytes(kInterval).byte_count, size);
  }
}

TEST_F(UsageCountersTest, AStartCorrectsOnceTheCountersInWhichAProposalWasACredit) {
  const Record object{.version = {.epoch = 254}, .exists = true, .layout = Layout::for_size(1000)};
  const Record proposal = make_proposal(254);
  RecordStore records(storage_);
  ASSERT_TRUE(records.load_usage().ok());
  store_record(records, "obucket/key", object);
  store_record(records, "caobucket/key", proposal);

  // Version 0.7.0 counted the proposal as this version counts it under an object's key.
  UsageCounters earlier_counters;
  earlier_counters.count_record(kInterval, make_tenant_key(kTenant, "obucket/key"), object, 1);
  earlier_counters.count_record(kInterval, make_tenant_key(kTenant, "obucket/other"), proposal, 1);
  ASSERT_LT(earlier_counters.get_membership_interval_usage(kInterval).byte_count, 0);
  WriteBatch batch;
  earlier_counters.stage_all(batch);
  batch.put(make_storage_key(KeySpace::kUsage), "4");
  ASSERT_TRUE(disk_.apply_batch(batch).ok());

  expect_byte_count_after_start(1000);
  expect_byte_count_after_start(1000);
}

}  // namespace
}  // namespace tierq
