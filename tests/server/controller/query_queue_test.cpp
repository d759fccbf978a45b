#include "server/controller/query_queue.h"

#include <algorithm>
#include <cstdint>

#include "control/client/messages.h"
#include "net/rpc/call.h"
#include "runtime/signal.h"
#include "server/controller/test_cluster.h"

namespace tierq {
namespace {

TEST(QueryQueueTest, QueriesGetATenthOfTheThread) {
  Simulator simulator;
  SimProcess& process = simulator.add_process("controller");
  process.set_cpu({}, 1);
  QueryQueue queue(process);
  int run_count = 0;
  for (int index = 0; index < 100; ++index) {
    queue.add_query([&] {
      process.charge_cpu_time(10ms);
      ++run_count;
    });
  }
  simulator.run_for(5s);
  EXPECT_NEAR(run_count, 50, 2);
  simulator.run_for(6s);
  EXPECT_EQ(run_count, 100);
}

class LeaderLoadTest : public ControllerTest {
 protected:
  template <typename Request>
  Task<> repeat_call(rpc::Peer& leader, Request request) {
    SimProcess& process = simulator_.get_supervisor();
    while (true) {
      const bool is_ok = (co_await rpc::call(leader, request, process.now() + 2s)).ok();
      reply_count_ += is_ok ? 1 : 0;
      co_await sleep_for(process, is_ok ? 1ms : 500ms);
    }
  }

  Task<> request_confirmed_status(rpc::Peer& leader) {
    const auto reply = co_await rpc::call(leader, control::GetStatus{.needs_confirmation = true}, kNever);
    reply_count_ += reply.ok() && reply->silent_node_count == 0 ? 1 : 0;
  }

  Task<> request_confirmed_statuses(rpc::Peer& leader) {
    TaskScope requests;
    while (true) {
      requests.spawn(request_confirmed_status(leader));
      co_await sleep_for(simulator_.get_supervisor(), 5ms);
    }
  }

  rpc::Peer& get_leader_peer() { return client_.get_peer(access_.controller_addresses[wait_for_leader()]); }

  rpc::Client client_{simulator_.get_supervisor(), access_.admin_token};
  std::size_t reply_count_ = 0;
  TaskScope callers_;
};

// The size of its reply makes a listing of the nodes cost about 20 ms.
TEST_F(LeaderLoadTest, ExpensiveQueriesDelayNoFailureDetection) {
  start_cluster(10, 36);
  const std::size_t leader = wait_for_leader();
  controllers_[leader].process->set_cpu({.per_mib = 2s}, 1);
  for (int index = 0; index < 100; ++index) callers_.spawn(repeat_call(get_leader_peer(), control::ListNodes{}));
  simulator_.run_for(3s);
  kill_node(nodes_[5]);
  EXPECT_TRUE(wait_until([&] { return !controllers_[leader].controller->get_map().nodes[5].up; }, 1300ms));
  EXPECT_EQ(find_leader(), leader);
  EXPECT_GT(reply_count_, 10);
}

TEST_F(LeaderLoadTest, ConfirmedStatusesCostFewHeartbeats) {
  config_.groups_per_disk = 2;
  start_cluster(200, 1);
  const auto count_frames = [&] {
    const std::uint64_t initial_count = simulator_.get_network().get_frame_count();
    simulator_.run_for(2s);
    return simulator_.get_network().get_frame_count() - initial_count;
  };
  const std::uint64_t idle_count = count_frames();
  callers_.spawn(request_confirmed_statuses(get_leader_peer()));
  // A call is two frames, and 2,500 extra heartbeats per second are allowed.
  const std::uint64_t frame_count = count_frames();
  EXPECT_LT(frame_count - (2 * reply_count_), idle_count + (2 * 2 * 2500));
  EXPECT_GT(reply_count_, 200);
}

}  // namespace
}  // namespace tierq
