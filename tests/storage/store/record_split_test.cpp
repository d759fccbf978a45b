#include <gtest/gtest.h>

#include "runtime/sim/sim_storage.h"
#include "runtime/sim/simulator.h"
#include "runtime/storage_keys.h"
#include "storage/store/record_store.h"

namespace tierq {
namespace {

constexpr std::size_t kInitialGroupCount = 3;
constexpr Epoch kJoinEpoch = 7;

GroupLayout make_layout(std::uint8_t split_count) {
  return GroupLayout(
      {.groups = std::vector<Group>(kInitialGroupCount << split_count), .split = {.count = split_count}});
}

class RecordSplitTest : public testing::Test {
 protected:
  RecordSplitTest() { EXPECT_TRUE(records_.load_usage().ok()); }

  // Stages a record, a tombstone or an erasure.
  void change_random_key() {
    const Bytes key = make_tenant_key(1 + random_.draw_below(3), "n" + std::to_string(random_.draw_below(300)));
    const std::size_t group_count = kInitialGroupCount << records_.get_layout().get_split_count();
    const MembershipInterval interval{KeyLocation(key, group_count).get_group(), kJoinEpoch};
    RecordStore::Batch batch;
    if (random_.draw_bool(0.2)) {
      records_.stage_erasure(batch, interval, key, /*erase_from_index=*/true);
      expected_.erase(key);
    } else {
      expected_[key] = {.version = {1, ++counter_, random_.draw_bits()},
                        .exists = random_.draw_bool(0.8),
                        .layout = Layout::for_size(1 + random_.draw_below(1000))};
      records_.stage_record(batch, interval, key, expected_[key], /*is_new_key=*/false);
    }
    records_.write_batch(std::move(batch), [](const Status& /*status*/) {});
  }

  void expect_exact_groups(RecordStore& records) {
    const std::size_t group_count = kInitialGroupCount << records.get_layout().get_split_count();
    UsageCounters counters;
    for (const auto& [key, record] : expected_)
      counters.count_record({KeyLocation(key, group_count).get_group(), kJoinEpoch}, key, record, 1);
    for (MembershipInterval interval{0, kJoinEpoch}; interval.group < group_count; ++interval.group) {
      const MembershipIntervalSummary summary = counters.get_membership_interval_summary(interval);
      EXPECT_EQ(records.get_usage().get_membership_interval_summary(interval), summary);
      EXPECT_EQ(records.get_usage().get_membership_interval_bytes(interval).tenants,
                counters.get_membership_interval_bytes(interval).tenants);
      RecordDigests digests;
      for (std::optional<Bytes> begin = Bytes(); begin;) {
        const RecordPage page = records.scan_records(interval, *begin, 2).value();
        for (const auto& [key, record] : page.records) digests.add_record(key, record);
        begin = page.next_key;
      }
      EXPECT_EQ(digests, summary.digests);
    }
  }

  Simulator simulator_;
  SimDisk disk_;
  SimStorage storage_{simulator_.add_process("node"), disk_};
  RecordStore records_{storage_, make_layout(0)};
  Random random_{1};
  std::uint64_t counter_ = 0;
  std::map<Bytes, Record> expected_;
};

TEST_F(RecordSplitTest, CountersAreExactAfterSplitsThatWerePreparedDuringWrites) {
  for (std::uint8_t split_count = 1; split_count <= 5; ++split_count) {
    for (int index = 0; index < 300; ++index) change_random_key();
    // Odd splits come before the end of their preparation.
    for (int step = 0; !records_.prepare_split(5) && (split_count % 2 == 0 || step < 10); ++step) {
      simulator_.run_for(random_.draw_duration(0us, 200us));
      for (int index = 0; index < 4; ++index) change_random_key();
    }
    records_.apply_split(make_layout(split_count));
    for (int index = 0; index < 20; ++index) change_random_key();
    simulator_.run_for(1s);
    expect_exact_groups(records_);

    RecordStore restarted(storage_, make_layout(split_count));
    EXPECT_TRUE(UsageCounters().load_counters(storage_, split_count));
    EXPECT_TRUE(restarted.load_usage().ok());
    expect_exact_groups(restarted);
  }
}

TEST_F(RecordSplitTest, AStartAfterMissedSplitsCountsAgain) {
  for (int index = 0; index < 500; ++index) change_random_key();
  simulator_.run_for(1s);
  RecordStore restarted(storage_, make_layout(2));
  EXPECT_TRUE(restarted.load_usage().ok());
  simulator_.run_for(1s);
  expect_exact_groups(restarted);
}

TEST_F(RecordSplitTest, AGroupIgnoresTheKeysOfItsOtherHalf) {
  for (int index = 0; index < 100; ++index) change_random_key();
  records_.apply_split(make_layout(1));
  simulator_.run_for(1s);
  std::vector<Bytes> keys;
  for (const auto& [key, record] : expected_) {
    if (KeyLocation(key, 2 * kInitialGroupCount).get_group() == kInitialGroupCount) keys.push_back(key);
  }
  ASSERT_FALSE(keys.empty());
  EXPECT_TRUE(records_.get_records({0, kJoinEpoch}, keys)->records.empty());
  EXPECT_EQ(records_.compute_digest({0, kJoinEpoch}, keys), records_.compute_digest({0, kJoinEpoch}, {}));
  EXPECT_EQ(records_.get_records({kInitialGroupCount, kJoinEpoch}, keys)->records.size(), keys.size());
}

TEST_F(RecordSplitTest, BothHalvesInheritASyncMarkerButNotEachOthers) {
  const auto store_marker = [&](MembershipInterval interval) {
    RecordStore::Batch batch;
    records_.stage_sync_marker(batch, interval);
    records_.write_batch(std::move(batch), [](const Status& /*status*/) {});
    simulator_.run_for(1s);
  };
  store_marker({0, 5});
  records_.apply_split(make_layout(1));
  store_marker({0, 6});
  store_marker({1, 6});
  records_.apply_split(make_layout(2));
  for (GroupId group = 0; group < 4 * kInitialGroupCount; ++group) {
    std::optional<Epoch> expected;
    if (group % 3 == 0) expected = 5;
    if (group % 6 < 2) expected = 6;
    EXPECT_EQ(records_.find_sync_marker(group).value(), expected) << group;
  }
}

}  // namespace
}  // namespace tierq
