#include <gmock/gmock.h>

#include <deque>

#include "net/rpc/call.h"
#include "net/rpc/server.h"
#include "runtime/recording_connection.h"
#include "runtime/sim/simulator.h"

namespace tierq::rpc {
namespace {

constexpr const char* kAddress = "server:1";
constexpr const char* kSecret = "secret";

template <std::uint8_t Type, typename ReplyType = std::string>
struct TestRequest {
  static constexpr auto kType = static_cast<MessageType>(Type);
  using Reply = ReplyType;
  std::string text;
};

using Echo = TestRequest<250>;
using EchoWithWrongReply = TestRequest<250, bool>;
using PublicEcho = TestRequest<251>;
using Deferred = TestRequest<252>;
using Unregistered = TestRequest<253>;

struct EchoOfView {
  static constexpr auto kType = Echo::kType;
  using Reply = std::string;
  SharedView data;
};

enum class OldColor : std::uint8_t { kRed, kMaxValue = kRed };
enum class NewColor : std::uint8_t { kRed, kBlue, kMaxValue = kBlue };

template <typename Color>
struct Paint {
  static constexpr auto kType = static_cast<MessageType>(249);
  using Reply = EmptyReply;
  Color color{};
};

template <typename Body>
Bytes make_frame(const Body& body, MessageType type = Body::kType) {
  Bytes frame;
  encode_frame(frame, {type, 1}, body);
  return frame;
}

class RpcTest : public testing::Test {
 protected:
  RpcTest() { start_server(); }

  void start_server() {
    const auto echo_text = [](const auto& request, auto responder) { responder.send_reply(request.text); };
    server.emplace(server_process, kSecret);
    server->register_handler<Echo>(echo_text);
    server->register_handler<PublicEcho>(echo_text, Access::kPublic);
    server->register_handler<Deferred>([this](const Deferred&, auto responder) { deferred.push_back(responder); });
    server->set_close_handler([this](SessionId id) { closed_sessions.push_back(id); });
    ASSERT_TRUE(server->listen(kAddress).ok());
  }

  void crash_server(CrashKind kind) {
    server_process.crash(kind);
    server.reset();
  }

  void restart_server() {
    server_process.restart();
    start_server();
  }

  template <typename Request>
  Result<typename Request::Reply> run_call(Peer& target, Request request, Duration timeout = 1s) {
    return simulator.run_task(call(target, std::move(request), client_process.now() + timeout));
  }

  Status check_echo() {
    const auto reply = run_call(peer, Echo{"text"}, 100ms);
    if (reply.ok()) EXPECT_EQ(*reply, "text");
    return reply.status();
  }

  // Returns how long it takes until `check_responsive`, called every 10 ms, returns `expected`; 10 s if it never does.
  Duration measure_time_until_responsive(bool expected) {
    const TimePoint start = simulator.now();
    while (peer.check_responsive(200ms) != expected && simulator.now() < start + 10s) simulator.run_for(10ms);
    return simulator.now() - start;
  }

  Simulator simulator;
  SimProcess& server_process = simulator.add_process("server");
  SimProcess& client_process = simulator.add_process("client");
  std::vector<Responder<Deferred>> deferred;
  std::vector<SessionId> closed_sessions;
  std::optional<Server> server;
  Client client{client_process, kSecret};
  Peer& peer = client.get_peer(kAddress);
};

TEST_F(RpcTest, EchoesBodiesThatAreSentWithoutACopy) {
  ASSERT_TRUE(check_echo().ok());
  const std::string text = "first" + std::string(kMinGatheredSize, 'x') + "last";
  EXPECT_TRUE(run_call(peer, EchoOfView{{text}}).value_or("") == text);
}

TEST_F(RpcTest, ClosesAnonymousAndIdleTenantConnections) {
  server->register_handler<Unregistered>(
      [this](const auto&, auto responder) { responder.send_error(server->admit_tenant(responder.get_session_id())); },
      Access::kPublic);
  Client anonymous(client_process, "");
  Client tenant(client_process, "");
  ASSERT_TRUE(check_echo().ok());
  ASSERT_TRUE(run_call(anonymous.get_peer(kAddress), PublicEcho{}).ok());
  std::ignore = run_call(tenant.get_peer(kAddress), Unregistered{});
  simulator.run_for(kAuthenticationTimeout - 1s);
  EXPECT_EQ(closed_sessions.size(), 0);
  simulator.run_for(kTenantIdlePeriod);
  EXPECT_EQ(anonymous.get_peer(kAddress).get_disconnect_count(), 1);
  EXPECT_EQ(tenant.get_peer(kAddress).get_disconnect_count(), 0);
  simulator.run_for(kTenantIdlePeriod);
  EXPECT_EQ(tenant.get_peer(kAddress).get_disconnect_count(), 1);
  EXPECT_EQ(peer.get_disconnect_count(), 0);
}

TEST_F(RpcTest, AnonymousConnectionsCannotKeepAClusterProcessOut) {
  std::deque<Client> clients;
  while (clients.size() < kMaxAnonymousSessionCount + 10) {
    clients.emplace_back(client_process, "").get_peer(kAddress).send_one_way(PublicEcho{});
  }
  simulator.run_for(1s);
  EXPECT_EQ(closed_sessions.size(), 10);
  EXPECT_TRUE(check_echo().ok());
}

TEST_F(RpcTest, MatchesRepliesAndErrorsThatArriveOutOfOrder) {
  CallSet<Deferred> calls(client);
  calls.start_call(10, peer, {});
  calls.start_call(11, peer, {});
  simulator.run_for(1ms);
  ASSERT_EQ(deferred.size(), 2U);
  deferred[1].send_reply("second");
  deferred[0].send_error(make_busy_status("queue full", 7ms));
  const auto reply = simulator.run_task(calls.wait_for_outcome(kNever));
  const auto error = simulator.run_task(calls.wait_for_outcome(kNever));
  ASSERT_TRUE(reply && error);
  EXPECT_EQ(reply->tag, 11U);
  EXPECT_EQ(reply->result.value_or(""), "second");
  EXPECT_EQ(error->tag, 10U);
  EXPECT_EQ(error->result.status(), make_busy_status("queue full", 7ms));
  EXPECT_FALSE(simulator.run_task(calls.wait_for_outcome(kNever)));
}

TEST_F(RpcTest, ReplyAfterTheDeadlineDoesNotAnswerALaterCall) {
  EXPECT_TRUE(absl::IsDeadlineExceeded(run_call(peer, Deferred{}).status()));
  EXPECT_EQ(simulator.now(), TimePoint(1s));
  deferred.at(0).send_reply("late");
  EXPECT_TRUE(check_echo().ok());
}

TEST_F(RpcTest, OneWayRequestGetsNoReply) {
  peer.send_one_way(Deferred{});
  simulator.run_for(1ms);
  const std::uint64_t frame_count = simulator.get_network().get_frame_count();
  deferred.at(0).send_reply("ignored");
  EXPECT_EQ(simulator.get_network().get_frame_count(), frame_count);
}

TEST_F(RpcTest, ClusterRequestsNeedTheExactSecret) {
  for (const std::string secret : {"", "secre", "secreT", "secret2"}) {
    Client outsider(client_process, secret);
    EXPECT_EQ(run_call(outsider.get_peer(kAddress), PublicEcho{"text"}).ok(), secret.empty()) << secret;
    simulator.run_for(1s);
    EXPECT_TRUE(absl::IsUnavailable(run_call(outsider.get_peer(kAddress), Deferred{}).status())) << secret;
  }
  EXPECT_TRUE(deferred.empty());
}

TEST_F(RpcTest, MalformedFrameClosesOnlyItsConnection) {
  const Bytes hello = make_frame(Hello{kProtocolVersion});
  const Bytes echo = make_frame(PublicEcho{"text"});
  const std::vector<std::vector<Bytes>> sequences = {
      {""},
      {echo},
      {hello.substr(0, hello.size() - 1)},
      {make_frame(Hello{kProtocolVersion + 1})},
      {hello, hello},
      {hello, make_frame(ClientProof{})},
      {hello, echo.substr(0, 5)},
      {hello, echo.substr(0, echo.size() - 1)},
      {hello, echo + "x"},
      {hello, make_frame(std::uint32_t{1}, PublicEcho::kType)},
      {hello, make_frame(EmptyReply{}, MessageType::kReply)},
  };
  for (std::size_t index = 0; index < sequences.size(); ++index) {
    SCOPED_TRACE(index);
    const RecordingConnection raw(client_process.connect(kAddress));
    for (const Bytes& frame : sequences[index]) raw.connection->send_frame(frame);
    raw.connection->send_frame(echo);
    simulator.run_for(1ms);
    EXPECT_EQ(raw.close_count, 1);
    EXPECT_TRUE(raw.frames.empty());
    EXPECT_TRUE(check_echo().ok());
  }
  EXPECT_EQ(peer.get_disconnect_count(), 0U);
  EXPECT_EQ(closed_sessions.size(), sequences.size());
}

TEST_F(RpcTest, UnknownTypeOrEnumValueFailsOnlyItsCall) {
  using OldReply = TestRequest<254, OldColor>;
  using NewReply = TestRequest<254, NewColor>;
  server->register_handler<NewReply>([](const auto&, auto responder) { responder.send_reply(NewColor::kBlue); });
  server->register_handler<Paint<OldColor>>([](const auto&, auto responder) { responder.send_reply({}); });
  peer.send_one_way(Unregistered{});
  EXPECT_TRUE(absl::IsUnimplemented(run_call(peer, Unregistered{}).status()));
  EXPECT_TRUE(absl::IsUnimplemented(run_call(peer, OldReply{}).status()));
  EXPECT_TRUE(absl::IsUnimplemented(run_call(peer, Paint<NewColor>{NewColor::kBlue}).status()));
  EXPECT_TRUE(run_call(peer, Paint<NewColor>{NewColor::kRed}).ok());
  EXPECT_EQ(peer.get_disconnect_count(), 0U);
}

TEST_F(RpcTest, NoRequestOrReplyWithAFlippedBitIsAccepted) {
  simulator.get_network().set_config({.corruption_probability = 0.05});
  int success_count = 0;
  for (int index = 0; index < 2000; ++index) {
    const std::string text = std::to_string(index) + std::string(index % 2 == 0 ? 100 : kMinGatheredSize, 'x');
    const auto reply = run_call(peer, EchoOfView{{text}}, 5ms);
    if (reply.ok()) ASSERT_TRUE(*reply == text) << index;
    success_count += reply.ok() ? 1 : 0;
    simulator.run_for(reply.ok() ? 0ms : 50ms);
  }
  EXPECT_GT(success_count, 1500);
  EXPECT_GT(peer.get_disconnect_count(), 100U);
}

TEST_F(RpcTest, MalformedReplyFailsTheCall) {
  EXPECT_TRUE(absl::IsUnavailable(run_call(peer, EchoWithWrongReply{"text"}).status()));
  EXPECT_EQ(peer.get_disconnect_count(), 1U);
}

TEST_F(RpcTest, ReplyToAClosedSessionIsDiscarded) {
  peer.send_one_way(Echo{});
  CallSet<Deferred> calls(client);
  calls.start_call(0, peer, {});
  simulator.run_for(1ms);
  simulator.get_network().reset_connections(client_process);
  simulator.run_for(1s);
  EXPECT_THAT(closed_sessions, testing::ElementsAre(deferred.at(0).get_session_id()));
  ASSERT_TRUE(check_echo().ok());
  const std::uint64_t frame_count = simulator.get_network().get_frame_count();
  deferred.at(0).send_reply("late");
  EXPECT_EQ(simulator.get_network().get_frame_count(), frame_count);
}

TEST_F(RpcTest, KillFailsPendingCallsAndTheClientReconnects) {
  CallSet<Deferred> calls(client);
  calls.start_call(0, peer, {});
  simulator.run_for(1ms);
  crash_server(CrashKind::kKill);
  const auto outcome = simulator.run_task(calls.wait_for_outcome(client_process.now() + 1ms));
  ASSERT_TRUE(outcome);
  EXPECT_TRUE(absl::IsUnavailable(outcome->result.status()));
  EXPECT_FALSE(peer.check_responsive(200ms));
  restart_server();
  EXPECT_LE(measure_time_until_responsive(true), 100ms);
  EXPECT_TRUE(check_echo().ok());
}

TEST_F(RpcTest, SlowNetworkLeavesThePeerResponsiveUntilItPauses) {
  ASSERT_TRUE(check_echo().ok());
  server_process.set_link_fault({.round_trip = 80ms});
  int unresponsive_count = 0;
  for (int step = 0; step < 500; ++step) {
    // The caller gives up before any reply arrives, as a lookup does once it has its quorum.
    run_call(peer, Echo{"text"}, 10ms).IgnoreError();
    if (step >= 100 && !peer.check_responsive(40ms)) ++unresponsive_count;
  }
  EXPECT_EQ(unresponsive_count, 0);
  server_process.pause();
  simulator.run_for(100ms);
  run_call(peer, Echo{"text"}, 10ms).IgnoreError();
  EXPECT_LT(measure_time_until_responsive(false), 1s);
}

TEST_F(RpcTest, SlowHandlerLeavesThePeerResponsive) {
  CallSet<Deferred> calls(client);
  calls.start_call(0, peer, {});
  EXPECT_EQ(measure_time_until_responsive(false), 10s);
}

TEST_F(RpcTest, PausedServerIsUnresponsiveUntilItResumes) {
  ASSERT_TRUE(check_echo().ok());
  server_process.pause();
  CallSet<Echo> calls(client);
  calls.start_call(0, peer, {});
  EXPECT_EQ(measure_time_until_responsive(false), 200ms);
  EXPECT_EQ(measure_time_until_responsive(true), 10s);
  server_process.resume();
  EXPECT_LE(measure_time_until_responsive(true), 100ms);
}

TEST_F(RpcTest, PauseOfTheClientEndsNoConnection) {
  CallSet<Echo> calls(client);
  calls.start_call(0, peer, {});
  client_process.pause();
  simulator.run_for(5s);
  client_process.resume();
  EXPECT_TRUE(peer.check_responsive(200ms));
  EXPECT_TRUE(check_echo().ok());
  EXPECT_EQ(peer.get_disconnect_count(), 0U);
}

TEST_F(RpcTest, RecoversSoonAfterAPowerLoss) {
  ASSERT_TRUE(check_echo().ok());
  crash_server(CrashKind::kPowerLoss);
  EXPECT_TRUE(absl::IsDeadlineExceeded(check_echo()));
  EXPECT_LE(measure_time_until_responsive(false), 200ms);
  EXPECT_EQ(measure_time_until_responsive(true), 10s);
  EXPECT_GT(peer.get_disconnect_count(), 0U);
  restart_server();
  EXPECT_LE(measure_time_until_responsive(true), 200ms);
  EXPECT_TRUE(check_echo().ok());
}

TEST_F(RpcTest, EveryReplyIsRightUnderLossReorderingAndResets) {
  simulator.get_network().set_config({.loss_probability = 0.05, .reorder_probability = 0.2, .reset_probability = 0.01});
  int success_count = 0;
  for (int index = 0; index < 2000; ++index) {
    const auto reply = run_call(peer, Echo{std::to_string(index)}, 5ms);
    if (reply.ok()) ASSERT_EQ(*reply, std::to_string(index));
    success_count += reply.ok() ? 1 : 0;
    simulator.run_for(reply.ok() ? 0ms : 50ms);
  }
  EXPECT_GT(success_count, 1000);
  EXPECT_GT(peer.get_disconnect_count(), 0U);
}

}  // namespace
}  // namespace tierq::rpc
