#include <gtest/gtest.h>

#include <algorithm>
#include <deque>
#include <string>
#include <vector>

#include "net/rpc/call.h"
#include "net/rpc/server.h"
#include "runtime/sim/simulator.h"

namespace tierq::rpc {
namespace {

constexpr const char* kSecret = "secret";
constexpr Duration kSilenceTimeout = 40ms;

struct Transfer {
  static constexpr auto kType = static_cast<MessageType>(250);
  using Reply = std::string;
  std::string data;
  std::uint64_t reply_size = 0;
};

class RpcLinkCapacityTest : public testing::Test {
 protected:
  void connect_servers(std::size_t count) {
    while (servers_.size() < count) {
      SimProcess& process = simulator_.add_process("server" + std::to_string(servers_.size()));
      Server& server = servers_.emplace_back(process, kSecret);
      server.register_handler<Transfer>(
          [](const Transfer& request, auto responder) { responder.send_reply(std::string(request.reply_size, 'x')); });
      ASSERT_TRUE(server.listen("127.0.0.1:1").ok());
      processes_.push_back(&process);
      peers_.push_back(&client_.get_peer(server.get_address()));
      ASSERT_TRUE(simulator_.run_task(call(*peers_.back(), Transfer{}, client_process_.now() + 1s)).ok());
    }
  }

  std::size_t count_responsive_peers() {
    return std::ranges::count_if(peers_, [](Peer* peer) { return peer->check_responsive(kSilenceTimeout); });
  }

  // Checks the peers every 10 ms. Returns the time until all are responsive, or `timeout`.
  Duration wait_until_all_responsive(Duration timeout) {
    const TimePoint start_time = simulator_.now();
    while (count_responsive_peers() < peers_.size() && simulator_.now() < start_time + timeout)
      simulator_.run_for(10ms);
    return simulator_.now() - start_time;
  }

  void expect_responsive_during(const Transfer& request) {
    CallSet<Transfer> calls(client_);
    for (Peer* peer : peers_) calls.start_call(0, *peer, request);
    while (calls.get_pending_count() > 0) {
      ASSERT_EQ(count_responsive_peers(), peers_.size());
      const auto outcome = simulator_.run_task(calls.wait_for_outcome(client_process_.now() + 10ms));
      ASSERT_TRUE(!outcome || outcome->result.ok());
    }
  }

  // Leaves an unanswered call at each peer.
  void start_partition(Duration duration) {
    client_process_.set_isolation(Isolation::kTwoWay);
    CallSet<Transfer> calls(client_);
    for (Peer* peer : peers_) calls.start_call(0, *peer, {});
    simulator_.run_for(kSilenceTimeout);
    for (const TimePoint end_time = simulator_.now() + duration; simulator_.now() < end_time; simulator_.run_for(10ms))
      count_responsive_peers();
    ASSERT_EQ(count_responsive_peers(), 0);
  }

  Simulator simulator_;
  SimProcess& client_process_ = simulator_.add_process("client");
  std::vector<SimProcess*> processes_;
  std::deque<Server> servers_;
  Client client_{client_process_, kSecret};
  std::vector<Peer*> peers_;
};

TEST_F(RpcLinkCapacityTest, PeersStayResponsiveWhileTheirRepliesQueueBehindEachOther) {
  connect_servers(6);
  client_process_.set_link_capacity({.bits_per_second = 50e6, .queue_length = 2000});
  expect_responsive_during({.reply_size = 256 * kKiB});
}

TEST_F(RpcLinkCapacityTest, PeersStayResponsiveWhileTheRequestsQueueBehindEachOther) {
  connect_servers(6);
  client_process_.set_link_capacity({.bits_per_second = 50e6, .queue_length = 2000});
  expect_responsive_during({.data = std::string(256 * kKiB, 'x')});
}

TEST_F(RpcLinkCapacityTest, FramesThatOutlastTheKeepaliveTimeoutEndNoConnection) {
  connect_servers(1);
  processes_[0]->set_link_capacity({.bits_per_second = 2e6});
  expect_responsive_during({.data = std::string(kMiB, 'x'), .reply_size = kMiB});
  EXPECT_EQ(peers_[0]->get_disconnect_count(), 0);
}

TEST_F(RpcLinkCapacityTest, SlowTransferOfAnotherPeerDoesNotHideAPause) {
  connect_servers(3);
  processes_[0]->set_link_capacity({.bits_per_second = 2e6});
  processes_[1]->pause();
  CallSet<Transfer> calls(client_);
  calls.start_call(0, *peers_[0], {.reply_size = kMiB});
  calls.start_call(1, *peers_[1], {});
  for (Duration time{}; time < kSilenceTimeout; time += 10ms) {
    EXPECT_EQ(count_responsive_peers(), 3);
    calls.start_call(2, *peers_[2], {});
    simulator_.run_for(10ms);
  }
  EXPECT_FALSE(peers_[1]->check_responsive(kSilenceTimeout));
}

TEST_F(RpcLinkCapacityTest, PeerThatStopsWithinAFrameIsUnresponsive) {
  connect_servers(1);
  processes_[0]->set_link_capacity({.bits_per_second = 10e6, .queue_length = 1});
  CallSet<Transfer> calls(client_);
  calls.start_call(0, *peers_[0], {.reply_size = kMiB});
  simulator_.run_for(100ms);
  processes_[0]->pause();
  for (Duration time{}; time <= kSilenceTimeout; time += 10ms, simulator_.run_for(10ms)) count_responsive_peers();
  EXPECT_EQ(count_responsive_peers(), 0);
}

// One ping or handshake packet for each peer takes 2 s.
TEST_F(RpcLinkCapacityTest, ReconnectionsDoNotKeepALinkSaturated) {
  connect_servers(100);
  client_process_.set_link_capacity({.bits_per_second = 800e3, .segment_overhead = 2000});
  start_partition(5s);
  client_process_.set_isolation(Isolation::kNone);
  EXPECT_LT(wait_until_all_responsive(2min), 30s);
}

TEST_F(RpcLinkCapacityTest, ManySilentPeersAreRarelyReconnectedAndReturnAtOnce) {
  connect_servers(100);
  start_partition(30s);
  std::uint64_t disconnect_count = 0;
  for (const Peer* peer : peers_) disconnect_count += peer->get_disconnect_count();
  EXPECT_LT(disconnect_count, 4 * peers_.size());
  client_process_.set_isolation(Isolation::kNone);
  EXPECT_LE(wait_until_all_responsive(1min), 200ms);
}

}  // namespace
}  // namespace tierq::rpc
