// What a node's event loop does in one pass, and that it leaves the index's device to workers.
#include <fmt/core.h>
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "runtime/storage_keys.h"
#include "server/gateway/object/listing_window.h"
#include "server/node/cluster_fixture.h"

namespace tierq {
namespace {

// Nine nodes with one disk each, so every node has every key.
class EventLoopWorkTest : public ClusterFixture {
 protected:
  static constexpr std::size_t kObjectCount = 1000;

  EventLoopWorkTest() {
    config_.node_count = kGroupSize;
    config_.node.disk_count = 1;
    config_.controller.groups_per_disk = 2;
    config_.scan_budget = 2048;
    config_.storage.read_miss_latency = 1ns;  // So no test evicts a key between its prefetch and its use.
  }

  void start_with_objects(const Bytes& metadata = {}) {
    start_cluster();
    put_objects("x", metadata);
  }

  // The keys are `prefix` and "0/0" to "99/9".
  void put_objects(std::string_view prefix, const Bytes& metadata = {}) {
    for (std::size_t index = 0; index < kObjectCount; ++index) {
      const Bytes key = fmt::format("{}{}/{}", prefix, index / 10, index % 10);
      const auto writer = run_task(get_objects().create_object(make_context(), key, Layout::for_size(1))).value();
      expect_ok(run_task(writer->write_stripe(0, "x", get_deadline())));
      expect_ok(run_task(writer->commit(metadata, get_deadline())));
    }
    run_for(1s);
  }

  // A restart empties the node's own cache of records.
  void restart_uncached() {
    kill_node(0);
    cluster_->get_node_disk(0).evict_cache();
    restart_node(0);
    run_for(3s);
    expect_ok(cluster_->wait_until_settled(1min));
  }

  std::uint64_t count_blocking_reads(absl::FunctionRef<void()> action) {
    SimDisk& disk = cluster_->get_node_disk(0);
    disk.evict_cache();
    const std::uint64_t start_count = disk.get_blocking_read_count();
    action();
    return disk.get_blocking_read_count() - start_count;
  }

  std::size_t count_listed_keys(Bytes delimiter) {
    return run_task(get_objects().list_objects(make_context(), {"x", "y", std::move(delimiter)}, 1000))
        .value()
        .objects.size();
  }

  // The reads of node 0 for a page of common prefixes, relative to those once the page is cached.
  double measure_uncached_read_ratio() {
    start_with_objects();
    restart_uncached();
    SimDisk& disk = cluster_->get_node_disk(0);
    const auto count_reads = [&] {
      const std::uint64_t start_count = disk.get_read_count();
      const ListRange range{make_tenant_key(tenant_, "x"), make_tenant_key(tenant_, "y"), "/", sizeof(TenantId)};
      const auto reply = call_node(0, ListRecords{fetch_map().epoch, range, kObjectCount}).value();
      EXPECT_EQ(reply.page.records.size(), kObjectCount / 10);
      return static_cast<double>(disk.get_read_count() - start_count);
    };
    disk.evict_cache();
    const double uncached_count = count_reads();
    return uncached_count / count_reads();
  }

  // Sends `count` listings of all objects to node 0. Their results arrive in `listings_`.
  void start_listings(std::size_t count) {
    const ListRecords request{
        fetch_map().epoch, {make_tenant_key(tenant_, "x"), make_tenant_key(tenant_, "y")}, kObjectCount};
    for (; count > 0; --count) cluster_->get_simulator().get_supervisor().spawn(run_listing(request));
  }

  Task<> run_listing(ListRecords request) {
    const auto reply = co_await rpc::call(cluster_->get_rpc_client().get_peer(cluster_->get_node_address(0)),
                                          std::move(request), cluster_->get_simulator().now() + 1min);
    listings_.push_back(reply.ok() ? Result<Duration>(reply->queue_wait) : reply.status());
  }

  std::vector<Result<Duration>> listings_;  // Their waits in the node's queue.
};

// The counts that remain are those of the node's settings and markers, and do not grow with its objects.
TEST_F(EventLoopWorkTest, AStartReadsNoUncachedRecordOrShardEntry) {
  start_with_objects();
  EXPECT_LT(count_blocking_reads([&] { restart_uncached(); }), kObjectCount / 10);
}

TEST_F(EventLoopWorkTest, AStartWithoutCountersCountsTheRecordsInSteps) {
  config_.scan_budget = 3000;
  start_with_objects();
  for (const char* prefix : {"y", "z"}) put_objects(prefix);
  kill_node(0);
  const auto list_counters = [&] {
    SimDisk::Entries entries = cluster_->get_node_disk(0).get_entries();
    absl::erase_if(entries, [](const auto& entry) { return entry.first[0] != static_cast<char>(KeySpace::kUsage); });
    return entries;
  };
  const SimDisk::Entries counters = list_counters();
  WriteBatch batch;
  UsageCounters::stage_invalidation(batch);
  const Bytes journal_prefix = make_storage_key(KeySpace::kChangeJournal);  // A start loads it within its own bound.
  batch.erase_range(journal_prefix, get_prefix_end(journal_prefix));
  expect_ok(cluster_->get_node_disk(0).apply_batch(batch));
  restart_node(0);
  run_for(3s);
  expect_whole();
  EXPECT_EQ(list_counters(), counters);
}

TEST_F(EventLoopWorkTest, ScrubsAuditsAndSweepsReadNoUncachedRecordOrShardEntry) {
  start_with_objects();
  restart_uncached();
  const auto run_sweep = [&] {
    expect_ok(call_node(0, InjectFault{FaultKind::kSweep}).status());
    // The scrub, the merges and the audits must not depend on each other's reads.
    for (int step = 0; step < 1000; ++step, run_for(20ms)) cluster_->get_node_disk(0).evict_cache();
    EXPECT_FALSE(cluster_->get_node(0).get_stats().value().is_scrubbing);
  };
  EXPECT_LT(count_blocking_reads(run_sweep), kObjectCount / 10);
}

TEST_F(EventLoopWorkTest, OverwritesAndTheirCollectionReadNoUncachedShardEntry) {
  config_.node.collection_delay = 2s;
  start_with_objects();
  const auto overwrite_keys = [&] {
    write_all_keys();
    run_for(3s);
  };
  EXPECT_LT(count_blocking_reads(overwrite_keys), kKeyCount / 10);
}

TEST_F(EventLoopWorkTest, ThePurgeOfTombstonesReadsNoUncachedRecord) {
  config_.controller.write_timeout = 20s;
  config_.node.sweep_interval = 20s;
  config_.node.collection_delay = 2s;
  start_with_objects();
  for (std::uint32_t key = 0; key < kKeyCount; ++key) expect_ok(client_->delete_key(key));
  restart_uncached();
  const auto count_tombstones = [&] {
    return std::ranges::count(cluster_->get_node_disk(0).get_entries(), static_cast<char>(KeySpace::kTombstoneQueue),
                              [](const auto& entry) { return entry.first[0]; });
  };
  ASSERT_GE(count_tombstones(), kKeyCount);
  EXPECT_LT(count_blocking_reads([&] { run_for(3min); }), kKeyCount / 10);
  EXPECT_LT(count_tombstones(), kKeyCount / 10);
}

TEST_F(EventLoopWorkTest, TheSourceOfAMergeReadsNoUncachedRecord) {
  start_with_objects();
  kill_node(1);
  write_all_keys();
  kill_node(0);
  restart_node(0);
  run_for(3s);
  const auto restart_member = [&] {
    restart_node(1);
    run_for(3s);
    expect_ok(cluster_->wait_until_settled(1min));
  };
  // A few records were still in the node's own cache at the eviction, and leave it during a request.
  EXPECT_LT(count_blocking_reads(restart_member), kKeyCount / 4);
}

TEST_F(EventLoopWorkTest, ListingsReadNoUncachedKey) {
  start_with_objects();
  for (const auto& [delimiter, expected_count] : {std::pair("", kObjectCount), std::pair("/", kObjectCount / 10)}) {
    restart_uncached();
    EXPECT_EQ(count_blocking_reads([&] { EXPECT_EQ(count_listed_keys(delimiter), expected_count); }), 0);
  }
}

// A page that began anew after each miss would take reads in proportion to the square of its prefixes.
TEST_F(EventLoopWorkTest, AnUncachedListingOfPrefixesTakesOnlyAFewTimesTheReadsOfACachedOne) {
  EXPECT_LT(measure_uncached_read_ratio(), 10);
}

TEST_F(EventLoopWorkTest, AFloodOfListingsDelaysNoOtherRequestAndIsRefusedInTime) {
  config_.node_cores = 0.25;
  config_.scan_budget.reset();
  start_with_objects(Bytes(1000, 'm'));
  const Epoch epoch = fetch_map().epoch;
  constexpr std::size_t kListingCount = 500;
  start_listings(kListingCount);
  run_for(50ms);
  expect_ok(call_node(0, GetNodeStats{}, 50ms).status());
  const auto other_tenant = static_cast<TenantId>(tenant_ + 1);
  expect_ok(call_node(0,
                      ListRecords{epoch, {make_tenant_key(other_tenant, "x"), make_tenant_key(other_tenant, "y")}, 1},
                      50ms)
                .status());
  run_for(1200ms);
  ASSERT_EQ(listings_.size(), kListingCount);
  EXPECT_TRUE(is_busy(listings_.back().status()));
  EXPECT_GT(listings_[100].value(), ListingWindow::kTargetWait);
  EXPECT_EQ(fetch_map().epoch, epoch);
}

using KnownIssueEventLoopWork = EventLoopWorkTest;

TEST_F(KnownIssueEventLoopWork, AnUncachedListingReadsItsPrefixesOnlyOnce) {
  const double read_ratio = measure_uncached_read_ratio();
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(read_ratio, 2), "read_ratio");
}

TEST_F(KnownIssueEventLoopWork, ALookupThatVerifiesItsShardReadsNoUncachedEntry) {
  start_with_objects();
  const ClusterMap map = fetch_map();
  const std::uint64_t blocking_read_count = count_blocking_reads([&] {
    for (int index = 0; index < 10; ++index) {
      const Bytes key = make_tenant_key(tenant_, fmt::format("x0/{}", index));
      const Epoch group_epoch = map.get_group_epoch(KeyLocation(key, map.groups.size()).get_group());
      expect_ok(call_node(0, ReadRecord{.key = key, .group_epoch = group_epoch, .verify = true}).status());
    }
  });
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(blocking_read_count, 0), "blocking_read_count");
}

TEST(ListingWindowTest, ShrinksWhileListingsWaitAtTheNodesAndGrowsOnlyWhileItIsUsed) {
  ListingWindow window;
  const auto run_steps = [&](Duration queue_wait, std::uint64_t used_amount) {
    for (int step = 0; step < 1000; ++step) window.record_step(queue_wait, used_amount);
    return ListingWindow::kCapacity / window.get_listing_amount();
  };
  EXPECT_EQ(run_steps(1ms, 0), 32);
  EXPECT_EQ(run_steps(1ms, ListingWindow::kCapacity / 2), 256);
  EXPECT_EQ(run_steps(100ms, ListingWindow::kCapacity / 2), 8);
}

}  // namespace
}  // namespace tierq
