#include "runtime/sim/sim_storage.h"

#include <gmock/gmock.h>

#include <set>

#include "runtime/sim/simulator.h"

namespace tierq {
namespace {

using testing::ElementsAre;
using Code = absl::StatusCode;

class SimStorageTest : public testing::Test {
 protected:
  void put_value(Bytes key, Bytes value) {
    WriteBatch batch;
    batch.put(std::move(key), std::move(value));
    storage->write(std::move(batch), [this](const Status& status) { codes.push_back(status.code()); });
  }

  Bytes scan_keys(std::string_view begin = "", std::string_view end = "z") {
    Bytes keys;
    const auto append_key = [&](std::string_view key, std::string_view /*value*/) { return !keys.append(key).empty(); };
    EXPECT_TRUE(storage->scan(begin, end, append_key).ok());
    return keys;
  }

  Simulator simulator;
  SimProcess& process = simulator.add_process("node");
  SimDisk disk{{.minimum_sync_latency = 1ms, .maximum_sync_latency = 1ms, .capacity_bytes = 100}};
  std::optional<SimStorage> storage{std::in_place, process, disk};
  std::vector<Code> codes;
};

TEST_F(SimStorageTest, AbortsIfOnePassScansMoreThanItsBudget) {
  for (const char* key : {"a", "b", "c"}) put_value(key, "value");
  simulator.run_for(2ms);
  storage->set_scan_budget(process, 3);
  const auto run_scans = [&](int scan_count) {
    Timer timer(process.get_timers(), [&] {
      for (int count = 0; count < scan_count; ++count) EXPECT_EQ(scan_keys(), "abc");
    });
    timer.start_at(process.now() + 1ms);
    simulator.run_for(2ms);
  };
  run_scans(1);
  run_scans(1);
  EXPECT_DEATH(run_scans(2), "exceeded their budget");
}

TEST_F(SimStorageTest, WritesBecomeVisibleWithTheirGroupCommit) {
  for (const char* key : {"a", "b", "c"}) put_value(key, "value");
  EXPECT_EQ(*storage->get("a"), std::nullopt);
  simulator.run_for(1ms);
  EXPECT_EQ(*storage->get("a"), "value");
  EXPECT_EQ(scan_keys(), "a");
  simulator.run_for(1ms);
  EXPECT_EQ(scan_keys("b", "c"), "b");
  EXPECT_THAT(codes, ElementsAre(Code::kOk, Code::kOk, Code::kOk));
}

TEST_F(SimStorageTest, AppliesMutationsInOrderAndAccountsForTheirSize) {
  WriteBatch batch;
  for (const char* key : {"a", "b", "c", "d", "e"}) batch.put(key, "12345");
  batch.erase_range("b", "d");
  batch.erase_range("z", "a");
  batch.erase("e");
  batch.put("a", "1");
  ASSERT_TRUE(disk.apply_batch(batch).ok());
  EXPECT_EQ(scan_keys(), "ad");
  EXPECT_EQ(storage->get_free_bytes(), 92U);
}

TEST_F(SimStorageTest, CrashKeepsAnyPrefixOfTheUnsyncedWrites) {
  std::set<Bytes> outcomes;
  for (int iteration = 0; iteration < 100; ++iteration) {
    disk.wipe_contents();
    for (const char* key : {"a", "b", "c"}) put_value(key, "value");
    storage.emplace(process, disk);
    simulator.run_for(1s);
    outcomes.insert(scan_keys());
  }
  EXPECT_THAT(outcomes, ElementsAre("", "a", "ab", "abc"));
  EXPECT_TRUE(codes.empty());
}

TEST_F(SimStorageTest, FailurePersistsUntilTheStorageIsReopened) {
  disk.set_write_failure(true);
  put_value("a", "value");
  simulator.run_for(1s);
  disk.set_write_failure(false);
  put_value("b", "value");
  simulator.run_for(1s);
  storage.emplace(process, disk);
  put_value("c", "value");
  simulator.run_for(1s);
  EXPECT_THAT(codes, ElementsAre(Code::kDataLoss, Code::kDataLoss, Code::kOk));
  EXPECT_EQ(scan_keys(), "c");
}

TEST_F(SimStorageTest, FullDiskRefusesAWriteAndKeepsServingReads) {
  put_value("a", Bytes(60, 'x'));
  put_value("b", Bytes(60, 'x'));
  simulator.run_for(1s);
  EXPECT_THAT(codes, ElementsAre(Code::kOk, Code::kOutOfRange));
  EXPECT_EQ(scan_keys(), "a");
}

TEST_F(SimStorageTest, AssigningASnapshotRollsBack) {
  put_value("a", "old");
  simulator.run_for(1s);
  const SimDisk snapshot = disk;
  put_value("a", "new");
  simulator.run_for(1s);
  disk = snapshot;
  EXPECT_EQ(*storage->get("a"), "old");
}

}  // namespace
}  // namespace tierq
