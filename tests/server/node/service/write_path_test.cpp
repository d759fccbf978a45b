#include "server/node/cluster_fixture.h"

namespace tierq {
namespace {

using WritePathTest = ClusterFixture;

TEST_F(WritePathTest, SlowUploadsDelayNoOtherRequest) {
  start_cluster();

  // Together they cost far more than the admission window of this cluster.
  std::vector<std::unique_ptr<ObjectWriter>> uploads;
  for (int index = 0; index < 50; ++index) {
    auto writer = run_task(
        get_objects().create_object(make_context(), "upload" + std::to_string(index), Layout::for_size(kStripeSize)));
    ASSERT_TRUE(writer.ok()) << writer.status();
    uploads.push_back(std::move(*writer));
  }
  const TimePoint start = cluster_->get_simulator().now();
  expect_ok(client_->read_key(0).status());
  EXPECT_LT(cluster_->get_simulator().now() - start, 50ms);

  expect_ok(run_task(uploads[0]->write_stripe(0, Bytes(kStripeSize, 'x'), get_deadline())));
  expect_ok(run_task(uploads[0]->commit({}, get_deadline())));
}

TEST_F(WritePathTest, AWaitingWriteIsStoredIfTheActiveOneDoesNotCommit) {
  start_cluster();
  const auto first = run_task(get_objects().create_object(make_context(), "key", Layout::for_size(1))).value();
  const auto second = run_task(get_objects().create_object(make_context(), "key", Layout::for_size(1))).value();
  expect_ok(run_task(first->write_stripe(0, "a", get_deadline())));

  expect_ok(run_task(second->write_stripe(0, "b", get_deadline())));
  expect_ok(run_task(second->commit({}, get_deadline())));

  const auto reader = run_task(get_objects().open_object(make_context(), "key")).value();
  EXPECT_EQ(run_task(reader->read_stripe(0, get_deadline())).value(), "b");
}

TEST_F(WritePathTest, AStripeThatHasTriedManySubstitutesFinishesAfterAPauseOfAllNodes) {
  config_.node_count = 30;
  config_.node.disk_count = 1;
  start_cluster();
  const auto writer = run_task(get_objects().create_object(make_context(), "key", {100, 512 * kKiB})).value();
  for (NodeId node = 0; node < cluster_->get_node_count(); ++node)
    cluster_->pause_process(cluster_->get_node_process(node));
  Runtime& gateway = cluster_->get_gateway_process(0);
  std::optional<Status> status;
  TaskScope tasks;
  const auto write_stripe = [](ObjectWriter& target, TimePoint deadline, std::optional<Status>& result) -> Task<> {
    result = co_await target.write_stripe(0, Bytes(100, 'x'), deadline);
  };
  tasks.spawn(write_stripe(*writer, gateway.now() + 10s, status));
  // Other requests make the gateway replace its silent connections, which fails the writes on them.
  for (int index = 0; index < 250; ++index) {
    const TimePoint deadline = gateway.now() + 20ms;
    EXPECT_FALSE(
        run_task(get_objects().head_object({.tenant = tenant_, .deadline = deadline}, std::to_string(index))).ok());
    run_for(deadline - gateway.now());
  }
  for (NodeId node = 0; node < cluster_->get_node_count(); ++node)
    cluster_->resume_process(cluster_->get_node_process(node));
  run_for(2s);
  EXPECT_EQ(status, absl::OkStatus());
}

}  // namespace
}  // namespace tierq
