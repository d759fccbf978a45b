#include "base/checksum.h"
#include "server/node/cluster_fixture.h"
#include "storage/store/tail_stripe.h"

namespace tierq {
namespace {

// More than one segment, and a last stripe that is small enough to be replicated.
constexpr std::uint32_t kStripeCount = kSegmentStripeCount + 6;
constexpr Layout kLayout{100 * kStripeCount, ((kStripeCount - 1) * kStripeSize) + 1};
constexpr std::uint32_t kRefusedStripe = kStripeCount - 1;

class SpreadObjectTest : public ClusterFixture {
 protected:
  std::unique_ptr<ObjectWriter> write_stripes(const std::vector<std::uint32_t>& stripes,
                                              std::optional<Version> expected_version = {}) {
    RequestContext context = make_context();
    context.expected_version = expected_version;
    std::unique_ptr<ObjectWriter> writer = run_task(get_objects().create_object(context, "large", kLayout)).value();
    for (const std::uint32_t stripe : stripes)
      expect_ok(run_task(writer->write_stripe(stripe, make_stripe(stripe), get_deadline())));
    return writer;
  }

  std::unique_ptr<ObjectWriter> write_all_stripes(std::optional<Version> expected_version = {}) {
    std::vector<std::uint32_t> stripes(kStripeCount);
    std::iota(stripes.begin(), stripes.end(), 0);
    return write_stripes(stripes, expected_version);
  }

  static Bytes make_stripe(std::uint32_t stripe) { return Bytes(100, static_cast<char>(stripe)); }

  void put_object() { expect_ok(run_task(write_all_stripes()->commit({}, get_deadline()))); }

  std::unique_ptr<ObjectReader> open_object() {
    return run_task(get_objects().open_object(make_context(), "large")).value();
  }

  void expect_content(ObjectReader& reader, Duration pause = {}) {
    for (std::uint32_t stripe = 0; stripe < kStripeCount; ++stripe) {
      run_for(pause);
      EXPECT_EQ(run_task(reader.read_stripe(stripe, get_deadline())).value_or(""), make_stripe(stripe)) << stripe;
    }
  }

  // The disks that hold the copies of `kRefusedStripe`.
  std::vector<DiskId> list_blocking_disks(const ObjectReader& reader) {
    const ClusterMap map = fetch_map();
    const KeyLocation location(
        make_tail_stripe_key(make_tenant_key(tenant_, "large"), reader.get_record().version, kRefusedStripe),
        map.groups.size());
    std::vector<DiskId> disks(kSmallObjectCopyCount);
    for (std::size_t index = 0; index < disks.size(); ++index) disks[index] = location.get_member(map, index);
    return disks;
  }

  // Sends writes to `disks` until they refuse more.
  void fill_queues(TaskScope& tasks, const std::vector<DiskId>& disks, Duration timeout = 10s) {
    for (std::uint32_t index = 0; index < disks.size() * 300; ++index)
      tasks.spawn(write_filler(disks[index % disks.size()], index, timeout));
    run_for(2ms);
    ASSERT_GT(min_retry_delay_, Duration::zero());
  }

  Task<> write_filler(DiskId disk, std::uint32_t index, Duration timeout) {
    const IoTags tags{.feedback = {.is_reserved = true}, .modeled_size = kMiB, .timeout = timeout};
    const auto reply = co_await rpc::call(
        cluster_->get_rpc_client().get_peer(cluster_->get_node_address(disk.node)),
        WriteShard{
            {.key = "filler", .stripe = index}, disk.index, tags, {"data"}, ShardChecksums(1, compute_crc32c("data"))},
        kNever);
    if (const Duration delay = get_retry_delay(reply.status());
        delay > Duration::zero() && (min_retry_delay_ == Duration::zero() || delay < min_retry_delay_))
      min_retry_delay_ = delay;
  }

  Duration min_retry_delay_{};  // Of the refused fillers.
};

// A stripe counts against the limit when its read ends, but reaches the client only after the earlier ones.
TEST_F(SpreadObjectTest, AStripeThatFullDiskQueuesRefuseStillEndsBeforeLaterReads) {
  policy_ = make_policy("fifo").value();
  start_cluster();
  put_object();
  const std::unique_ptr<ObjectReader> reader = open_object();
  expect_ok(run_task(reader->read_stripe(0, get_deadline())).status());

  TaskScope tasks;
  fill_queues(tasks, list_blocking_disks(*reader));

  std::vector<std::uint32_t> ended_stripes;
  const auto read_stripe = [&](std::uint32_t stripe) -> Task<> {
    EXPECT_EQ(co_await reader->read_stripe(stripe, get_deadline()), Result<Bytes>(make_stripe(stripe)));
    ended_stripes.push_back(stripe);
  };
  tasks.spawn(read_stripe(kRefusedStripe));
  tasks.spawn(read_stripe(1));
  run_for(10s);
  EXPECT_EQ(ended_stripes, (std::vector<std::uint32_t>{kRefusedStripe, 1}));
}

TEST_F(SpreadObjectTest, AStripeOfAWriteWaitsForRoomInFullDiskQueues) {
  policy_ = make_policy("fifo").value();
  start_cluster();
  std::vector<DiskId> disks;
  for (NodeId node = 0; node < cluster_->get_node_count(); ++node) {
    for (std::uint8_t index = 0; index < config_.node.disk_count; ++index) disks.push_back({node, index});
  }
  const std::unique_ptr<ObjectWriter> writer = write_stripes({});
  for (std::uint32_t stripe = 0; stripe < kStripeCount; ++stripe) {
    TaskScope tasks;
    if (stripe < 2) fill_queues(tasks, disks);  // The head and one tail stripe.
    expect_ok(run_task(writer->write_stripe(stripe, make_stripe(stripe), get_deadline())));
  }
  expect_ok(run_task(writer->commit({}, get_deadline())));
  expect_content(*open_object());
}

TEST_F(SpreadObjectTest, AStripeOfAWriteWaitsForTheFullDiskThatItsZonesNeed) {
  policy_ = make_policy("fifo").value();
  config_.node_count = kGroupSize;
  config_.zone_count = 3;
  config_.node.disk_count = 1;
  start_cluster();
  const std::unique_ptr<ObjectWriter> writer =
      run_task(get_objects().create_object(make_context(), campaign::RegisterClient::get_key_name(0), kLayout)).value();
  TaskScope tasks;
  fill_queues(tasks, {{0, 0}});
  expect_ok(run_task(writer->write_stripe(0, make_stripe(0), get_deadline())));
  EXPECT_EQ(find_shards(0).size(), kGroupSize);
}

// The queued writes expire long before the disks would have served them.
TEST_F(SpreadObjectTest, ALaterStripeIsReadAlthoughTheDisksQuoteADelayBeyondItsDeadline) {
  policy_ = make_policy("fifo").value();
  start_cluster();
  put_object();
  const std::unique_ptr<ObjectReader> reader = open_object();
  expect_ok(run_task(reader->read_stripe(0, get_deadline())).status());
  TaskScope tasks;
  fill_queues(tasks, list_blocking_disks(*reader), /*timeout=*/20ms);
  ASSERT_GT(min_retry_delay_, 100ms);
  const TimePoint deadline = cluster_->get_gateway_process(0).now() + (min_retry_delay_ * 3 / 4);
  EXPECT_EQ(run_task(reader->read_stripe(kRefusedStripe, deadline)), Result<Bytes>(make_stripe(kRefusedStripe)));
}

TEST_F(SpreadObjectTest, OneObjectUsesEveryDiskAndIsListedOnce) {
  start_cluster();
  const auto count_shards = [&](NodeId node, std::uint8_t index) {
    return ShardCatalog(cluster_->get_node_storage(node), index).scan_catalog(nullptr, 10'000).value().size();
  };
  std::map<DiskId, std::size_t> earlier_counts;
  for (NodeId node = 0; node < cluster_->get_node_count(); ++node) {
    for (std::uint8_t index = 0; index < config_.node.disk_count; ++index)
      earlier_counts[{node, index}] = count_shards(node, index);
  }
  put_object();
  for (const auto& [disk, count] : earlier_counts) EXPECT_GT(count_shards(disk.node, disk.index), count);

  expect_content(*open_object());
  EXPECT_EQ(run_task(get_objects().head_object(make_context(), "large"))->get_object_layout().size, kLayout.size);
  const ListPage page = run_task(get_objects().list_objects(make_context(), {"l", "\xff\xff"}, 10)).value();
  ASSERT_EQ(page.objects.size(), 1);
  EXPECT_EQ(page.objects[0].record.get_object_layout().size, kLayout.size);
}

TEST_F(SpreadObjectTest, TailStripesOfADeletedObjectAreCollectedAlthoughTheGatewayAndTwoNodesDie) {
  config_.node.collection_delay = 10s;
  config_.controller.out_timeout = 2s;
  config_.node.sweep_interval = 20s;
  start_cluster();
  put_object();
  run_for(1min);
  expect_ok(run_task(get_objects().delete_object(make_context(), "large")));
  cluster_->kill_process(cluster_->get_gateway_process(0), CrashKind::kKill);
  const ClusterMap map = fetch_map();
  for (const std::size_t index : {0, 1}) {
    const NodeId node = KeyLocation(make_tenant_key(tenant_, "large"), map.groups.size()).get_member(map, index).node;
    kill_node(node);
    cluster_->get_node_disk(node).wipe_contents();
  }
  run_for(3min);
  EXPECT_EQ(campaign::audit_storage(*cluster_)->garbage_shard_count, 0);
}

TEST_F(SpreadObjectTest, TailStripesOfAnAbandonedWriteAreCollected) {
  shorten_collection();
  start_cluster();
  const std::unique_ptr<ObjectWriter> writer = write_stripes({3, 2, kStripeCount - 1});
  EXPECT_FALSE(run_task(writer->commit({}, get_deadline())).ok());
  EXPECT_GT(campaign::audit_storage(*cluster_)->garbage_record_count, 0);
  expect_clean(2min);
}

TEST_F(SpreadObjectTest, TailStripesOfASlowWriteAreKeptUntilItsCommit) {
  config_.node.collection_delay = 2s;
  config_.node.sweep_interval = 5s;
  start_cluster();
  const std::unique_ptr<ObjectWriter> writer = write_all_stripes();
  run_for(1min);
  expect_ok(run_task(writer->commit({}, get_deadline())));
  expect_clean(2min);
  expect_content(*open_object());
}

TEST_F(SpreadObjectTest, LosersOfRacesAreCollectedLongBeforeTheirWritesExpire) {
  config_.node.collection_delay = 2s;
  config_.node.sweep_interval = 5s;
  start_cluster();
  std::array writers{write_all_stripes(Version{}), write_all_stripes(Version{})};
  expect_ok(run_task(writers[0]->commit({}, get_deadline())));
  EXPECT_TRUE(absl::IsAlreadyExists(run_task(writers[1]->commit({}, get_deadline()))));

  const std::unique_ptr<ObjectWriter> superseded = write_all_stripes();
  put_object();
  put_object();
  expect_ok(run_task(superseded->commit({}, get_deadline())));
  run_for(1min);
  EXPECT_EQ(campaign::audit_storage(*cluster_)->garbage_shard_count, 0);
  expect_content(*open_object());
}

TEST_F(SpreadObjectTest, AReplacedVersionStaysWhileItIsReadAndIsThenCollected) {
  shorten_collection();
  start_cluster();
  put_object();
  const std::unique_ptr<ObjectReader> reader = open_object();
  put_object();
  expect_content(*reader, config_.node.collection_delay / 2);
  // A reader pins its version for as long as its gateway runs.
  cluster_->pause_process(cluster_->get_gateway_process(0));
  expect_clean(2min);
  cluster_->resume_process(cluster_->get_gateway_process(0));
  EXPECT_TRUE(absl::IsAborted(run_task(reader->read_stripe(1, get_deadline())).status()));
  expect_content(*open_object());
}

TEST_F(SpreadObjectTest, AReplacedVersionStaysBetweenSlowReadsUntilItsReaderIsDestroyed) {
  shorten_collection();
  start_cluster();
  put_object();
  std::unique_ptr<ObjectReader> reader = open_object();
  put_object();
  run_for(1min);
  expect_content(*reader);
  reader.reset();
  expect_clean(2min);
}

TEST_F(SpreadObjectTest, ADeletedVersionStaysForItsReaderAfterThePurgeOfItsTombstone) {
  shorten_collection();
  start_cluster();
  put_object();
  std::unique_ptr<ObjectReader> reader = open_object();
  expect_ok(run_task(get_objects().delete_object(make_context(), "large")));
  run_for(3min);
  ASSERT_EQ(run_task(get_objects().read_record(make_context(), "large")).value().version, Version{});
  // A new process has no scheduled erasure, so its sweep decides about the head's shards.
  for (NodeId node = 0; node < cluster_->get_node_count(); ++node) {
    restart_node(node);
    run_for(10s);
  }
  run_for(1min);
  expect_content(*reader);
  reader.reset();
  expect_clean(2min);
}

TEST_F(SpreadObjectTest, AReplacedVersionStaysWhileItsGroupMoves) {
  shorten_collection();
  config_.node_count = kGroupSize;
  start_cluster();
  put_object();
  std::unique_ptr<ObjectReader> reader = open_object();
  expect_ok(run_task(reader->read_stripe(0, get_deadline())).status());
  put_object();
  for (NodeId node = 0; node < kGroupSize; ++node) expect_ok(cluster_->add_node().status());
  run_for(1s);
  for (NodeId node = 0; node < kGroupSize; ++node)
    expect_ok(run_task(cluster_->get_admin().change_node(node, NodeAction::kDrain)));
  run_for(1min);
  expect_ok(run_task(reader->read_stripe(kStripeCount - 1, get_deadline())).status());
  reader.reset();
  expect_clean(2min);
}

TEST_F(SpreadObjectTest, AReplacedVersionStaysWhileTheCheckingNodeHasLatencySpikes) {
  shorten_collection();
  config_.node_count = kGroupSize;
  start_cluster();
  std::vector<std::unique_ptr<ObjectReader>> readers;
  while (readers.size() < 10) {
    put_object();
    readers.push_back(open_object());
  }
  put_object();
  for (int spike = 0; spike < 60; ++spike) {
    cluster_->get_node_process(0).set_link_fault({.round_trip = 150ms});
    run_for(700ms);
    cluster_->get_node_process(0).set_link_fault({.round_trip = 700ms});
    run_for(400ms);
  }
  cluster_->get_node_process(0).set_link_fault({});
  for (const auto& reader : readers) expect_content(*reader);
}

TEST_F(SpreadObjectTest, ASupersededWriteStaysReadableBetweenSlowStripes) {
  shorten_collection();
  config_.controller.write_timeout = 1h;
  start_cluster();
  const std::unique_ptr<ObjectWriter> writer = write_all_stripes();
  put_object();
  put_object();
  run_for(1min);
  expect_content(*run_task(writer->reopen_if_superseded(get_deadline())).value());
}

TEST_F(SpreadObjectTest, TheHeadOfAReplacedVersionIsReadAlthoughItsHoldersAreLate) {
  start_cluster();
  put_object();
  const std::unique_ptr<ObjectReader> reader = open_object();
  put_object();
  run_for(1s);
  const ClusterMap map = fetch_map();
  const KeyLocation location(make_tenant_key(tenant_, "large"), map.groups.size());
  std::array<SimProcess*, 4> holders{};
  for (std::size_t index = 0; index < holders.size(); ++index)
    holders[index] = &cluster_->get_node_process(location.get_member(map, index).node);
  for (SimProcess* holder : holders) cluster_->pause_process(*holder);
  std::optional<Result<Bytes>> data;
  const auto read_head = [&]() -> Task<> { data = co_await reader->read_stripe(0, get_deadline()); };
  cluster_->get_gateway_process(0).spawn(read_head());
  run_for(1s);
  for (SimProcess* holder : holders) cluster_->resume_process(*holder);
  while (!data) run_for(10ms);
  EXPECT_EQ(data->value_or(""), make_stripe(0)) << data->status();
}

}  // namespace
}  // namespace tierq
