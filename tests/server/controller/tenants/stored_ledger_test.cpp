#include "server/controller/tenants/stored_ledger.h"

#include <gtest/gtest.h>

#include "base/checksum.h"
#include "base/codec.h"
#include "control/consensus/memory_consensus.h"
#include "runtime/sim/simulator.h"

namespace tierq {
namespace {

constexpr TenantId kLargeTenantCount = 200'000;

StoredLedger make_ledger(std::uint64_t sequence, TenantId tenant_count) {
  StoredLedger stored{.cluster_id = 1};
  for (TenantId tenant = 1; tenant <= tenant_count; ++tenant)
    stored.ledger.totals.push_back({tenant, static_cast<std::int64_t>(sequence + tenant)});
  stored.version = {sequence, compute_crc32c(wire::encode(stored.ledger))};
  return stored;
}

class StoredLedgerTest : public testing::Test {
 protected:
  Task<Result<Revision>> start_save(Revision revision, const StoredLedger& stored) {
    return save_ledger(*store_, "usage", revision, stored, process_.now() + 1s);
  }

  LoadedLedger run_load() { return simulator_.run_task(load_ledger(*store_, "usage", process_.now() + 1s)).value(); }

  static Task<> discard_result(Task<Result<Revision>> save) { (co_await save).IgnoreError(); }

  Simulator simulator_;
  SimProcess& process_ = simulator_.add_process("controller");
  MemoryConsensus consensus_;
  std::unique_ptr<ConsensusStore> store_ = consensus_.connect(process_);
};

TEST_F(StoredLedgerTest, StoresALedgerThatExceedsATransactionAndDeletesItsChunksLater) {
  const StoredLedger large = make_ledger(1, kLargeTenantCount);
  ASSERT_GT(wire::encode(large).size(), 2 * kMaxTransactionSize);
  const Revision revision = simulator_.run_task(start_save(0, large)).value();
  EXPECT_TRUE(run_load().stored.value().ledger == large.ledger);
  EXPECT_TRUE(absl::IsAborted(simulator_.run_task(start_save(0, make_ledger(2, 1))).status()));
  ASSERT_TRUE(simulator_.run_task(start_save(revision, make_ledger(2, 1))).ok());
  EXPECT_EQ(run_load().stored.value().version.sequence, 2);
  EXPECT_EQ(consensus_.get_entries().size(), 1);
}

TEST_F(StoredLedgerTest, AnInterruptedSaveKeepsTheEarlierLedger) {
  const StoredLedger earlier = make_ledger(2, kLargeTenantCount);
  const Revision revision = simulator_.run_task(start_save(0, earlier)).value();
  const std::size_t key_count = consensus_.get_entries().size();
  TaskScope save;
  save.spawn(discard_result(start_save(revision, make_ledger(10, kLargeTenantCount))));
  ASSERT_TRUE(simulator_.run_until([&] { return consensus_.get_entries().size() == 2 * key_count - 2; }, 1s));
  save.cancel_all();
  EXPECT_TRUE(run_load().stored.value().ledger == earlier.ledger);
}

}  // namespace
}  // namespace tierq
