#include <gtest/gtest-spi.h>

#include "server/node/cluster_fixture.h"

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

using KnownIssueSlowLink = ClusterFixture;

TEST_F(KnownIssueSlowLink, ReadsSucceedAtARoundTripAboveHalfASecond) {
  start_cluster();
  cluster_->get_gateway_process(0).set_link_fault({.round_trip = 550ms});
  run_for(2s);
  const Bytes key = campaign::RegisterClient::get_key_name(0);
  EXPECT_NONFATAL_FAILURE(expect_ok(run_task(get_objects().head_object(make_context(), key)).status()), "UNAVAILABLE");
}

}  // namespace
}  // namespace tierq
