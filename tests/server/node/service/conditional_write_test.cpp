#include <gtest/gtest-spi.h>

#include "runtime/signal.h"
#include "server/node/cluster_fixture.h"
#include "storage/protocol/conditional_writer.h"

namespace tierq {
namespace {

class ConditionalWriteTest : public ClusterFixture {
 protected:
  static constexpr const char* kKey = "conditional";

  // Writes the stripes of `value`, one byte each.
  Task<Result<std::unique_ptr<ObjectWriter>>> prepare_write(Bytes value, std::optional<Version> expected_version,
                                                            std::size_t gateway = 0) {
    RequestContext context = make_context();
    context.deadline = cluster_->get_gateway_process(gateway).now() + 10s;
    context.expected_version = expected_version;
    auto writer = co_await cluster_->get_gateway(gateway).get_objects().create_object(
        context, key_, {value.size(), value.size() * kStripeSize});
    for (std::uint32_t stripe = 0; writer.ok() && stripe < value.size(); ++stripe)
      expect_ok(co_await (*writer)->write_stripe(stripe, value.substr(stripe, 1), context.deadline));
    co_return writer;
  }

  Task<Status> write_value(Bytes value, std::optional<Version> expected_version, std::size_t gateway = 0) {
    const auto writer = co_await prepare_write(value, expected_version, gateway);
    co_return writer.ok() ? co_await (*writer)->commit(value, get_deadline()) : writer.status();
  }

  Bytes read_stripes(ObjectReader& reader) {
    Bytes value;
    for (std::uint32_t stripe = 0; stripe < reader.get_record().get_object_layout().get_stripe_count(); ++stripe)
      value += run_task(reader.read_stripe(stripe, get_deadline())).value_or("?");
    return value;
  }

  Bytes read_value() { return read_stripes(*run_task(get_objects().open_object(make_context(), key_)).value()); }
  Version read_version() {
    return run_task(get_objects().head_object(make_context(), key_)).value_or(Record{}).version;
  }

  Bytes key_ = kKey;
};

TEST_F(ConditionalWriteTest, AppliesOnlyToTheExpectedVersion) {
  shorten_collection();
  start_cluster();
  expect_ok(run_task(write_value("aa", Version{})));
  EXPECT_TRUE(absl::IsAlreadyExists(run_task(write_value("b", Version{}))));
  const auto loser = run_task(prepare_write("cc", read_version())).value();
  expect_ok(run_task(write_value("dd", read_version())));
  EXPECT_TRUE(absl::IsAlreadyExists(run_task(loser->commit({}, get_deadline()))));
  expect_clean(60s);
  EXPECT_EQ(read_value(), "dd");

  RequestContext context = make_context();
  context.expected_version = read_version();
  expect_ok(run_task(get_objects().delete_object(context, kKey)));
  expect_clean(60s);
  expect_ok(run_task(write_value("e", Version{})));
  EXPECT_EQ(read_value(), "e");
}

TEST_F(ConditionalWriteTest, APlainWriteThatStartedBeforeAChainOfConditionalOnesKeepsItsShards) {
  shorten_collection();
  config_.controller.write_timeout = 1h;
  start_cluster();
  expect_ok(run_task(write_value("a", std::nullopt)));
  const auto plain = run_task(prepare_write("pp", std::nullopt)).value();
  for (int index = 0; index < 20; ++index) expect_ok(run_task(write_value("cc", read_version())));
  run_for(15s);
  expect_ok(run_task(plain->commit({}, get_deadline())));
  run_for(15s);
  EXPECT_EQ(read_value(), "pp");
}

// The first write has no shards, as if they were lost with a disk. It stalls between its ballot and its commit.
TEST_F(ConditionalWriteTest, AReplacedProposalConflictsAlthoughMembersAnswerItsLateCommit) {
  start_cluster();
  expect_ok(run_task(write_value("a", std::nullopt)));
  MapClient maps(cluster_->get_rpc_client(), cluster_->get_access());
  run_for(1s);
  ShardReader shard_reader(maps);
  ShardWriter shard_writer(maps);
  RecordWriter records(maps);
  StripeRestorer restorer(maps, shard_reader, shard_writer, records);
  ConditionalWriter writer(maps, records, restorer);
  Runtime& runtime = maps.get_client().get_runtime();
  const Bytes key = make_tenant_key(tenant_, key_);
  const Lookup base = run_task(writer.read_base(key, read_version(), runtime.now() + 1s)).value();
  Record record = writer.make_successor(base);
  record.exists = true;
  record.layout = base.record.layout;

  const NodeId member = KeyLocation(key, maps.get_map().groups.size()).get_member(maps.get_map(), 0).node;
  restart_node(member, RestartDisk::kEmpty);
  expect_whole();
  const TimePoint resume_time = runtime.now() + 8s;
  const auto stall = [&]() -> Task<Status> {
    co_await sleep_until(runtime, resume_time);
    co_return absl::OkStatus();
  };
  const ShardRestorer restore_shards = [&] { return stall(); };
  Status status = absl::UnknownError("the write has not ended");
  const auto commit = [&]() -> Task<> {
    status = co_await writer.commit_record(key, record, base.record, resume_time + 5s, &restore_shards);
  };
  TaskScope scope;
  scope.spawn(commit());
  run_for(1s);
  expect_ok(run_task(write_value("b", base.record.version)));
  expect_ok(run_task(write_value("c", read_version())));
  run_for(10s);
  EXPECT_TRUE(absl::IsAlreadyExists(status)) << status;
  EXPECT_EQ(read_value(), "c");
}

// The first write has no shards, and stalls before its commit. The gateway of the second pauses for 3 s, `GetParam()`
// microseconds after its start. A plain write then overtakes both, and the first one sends its commit.
class ReplacedProposalTest : public ConditionalWriteTest, public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(PauseOffset, ReplacedProposalTest,
                         testing::Values(200, 400, 600, 800, 1000, 1200, 1400, 1600, 1800, 2000, 2500, 3000, 4000, 6000,
                                         10'000, 100'000, 500'000),
                         testing::PrintToStringParamName());

TEST_P(ReplacedProposalTest, AtMostOneOfTwoWritesOnOneBaseSucceedsIfAPlainWriteOvertakesBoth) {
  config_.gateway_count = 2;
  start_cluster();
  expect_ok(run_task(write_value("a", std::nullopt)));
  MapClient maps(cluster_->get_rpc_client(), cluster_->get_access());
  run_for(1s);
  ShardReader shard_reader(maps);
  ShardWriter shard_writer(maps);
  RecordWriter records(maps);
  StripeRestorer restorer(maps, shard_reader, shard_writer, records);
  ConditionalWriter writer(maps, records, restorer);
  Runtime& runtime = maps.get_client().get_runtime();
  const Bytes key = make_tenant_key(tenant_, key_);
  const Lookup base = run_task(writer.read_base(key, read_version(), runtime.now() + 1s)).value();
  Record record = writer.make_successor(base);
  record.exists = true;
  record.layout = base.record.layout;

  restart_node(KeyLocation(key, maps.get_map().groups.size()).get_member(maps.get_map(), 0).node, RestartDisk::kEmpty);
  expect_whole();
  // Like `RedundancyCheck`, this succeeds once the write is superseded.
  bool is_superseded = false;
  const auto stall = [&]() -> Task<Status> {
    while (!is_superseded) co_await sleep_for(runtime, 10ms);
    co_return absl::OkStatus();
  };
  const ShardRestorer restore_shards = [&] { return stall(); };
  Status first_status = absl::UnknownError("the write has not ended");
  Status second_status = first_status;
  const auto commit_first = [&]() -> Task<> {
    first_status = co_await writer.commit_record(key, record, base.record, runtime.now() + 15s, &restore_shards);
  };
  TaskScope scope;
  scope.spawn(commit_first());
  run_for(1s);
  const auto second_writer = run_task(prepare_write("b", base.record.version, /*gateway=*/1)).value();
  SimProcess& second_gateway = cluster_->get_gateway_process(1);
  const auto commit_second = [&]() -> Task<> {
    second_status = co_await second_writer->commit("b", second_gateway.now() + 10s);
  };
  scope.spawn(commit_second());
  run_for(std::chrono::microseconds(GetParam()));
  second_gateway.pause();
  expect_ok(run_task(write_value("p", std::nullopt)));
  is_superseded = true;
  run_for(3s);
  second_gateway.resume();
  run_for(12s);
  EXPECT_FALSE(first_status.ok() && second_status.ok()) << "both conditional writes on one base succeeded";
  EXPECT_EQ(read_value(), "p");
}

TEST_F(ConditionalWriteTest, EveryContendedIncrementLearnsItsOutcome) {
  config_.gateway_count = 3;
  start_cluster();
  std::size_t success_count = 0;
  const auto increment_counter = [&](std::size_t gateway) -> Task<> {
    while (success_count < 100) {
      const Record record = (co_await get_objects().head_object(make_context(), kKey)).value_or(Record{});
      const auto writer = co_await prepare_write("x", record.version, gateway);
      const Status status =
          writer.ok() ? co_await (*writer)->commit(record.metadata + "1", get_deadline()) : writer.status();
      EXPECT_TRUE(status.ok() || absl::IsAlreadyExists(status)) << status;
      if (status.ok()) ++success_count;
    }
  };
  for (std::size_t index = 0; index < 9; ++index)
    cluster_->get_gateway_process(index % 3).spawn(increment_counter(index % 3));
  run_for(10s);
  EXPECT_GE(success_count, 100);
  EXPECT_EQ(run_task(get_objects().head_object(make_context(), kKey)).value().metadata.size(), success_count);
}

TEST_F(ConditionalWriteTest, EveryWriteLearnsItsOutcomeAlthoughPlainOnesOvertakeIt) {
  config_.gateway_count = 3;
  start_cluster();
  expect_ok(run_task(write_value("a", std::nullopt)));
  expect_ok(run_task(write_value("b", read_version())));
  cluster_->get_simulator().get_network().set_config({.latency = 1ms, .jitter = 1ms});
  std::map<Version, Version> successors;
  std::set<Version> seen_versions;
  std::set<Version> refused_versions;
  bool is_stopped = false;
  const auto swap_values = [&](std::size_t gateway) -> Task<> {
    while (!is_stopped) {
      const Version base = (co_await get_objects().head_object(make_context(), kKey)).value().version;
      seen_versions.insert(base);
      const auto writer = co_await prepare_write("x", base, gateway);
      const Status status = writer.ok() ? co_await (*writer)->commit({}, get_deadline()) : writer.status();
      EXPECT_TRUE(status.ok() || absl::IsAlreadyExists(status)) << status;
      if (status.ok()) EXPECT_TRUE(successors.emplace(base, (*writer)->get_version()).second);
      if (writer.ok() && absl::IsAlreadyExists(status)) refused_versions.insert((*writer)->get_version());
    }
  };
  for (std::size_t index = 0; index < 6; ++index)
    cluster_->get_gateway_process(index % 3).spawn(swap_values(index % 3));
  for (int count = 0; count < 500; ++count) {
    expect_ok(run_task(write_value("p", std::nullopt)));
    run_for((count % 20) * 10ms);
  }
  is_stopped = true;
  run_for(10s);
  EXPECT_GE(successors.size(), 100);
  for (const Version& version : refused_versions) EXPECT_FALSE(seen_versions.contains(version));
}

// The history of a new key has no base below the position of its creations.
TEST_F(ConditionalWriteTest, EveryCreationLearnsItsOutcomeAlthoughLaterWritesOvertakeIt) {
  constexpr std::size_t kCreatorCount = 3;
  config_.gateway_count = kCreatorCount + 1;
  start_cluster();
  cluster_->get_simulator().get_network().set_config({.latency = 1ms, .jitter = 1ms});
  std::size_t success_count = 0;
  std::size_t conflict_count = 0;
  std::set<Version> seen_versions;
  std::set<Version> refused_versions;
  const auto create_key = [&](std::size_t gateway) -> Task<> {
    const auto writer = co_await prepare_write("c", Version{}, gateway);
    const TimePoint deadline = cluster_->get_gateway_process(gateway).now() + 10s;
    const Status status = writer.ok() ? co_await (*writer)->commit({}, deadline) : writer.status();
    EXPECT_TRUE(status.ok() || absl::IsAlreadyExists(status)) << key_ << ": " << status;
    ++(status.ok() ? success_count : conflict_count);
    if (writer.ok() && absl::IsAlreadyExists(status)) refused_versions.insert((*writer)->get_version());
  };
  for (int index = 0; index < 300; ++index) {
    key_ = "created-" + std::to_string(index);
    success_count = conflict_count = 0;
    for (std::size_t gateway = 1; gateway <= kCreatorCount; ++gateway)
      cluster_->get_gateway_process(gateway).spawn(create_key(gateway));
    run_for((index % 30) * 1ms);
    seen_versions.insert(read_version());
    expect_ok(run_task(write_value("p", std::nullopt)));
    for (int count = 0; count < 2; ++count) expect_ok(run_task(write_value("x", read_version())));
    ASSERT_TRUE(
        cluster_->get_simulator().run_until([&] { return success_count + conflict_count == kCreatorCount; }, 10s));
    EXPECT_LE(success_count, 1) << key_;
  }
  EXPECT_GE(refused_versions.size(), 300);
  for (const Version& version : refused_versions) EXPECT_FALSE(seen_versions.contains(version));
}

TEST_F(ConditionalWriteTest, OneOfHundredsOfConcurrentCreationsWinsAndTheOthersConflict) {
  constexpr std::size_t kWriterCount = 400;
  config_.gateway_count = 2;
  start_cluster();
  cluster_->get_simulator().get_network().set_config({.latency = 1ms, .jitter = 1ms});
  std::size_t success_count = 0;
  std::size_t conflict_count = 0;
  const auto create_key = [&](std::size_t gateway) -> Task<> {
    const Status status = co_await write_value("x", Version{}, gateway);
    if (status.ok()) ++success_count;
    if (absl::IsAlreadyExists(status)) ++conflict_count;
  };
  for (std::size_t index = 0; index < kWriterCount; ++index)
    cluster_->get_gateway_process(index % 2).spawn(create_key(index % 2));
  run_for(2s);
  EXPECT_EQ(success_count, 1);
  EXPECT_EQ(conflict_count, kWriterCount - 1);
}

TEST_F(ConditionalWriteTest, ASupersededWriteCanReadItsStripesBack) {
  start_cluster();
  const auto slow = run_task(prepare_write("abc", std::nullopt)).value();
  EXPECT_EQ(run_task(slow->reopen_if_superseded(get_deadline())).value(), nullptr);
  for (int index = 0; index < 2; ++index) expect_ok(run_task(write_value("xx", std::nullopt)));
  run_for(30s);
  EXPECT_EQ(read_stripes(*run_task(slow->reopen_if_superseded(get_deadline())).value()), "abc");
}

TEST_F(ConditionalWriteTest, AListingConfirmsWhatOneMemberHolds) {
  config_.node_count = 9;
  start_cluster();
  store_unacknowledged_delete({0});
  restrict_gateway_to({0, 1, 2, 3, 4, 5, 6, 7, 8});
  const Bytes key = campaign::RegisterClient::get_key_name(0);
  const bool is_listed =
      !run_task(get_objects().list_objects(make_context(), {key, key + '\0'}, 1)).value().objects.empty();
  restrict_gateway_to({4, 5, 6, 7, 8});
  EXPECT_EQ(client_->read_key(0).value() != history::kNoValue, is_listed);
}

// This shows an open bug: EXPECT_NONFATAL_FAILURE surrounds the assertion of the promise.
using KnownIssueConditionalWrite = ConditionalWriteTest;

TEST_F(KnownIssueConditionalWrite, AWriteLearnsItsOutcomeAfterManyLaterOnes) {
  config_.gateway_count = 2;
  start_cluster();
  expect_ok(run_task(write_value("a", std::nullopt)));
  SimProcess& process = cluster_->get_gateway_process(1);
  process.set_link_fault({.round_trip = 100ms});
  std::optional<Status> outcome;
  const auto swap_value = [&](Version base) -> Task<> {
    const auto writer = co_await prepare_write("s", base, 1);
    outcome = writer.ok() ? co_await (*writer)->commit({}, process.now() + 10s) : writer.status();
  };
  int unknown_count = 0;
  for (Duration delay = 0ms; delay < 1500ms; delay += 50ms) {
    outcome.reset();
    process.spawn(swap_value(read_version()));
    run_for(delay);
    for (int count = 0; count < 40; ++count) run_task(write_value("x", read_version())).IgnoreError();
    ASSERT_TRUE(cluster_->get_simulator().run_until([&] { return outcome.has_value(); }, 20s));
    const Status status = outcome.value_or(absl::OkStatus());
    unknown_count += status.ok() || absl::IsAlreadyExists(status) ? 0 : 1;
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(unknown_count, 0), "unknown_count");
}

// The members commit a proposal whose writer is too slow to do that within one group epoch.
TEST_F(ConditionalWriteTest, ADistantWriterSucceedsWhileSlotsMove) {
  config_.node_count = 12;
  config_.node.disk_count = 1;
  config_.controller.groups_per_disk = 1;
  start_cluster();
  cluster_->get_gateway_process(0).set_link_fault({.round_trip = 150ms});
  const auto move_slots = [&]() -> Task<> {
    for (NodeId node = 0;; node = (node + 1) % config_.node_count) {
      expect_ok(co_await cluster_->get_admin().change_node(node, NodeAction::kDrain));
      co_await sleep_for(cluster_->get_simulator().get_supervisor(), 1s);
      expect_ok(co_await cluster_->get_admin().change_node(node, NodeAction::kUndrain));
    }
  };
  TaskScope scope;
  scope.spawn(move_slots());
  Status status;
  for (int index = 0; index < 10 && status.ok(); ++index) {
    run_for(700ms);
    expect_ok(run_task(write_value("a", std::nullopt)));
    status = run_task(write_value("b", read_version()));
  }
  expect_ok(status);
}

}  // namespace
}  // namespace tierq
