#include "storage/store/change_journal.h"

#include <gtest/gtest.h>

#include <string>
#include <utility>

#include "runtime/sim/sim_storage.h"
#include "runtime/sim/simulator.h"

namespace tierq {
namespace {

class ChangeJournalTest : public testing::Test {
 protected:
  void write_batch(WriteBatch batch) {
    storage_.write(std::move(batch), [](const Status& status) { EXPECT_TRUE(status.ok()); });
    simulator_.run_for(1s);
  }

  // The keys are consecutive numbers.
  void add_entries(std::uint64_t count) {
    WriteBatch batch;
    for (; count > 0; --count) journal_.stage_entry(batch, {3, 2}, std::to_string(next_key_++));
    write_batch(std::move(batch));
  }

  void truncate_journal(bool is_retained) {
    WriteBatch batch;
    journal_.stage_truncation(batch, is_retained);
    write_batch(std::move(batch));
  }

  void expect_keys_after_start(std::uint64_t first_key) {
    journal_ = {};
    const std::vector<ChangeJournal::Entry> entries = journal_.load_entries(storage_);
    ASSERT_EQ(entries.size(), next_key_ - first_key);
    for (const ChangeJournal::Entry& entry : entries) {
      ASSERT_EQ(entry.stored_interval, (MembershipInterval{3, 2}));
      ASSERT_EQ(entry.key, std::to_string(first_key++));
    }
  }

  Simulator simulator_{{}};
  SimDisk disk_;
  SimStorage storage_{simulator_.get_supervisor(), disk_};
  ChangeJournal journal_;
  std::uint64_t next_key_ = 0;
};

TEST_F(ChangeJournalTest, AStartLoadsTheNewestEntriesAndContinuesAfterThem) {
  expect_keys_after_start(0);
  add_entries(10);
  expect_keys_after_start(0);
  add_entries(ChangeJournal::kMaxLoadedCount);
  expect_keys_after_start(10);
}

TEST_F(ChangeJournalTest, TheSecondTruncationLeavesOnlyTheNewestEntryUnlessTheyAreRetained) {
  add_entries(10);
  for (int index = 0; index < 2; ++index) truncate_journal(/*is_retained=*/true);
  expect_keys_after_start(0);
  truncate_journal(/*is_retained=*/false);
  expect_keys_after_start(0);
  for (int index = 0; index < 3; ++index) truncate_journal(/*is_retained=*/false);
  expect_keys_after_start(9);
}

}  // namespace
}  // namespace tierq
