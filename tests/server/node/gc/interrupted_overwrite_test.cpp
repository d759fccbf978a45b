#include <gtest/gtest-spi.h>

#include <cstddef>
#include <cstdint>
#include <memory>

#include "server/node/startup/rollback_fixture.h"

namespace tierq {
namespace {

// A power loss of the whole cluster interrupts an overwrite of key 0 between its stripes, and etcd is lost.
class InterruptedOverwriteTest : public RollbackTest {
 protected:
  void interrupt_overwrite_and_erase_etcd() {
    expect_clean(60s);
    std::unique_ptr<ObjectWriter> writer =
        run_task(get_objects().create_object(make_context(), campaign::RegisterClient::get_key_name(0),
                                             {300, 3 * kStripeSize}))
            .value();
    for (std::uint32_t stripe = 0; stripe < 2; ++stripe)
      expect_ok(run_task(writer->write_stripe(stripe, Bytes(100, 'x'), get_deadline())));
    run_for(200ms);
    ASSERT_EQ(count_garbage_records(), kGroupSize);
    // The writer cannot report that it has discarded the write.
    restrict_gateway_to({});
    writer.reset();
    kill_data_path();
    cluster_->heal_partitions();
    restore_stopped_cluster({});
  }

  std::size_t count_garbage_records() { return campaign::audit_storage(*cluster_).value().garbage_record_count; }
};

TEST_F(InterruptedOverwriteTest, IsCollectedAfterARecoveryOfCurrentVolumes) {
  interrupt_overwrite_and_erase_etcd();
  expect_recovery();
  expect_clean(2min);
}

TEST_F(InterruptedOverwriteTest, IsCollectedAfterARestoreOnceItsKeyIsDeleted) {
  interrupt_overwrite_and_erase_etcd();
  expect_recovery({}, /*allow_missing_nodes=*/false, {.are_volumes_restored = true});
  expect_ok(client_->delete_key(0));
  expect_clean(2min);
}

using KnownIssueInterruptedOverwrite = InterruptedOverwriteTest;

TEST_F(KnownIssueInterruptedOverwrite, IsCollectedAfterARestoreWhileItsKeyExists) {
  interrupt_overwrite_and_erase_etcd();
  expect_recovery({}, /*allow_missing_nodes=*/false, {.are_volumes_restored = true});
  run_for(2min);
  const std::size_t garbage_count = count_garbage_records();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(garbage_count, 0), "garbage_count");
}

}  // namespace
}  // namespace tierq
