#include <absl/cleanup/cleanup.h>
#include <gtest/gtest.h>
#include <sys/resource.h>

#include <boost/asio/ip/tcp.hpp>
#include <deque>

#include "net/rpc/call.h"
#include "net/rpc/handshake.h"
#include "net/rpc/server.h"
#include "runtime/real/real_runtime.h"
#include "runtime/signal.h"
#include "runtime/tcp/address.h"

namespace tierq::rpc {
namespace {

struct Download {
  static constexpr auto kType = static_cast<MessageType>(251);
  using Reply = std::string;
  std::uint32_t size = 0;
};

class AnonymousBudgetTest : public testing::Test {
 protected:
  void SetUp() override {
    server.register_handler<Download>(
        [this](const Download& request, auto responder) {
          responder.send_reply(std::string(request.size, 'x'));
          max_backlog = std::max(max_backlog, server.get_send_backlog(responder.get_session_id()));
        },
        Access::kPublic);
    server.set_close_handler([this](SessionId /*id*/) { ++closed_count; });
    ASSERT_TRUE(server.listen("127.0.0.1:0").ok());
  }

  boost::asio::ip::tcp::socket& open_connection() {
    sockets.emplace_back(runtime.get_io_context()).connect(resolve_address(server.get_address()).value());
    return sockets.back();
  }

  template <typename Body>
  static void send_frame(boost::asio::ip::tcp::socket& socket, const Body& body, CallId call_id) {
    Bytes frame;
    encode_frame(frame, {Body::kType, call_id}, body);
    socket.send(boost::asio::buffer(wire::encode(frame)));
  }

  void wait_for_closes(std::size_t count) {
    for (const TimePoint deadline = runtime.now() + kAuthenticationTimeout / 2;
         closed_count < count && runtime.now() < deadline;)
      runtime.run_task(sleep_for(runtime, 1ms));
  }

  RealRuntime runtime;
  Server server{runtime, "secret"};
  std::deque<boost::asio::ip::tcp::socket> sockets;
  std::size_t closed_count = 0;
  std::size_t max_backlog = 0;
};

TEST_F(AnonymousBudgetTest, UnreadRepliesCountTowardsTheBudget) {
  auto& socket = open_connection();
  send_frame(socket, Hello{.protocol_version = kProtocolVersion}, kNoCall);
  for (int count = 0; count < 100; ++count) send_frame(socket, Download{kMiB}, 1);
  wait_for_closes(1);
  EXPECT_EQ(closed_count, 1);
  EXPECT_LT(max_backlog, kMaxAnonymousBufferSize + (2 * kMiB));
}

TEST_F(AnonymousBudgetTest, ConnectionsLeaveMostDescriptorsFree) {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  const absl::Cleanup restore_limit = [&] { setrlimit(RLIMIT_NOFILE, &limit); };
  const rlimit low_limit{.rlim_cur = 200, .rlim_max = limit.rlim_max};
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &low_limit), 0);
  while (sockets.size() < 80) open_connection();
  wait_for_closes(30);
  EXPECT_EQ(closed_count, 30);
}

}  // namespace
}  // namespace tierq::rpc
