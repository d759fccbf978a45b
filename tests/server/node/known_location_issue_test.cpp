#include <gtest/gtest-spi.h>

#include "server/node/cluster_fixture.h"

namespace tierq {
namespace {

using KnownIssueLocations = ClusterFixture;

// A member that joins copies the record of any one source, so each of them must know where the shards are.
TEST_F(KnownIssueLocations, MergeSpreadsALocationThatAMemberMissed) {
  config_.node.sweep_interval = 5s;
  start_cluster();
  const Bytes name = campaign::RegisterClient::get_key_name(0);
  const Bytes key = make_tenant_key(tenant_, name);
  const ClusterMap map = fetch_map();
  const KeyLocation location(key, map.groups.size());
  const Epoch group_epoch = map.get_group_epoch(location.get_group());
  const ShardLocation added_location{0, location.get_member(map, 1)};
  Record record = run_task(get_objects().head_object(make_context(), name)).value();
  ASSERT_TRUE(record.add_locations({added_location}));
  for (std::size_t index = 0; index < kCommitQuorum; ++index)
    expect_ok(call_node(location.get_member(map, index).node, CommitRecord{key, group_epoch, record}).status());
  run_for(3 * config_.node.sweep_interval);

  const Record missed = call_node(location.get_member(map, kCommitQuorum).node, ReadRecord{key, group_epoch})->record;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(std::ranges::count(missed.locations, added_location), 1), "added_location");
}

}  // namespace
}  // namespace tierq
