#include "server/known_issues/known_issue_fixture.h"

namespace tierq {
namespace {

class KnownIssueSalvage : public KnownIssueTest {
 protected:
  KnownIssueSalvage() {
    config_.node_count = 9;
    config_.node.disk_count = 1;
    config_.controller.groups_per_disk = 4;
  }

  void shorten_failure_timeouts() {
    config_.controller.out_timeout = 5s;
    config_.controller.mass_failure_timeout = 5s;
  }
};

// The keys of the other cell are intact.
TEST_F(KnownIssueSalvage, ListingsResumeOnceSevenDisksOfAGroupAreDeclaredEmpty) {
  shorten_failure_timeouts();
  config_.node_count = 22;
  config_.controller.scatter_width = 8;
  start_with_small_objects();
  const Group group = fetch_map().groups[0];
  for (std::size_t slot = 0; slot < 7; ++slot) restart_node(group.disks[slot].node, RestartDisk::kEmpty);
  run_for(30s);
  EXPECT_NONFATAL_FAILURE(expect_ok(try_listing()), "too few members");
}

}  // namespace
}  // namespace tierq
