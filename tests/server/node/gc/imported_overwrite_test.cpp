#include <gtest/gtest-spi.h>

#include <cstddef>
#include <cstdint>

#include "server/node/startup/rollback_fixture.h"
#include "storage/store/key_location.h"
#include "storage/store/tail_stripe.h"

namespace tierq {
namespace {

// All members of a group get empty volumes after the overwrite of an object of two stripes. The old ones are imported.
class ImportedOverwriteTest : public RollbackTest {
 protected:
  void SetUp() override {
    config_.node_count = 14;
    start_and_save_state();
  }

  // Returns whether the member that checks the new anchor is outside of the head's group.
  bool write_large_object(const ClusterMap& map, const Group& head_group) {
    const auto writer = run_task(get_objects().create_object(make_context(), "object", {200, 2 * kStripeSize})).value();
    for (std::uint32_t stripe = 0; stripe < 2; ++stripe)
      expect_ok(run_task(writer->write_stripe(stripe, Bytes(100, 'x'), get_deadline())));
    expect_ok(run_task(writer->commit({}, get_deadline())));
    const Version version = run_task(get_objects().read_record(make_context(), "object")).value().version;
    const Bytes anchor_key = make_tail_stripe_key(make_tenant_key(tenant_, "object"), version, 1);
    return !head_group.find_slot(KeyLocation(anchor_key, map.groups.size()).get_member(map, 0).node);
  }

  void overwrite_and_import(Duration delay) {
    const ClusterMap map = fetch_map();
    const Group& group = map.groups[KeyLocation(make_tenant_key(tenant_, "object"), map.groups.size()).get_group()];
    for (int attempt = 0; !write_large_object(map, group); ++attempt) ASSERT_LT(attempt, 50);
    expect_clean(2min);
    run_for(10s);
    expect_ok(write_object(tenant_));
    run_for(delay);
    for (const DiskId disk : group.disks) mistakes_->unmount_volume(disk.node, /*is_declared_empty=*/true);
    run_for(5s);
    expect_ok(mistakes_->import_unmounted_volumes());
    expect_whole();
    expect_ok(head_object(tenant_));
  }
};

TEST_F(ImportedOverwriteTest, LeavesNoGarbageIfItsCollectionHadEnded) {
  overwrite_and_import(20s);
  expect_clean(2min);
}

using KnownIssueImportedOverwrite = ImportedOverwriteTest;

TEST_F(KnownIssueImportedOverwrite, LeavesNoGarbageIfItsCollectionWasPending) {
  overwrite_and_import(500ms);
  run_for(2min);
  const std::size_t garbage_count = campaign::audit_storage(*cluster_).value().garbage_record_count;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(garbage_count, 0), "garbage_count");
}

}  // namespace
}  // namespace tierq
