#include <absl/strings/escaping.h>

#include "control/client/recovery_messages.h"
#include "runtime/sim/sim_storage.h"
#include "server/node/cluster_fixture.h"
#include "server/node/startup/store_succession.h"

namespace tierq {
namespace {

// These tests pin the keys of format version 3 that a node writes itself. A change that fails them needs a new version
// and a migration.
class NodeFormatTest : public ClusterFixture {
 protected:
  NodeFormatTest() { start_cluster(); }

  // In hexadecimal.
  static std::string read_value(SimDisk& disk, const Bytes& key) {
    const SimDisk::Entries entries = disk.get_entries();
    const auto entry = entries.find(key);
    return entry == entries.end() ? "absent" : absl::BytesToHexString(entry->second);
  }

  static std::string format_little_endian(std::uint64_t value, std::size_t byte_count) {
    Bytes bytes;
    for (std::size_t index = 0; index < byte_count; ++index) bytes.push_back(static_cast<char>(value >> (8 * index)));
    return absl::BytesToHexString(bytes);
  }
};

TEST_F(NodeFormatTest, StoresTheIdsOfItsLastTwoProcesses) {
  std::string ids;
  for (int count = 0; count < 2; ++count) {
    restart_node(0);
    run_for(1s);
    ids.insert(0, format_little_endian(fetch_map().nodes[0].process_id, 8));
  }
  EXPECT_EQ(read_value(cluster_->get_node_disk(0), "Nprocesses"), "02000000" + ids);
}

TEST_F(NodeFormatTest, StoresTheVotedEpochsOfEachGroup) {
  const ClusterMap map = fetch_map();
  EXPECT_EQ(
      read_value(cluster_->get_node_disk(map.groups[1].disks[0].node), "Nvoted" + absl::HexStringToBytes("00000001")),
      format_little_endian(map.min_write_epoch, 4) + format_little_endian(map.creation_epoch, 4));
}

TEST_F(NodeFormatTest, StoresInventoryMarksWithTheirSlot) {
  run_for(1s);
  const Group group = fetch_map().groups[1];
  EXPECT_EQ(read_value(cluster_->get_node_disk(group.disks[2].node), absl::HexStringToBytes("4900000001")),
            format_little_endian(group.join_epochs[2], 4) + "03000000");
}

TEST_F(NodeFormatTest, StoresTheCursorOfTheTenantTable) {
  run_for(5s);
  const FeedUpdate update = call_node(0, control::ReadReplica{.kind = control::FeedKind::kTenants}).value();
  const std::string value = read_value(cluster_->get_node_disk(0), "M\x01");
  ASSERT_EQ(value.size(), 80);
  EXPECT_EQ(value.substr(0, 64), format_little_endian(update.cluster_id, 8) +
                                     format_little_endian(update.latest_version, 8) + std::string(32, '0'));
  EXPECT_NE(value.substr(64), std::string(16, '0')) << "the term id";
}

}  // namespace
}  // namespace tierq
