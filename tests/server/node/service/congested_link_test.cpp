#include "server/health/health_fixture.h"

namespace tierq {
namespace {

class CongestedLinkTest : public ClusterFixture {
 protected:
  Task<> write_object(std::string key) {
    const auto writer = co_await get_objects().create_object(make_context(), std::move(key), Layout::for_size(0));
    if (writer.ok()) (co_await (*writer)->write_stripe(0, {}, make_context().deadline)).IgnoreError();
  }

  // Every node keeps answering, as it does behind a full queue.
  Task<> send_requests() {
    Runtime& runtime = cluster_->get_gateway_process(0);
    TaskScope requests;
    for (int index = 0;; ++index) {
      requests.spawn(write_object("other-" + std::to_string(index)));
      co_await sleep_for(runtime, 10ms);
    }
  }
};

TEST_F(CongestedLinkTest, TheCheckOfAWriteWaitsForNodesThatAnswerLate) {
  start_cluster();
  const Layout layout{100, kStripeSize};
  const auto writer = run_task(get_objects().create_object(make_context(), "object", layout)).value();
  expect_ok(run_task(writer->write_stripe(0, Bytes(layout.size, 'x'), make_context().deadline)));
  expect_ok(run_task(writer->commit({}, make_context().deadline)));

  SimProcess& gateway = cluster_->get_gateway_process(0);
  gateway.spawn(send_requests());
  for (Duration delay = 5ms; delay <= 700ms; delay += 5ms) {
    gateway.set_link_fault({.round_trip = delay});
    run_for(50ms);
  }
  const TimePoint deadline = gateway.now() + 4s;
  expect_ok(run_task(writer->confirm_commit(4s, deadline)));
  EXPECT_LT(gateway.now(), deadline - 2s);
}

// The parameter is the round trip of all the gateway's links, in milliseconds.
class SlowLinkTest : public HealthFixture, public testing::WithParamInterface<int> {
 protected:
  void expect_service(const Bytes& key) {
    const TimePoint start_time = cluster_->get_simulator().now();
    ASSERT_EQ(try_put(key, std::nullopt, kStripeLayout), absl::OkStatus())
        << key << " after " << to_seconds(cluster_->get_simulator().now() - start_time) << " s";
    const auto reader = run_task(get_objects().open_object(make_context(), key));
    expect_ok(reader.ok() ? run_task((*reader)->read_stripe(0, get_deadline())).status() : reader.status());
    expect_ok(try_listing());
    expect_ok(run_task(get_objects().delete_object(make_context(), key)));
  }
};
INSTANTIATE_TEST_SUITE_P(RoundTrip, SlowLinkTest, testing::Values(300, 550, 800, 1000),
                         testing::PrintToStringParamName());

TEST_P(SlowLinkTest, RequestsSucceedBeforeAndAfterARestartOfANode) {
  start_cluster();
  cluster_->get_gateway_process(0).set_link_fault({.round_trip = 1ms * GetParam()});
  run_for(2s);
  expect_ok(run_task(get_objects().head_object(make_context(), campaign::RegisterClient::get_key_name(0))).status());
  for (int index = 0; index < 5; ++index) expect_service("first" + std::to_string(index));
  kill_node(0);
  restart_node(1);
  run_for(2s);
  for (int index = 0; index < 5; ++index) expect_service("second" + std::to_string(index));
}

TEST_F(CongestedLinkTest, ReadsSucceedAtARoundTripAboveTheKeepaliveTimeout) {
  start_cluster();
  cluster_->get_gateway_process(0).set_link_fault({.round_trip = 1800ms});
  run_for(2s);
  const Bytes key = campaign::RegisterClient::get_key_name(0);
  expect_ok(run_task(get_objects().head_object(make_context(), key)).status());
}

}  // namespace
}  // namespace tierq
