#include "server/node/cluster_fixture.h"

namespace tierq {
namespace {

using StaleGatewayTest = ClusterFixture;

TEST_F(StaleGatewayTest, WritesSucceedLongAfterTheGatewayLostTheControllers) {
  config_.controller.write_timeout = 3s;
  start_cluster();
  for (std::size_t index = 0; index < cluster_->get_controller_count(); ++index) {
    cluster_->get_simulator().get_network().add_partition({&cluster_->get_gateway_process(0)},
                                                          {&cluster_->get_controller_process(index)});
  }
  for (const std::optional<Version> expected_version : {std::optional<Version>(), std::optional(Version{})}) {
    run_for(15s);
    RequestContext context = make_context();
    context.expected_version = expected_version;
    const auto writer =
        run_task(get_objects().create_object(context, expected_version ? "conditional" : "plain", {1, kKiB})).value();
    expect_ok(run_task(writer->write_stripe(0, "x", get_deadline())));
    expect_ok(run_task(writer->commit({}, get_deadline())));
  }
}

// Gateway 0 creates a key whose tombstone the members have purged. Gateway 1 always has the current map.
class PurgedTombstoneTest : public ClusterFixture {
 protected:
  static constexpr const char* kKey = "recreated";

  PurgedTombstoneTest() {
    shorten_collection();
    config_.gateway_count = 2;
    config_.controller.groups_per_disk = 2;
  }

  ObjectService& get_current_objects() { return cluster_->get_gateway(1).get_objects(); }
  Bytes get_stored_key() const { return make_tenant_key(tenant_, kKey); }

  Record read_member_record(NodeId node) {
    const ClusterMap map = fetch_map();
    const Bytes key = get_stored_key();
    const Epoch group_epoch = map.get_group_epoch(KeyLocation(key, map.groups.size()).get_group());
    return call_node(node, ReadRecord{.key = key, .group_epoch = group_epoch}).value().record;
  }

  NodeId get_member_node(std::size_t shard_index) {
    const ClusterMap map = fetch_map();
    return KeyLocation(get_stored_key(), map.groups.size()).get_member(map, shard_index).node;
  }

  // Returns the tombstone.
  Record delete_and_purge_key() {
    expect_ok(run_task(get_current_objects().delete_object(make_context(), kKey)));
    run_for(1s);
    Record tombstone = read_member_record(get_member_node(0));
    EXPECT_TRUE(tombstone.is_tombstone());
    run_for(60s);
    EXPECT_EQ(read_member_record(get_member_node(0)).version, Version{});
    return tombstone;
  }

  // Stands for the members that purge `tombstone` last, and offer it to the others until then.
  void write_back_tombstone(const Record& tombstone) {
    const ClusterMap map = fetch_map();
    const Bytes key = get_stored_key();
    const CommitRecord request{.key = key,
                               .group_epoch = map.get_group_epoch(KeyLocation(key, map.groups.size()).get_group()),
                               .record = tombstone,
                               .is_write_back = true};
    for (std::size_t index = 0; index < kReadQuorum; ++index)
      expect_ok(call_node(get_member_node(index), request).status());
  }
};

TEST_F(PurgedTombstoneTest, ACreationOutranksItAlthoughTheGatewayLostTheControllers) {
  start_cluster();
  for (std::size_t index = 0; index < cluster_->get_controller_count(); ++index) {
    cluster_->get_simulator().get_network().add_partition({&cluster_->get_gateway_process(0)},
                                                          {&cluster_->get_controller_process(index)});
  }
  const Record tombstone = delete_and_purge_key();
  RequestContext context = make_context();
  context.expected_version = Version{};
  const auto writer = run_task(get_objects().create_object(context, kKey, {1, kKiB})).value();
  expect_ok(run_task(writer->write_stripe(0, "x", get_deadline())));
  expect_ok(run_task(writer->commit({}, get_deadline())));

  write_back_tombstone(tombstone);
  expect_ok(run_task(get_current_objects().head_object(make_context(), kKey)).status());
  run_for(15s);
  expect_ok(run_task(get_current_objects().head_object(make_context(), kKey)).status());
}

TEST_F(PurgedTombstoneTest, AWriteThatStalledAfterReadingAnEarlierTombstoneDoesNotCommitBelowIt) {
  start_cluster();
  expect_ok(run_task(get_current_objects().delete_object(make_context(), kKey)));
  Runtime& runtime = cluster_->get_gateway_process(0);
  const DeletePrecondition stall_write = [&](bool /*has_begun_commit*/) -> Task<Status> {
    co_await sleep_for(runtime, 70s);
    co_return absl::OkStatus();
  };
  RequestContext context = make_context();
  context.deadline += 70s;
  context.expected_version = Version{};
  context.delete_precondition = &stall_write;
  std::optional<Status> status;
  const auto run_write = [&]() -> Task<> { status = co_await get_objects().delete_object(context, kKey); };
  cluster_->get_gateway_process(0).spawn(run_write());
  run_for(1s);
  const Record tombstone = delete_and_purge_key();
  run_for(20s);

  ASSERT_TRUE(status.has_value());
  const Record record = read_member_record(get_member_node(0));
  EXPECT_TRUE(!status->ok() || record.get_rank() > tombstone.get_rank()) << *status;
}

}  // namespace
}  // namespace tierq
