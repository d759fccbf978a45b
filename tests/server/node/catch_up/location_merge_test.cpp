#include "server/node/cluster_fixture.h"

namespace tierq {
namespace {

// The parameter tells whether all nodes restart, and so forget which keys have changed.
class LocationMergeTest : public ClusterFixture, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(RestartsNodes, LocationMergeTest, testing::Bool());

// A member that joins copies the record of any one source, so each of them must know where the shards are.
TEST_P(LocationMergeTest, SpreadsALocationThatAMemberMissed) {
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
  for (NodeId node = 0; GetParam() && node < cluster_->get_node_count(); ++node) restart_node(node);
  run_for(3 * config_.node.sweep_interval);

  const ReadRecord request{key, fetch_map().get_group_epoch(location.get_group())};
  for (std::size_t index = 0; index < kGroupSize; ++index) {
    const Record stored = call_node(location.get_member(map, index).node, request).value().record;
    EXPECT_EQ(std::ranges::count(stored.locations, added_location), 1) << index;
  }
}

}  // namespace
}  // namespace tierq
