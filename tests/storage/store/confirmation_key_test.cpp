#include <gtest/gtest.h>

#include "runtime/sim/sim_storage.h"
#include "runtime/sim/simulator.h"
#include "runtime/storage_keys.h"
#include "storage/store/record_store.h"

namespace tierq {
namespace {

class ConfirmationKeyTest : public testing::Test {
 protected:
  static constexpr MembershipInterval kInterval{3, 2};
  static constexpr std::uint64_t kKeyCount = 600;

  static Record make_record(std::uint64_t counter, bool is_confirmed) {
    return {.version = {.epoch = 2, .counter = counter}, .is_confirmed = is_confirmed};
  }

  void store_record(const Bytes& key, const Record& record) {
    RecordStore::Batch batch;
    records_.stage_record(batch, kInterval, key, record, /*is_new_key=*/false);
    records_.write_batch(std::move(batch), [](const Status& status) { EXPECT_TRUE(status.ok()); });
    simulator_.run_for(1ms);
  }

  bool is_confirmed_after_restart(const Bytes& key) {
    return RecordStore(storage_).get_record(kInterval, key).value().is_confirmed;
  }

  // The value that version 0.6.0 would read.
  Bytes get_stored_record(const Bytes& key) {
    return disk_.get_entries().at(make_storage_key(KeySpace::kRecord, kInterval.group, kInterval.join_epoch, key));
  }

  std::size_t count_confirmation_keys() {
    return std::ranges::count_if(disk_.get_entries(), [](const auto& entry) {
      return entry.first.starts_with(static_cast<char>(KeySpace::kConfirmation));
    });
  }

  Simulator simulator_{{}};
  SimDisk disk_;
  SimStorage storage_{simulator_.get_supervisor(), disk_};
  RecordStore records_{storage_};
};

TEST_F(ConfirmationKeyTest, LeavesTheRecordInThePreviousFormatAndCoversOnlyItsVersion) {
  store_record("key", make_record(1, /*is_confirmed=*/false));
  const Bytes unconfirmed_value = get_stored_record("key");
  store_record("key", make_record(1, /*is_confirmed=*/true));
  EXPECT_EQ(get_stored_record("key"), unconfirmed_value);
  EXPECT_TRUE(is_confirmed_after_restart("key"));
  store_record("key", make_record(2, /*is_confirmed=*/false));
  EXPECT_FALSE(is_confirmed_after_restart("key"));
}

TEST_F(ConfirmationKeyTest, MovesIntoItsRecordAfterTheFinalization) {
  for (std::uint64_t index = 0; index < kKeyCount; ++index) {
    store_record(std::to_string(index), make_record(1, /*is_confirmed=*/true));
    if (index % 2 == 1) store_record(std::to_string(index), make_record(2, /*is_confirmed=*/false));
  }
  ASSERT_EQ(count_confirmation_keys(), kKeyCount);
  records_.enable_format4();
  for (int step = 0; step < 5; ++step) {
    records_.flush_confirmations();
    simulator_.run_for(1ms);
  }
  EXPECT_EQ(count_confirmation_keys(), 0);
  for (std::uint64_t index = 0; index < kKeyCount; ++index)
    EXPECT_EQ(is_confirmed_after_restart(std::to_string(index)), index % 2 == 0) << index;
}

}  // namespace
}  // namespace tierq
