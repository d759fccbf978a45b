#include "net/rpc/handshake.h"

#include <gmock/gmock.h>

#include <deque>

#include "net/rpc/call.h"
#include "net/rpc/server.h"
#include "runtime/recording_connection.h"
#include "runtime/sim/simulator.h"

namespace tierq::rpc {
namespace {

using testing::HasSubstr;
using testing::Not;

constexpr const char* kServerAddress = "server:1";
constexpr const char* kMockAddress = "mock:1";
constexpr const char* kSecret = "the cluster secret";

struct PrivateRequest {
  static constexpr auto kType = static_cast<MessageType>(250);
  using Reply = EmptyReply;
  std::string text = "private text";
};

template <typename Body>
Bytes encode_body(const Body& body, MessageType type = Body::kType) {
  Bytes frame;
  encode_frame(frame, {type, kNoCall}, body);
  return frame;
}

template <typename Body>
Body decode_body(const Bytes& frame) {
  Body body;
  EXPECT_EQ(decode_message(parse_frame(frame).value_or(Frame{}).body, body), DecodeResult::kOk);
  return body;
}

// The client connects to a mock server, which records its frames and may forward them to the real server.
class HandshakeTest : public testing::Test {
 protected:
  HandshakeTest() {
    server.register_handler<PrivateRequest>([this](const PrivateRequest&, auto responder) {
      ++request_count;
      responder.send_reply({});
    });
    EXPECT_TRUE(server.listen(kServerAddress).ok());
  }

  // Returns the mock server's end of the new connection.
  RecordingConnection& start_call() {
    simulator.run_for(1s);
    calls.start_call(0, peer, {});
    simulator.run_for(1ms);
    return accepted.back();
  }

  void send_frame(const RecordingConnection& end, const Bytes& frame) {
    end.connection->send_frame(frame);
    simulator.run_for(1ms);
  }

  Status take_status() {
    const auto outcome = calls.take_outcome();
    return outcome ? outcome->result.status() : absl::DeadlineExceededError("no outcome");
  }

  // Forwards the frames of one call in both directions, and returns the mock server's connection to the real one.
  RecordingConnection& forward_call() {
    const RecordingConnection& inbound = start_call();
    RecordingConnection& outbound = forwarded.emplace_back(mock_process.connect(kServerAddress));
    std::size_t inbound_index = 0;
    std::size_t outbound_index = 0;
    for (int round_trip = 0; round_trip < 2; ++round_trip) {
      while (inbound_index < inbound.frames.size()) send_frame(outbound, inbound.frames[inbound_index++]);
      while (outbound_index < outbound.frames.size()) send_frame(inbound, outbound.frames[outbound_index++]);
    }
    return outbound;
  }

  void expect_only_hello(const RecordingConnection& end) {
    EXPECT_TRUE(absl::IsUnavailable(take_status()));
    EXPECT_EQ(end.frames.size(), 1);
    EXPECT_EQ(end.close_count, 1);
  }

  Simulator simulator;
  SimProcess& mock_process = simulator.add_process("mock");
  Server server{simulator.add_process("server"), kSecret};
  int request_count = 0;
  std::deque<RecordingConnection> accepted;
  std::deque<RecordingConnection> forwarded;
  std::unique_ptr<Listener> listener =
      *mock_process.listen(kMockAddress, [this](auto connection) { accepted.emplace_back(std::move(connection)); });
  Client client{simulator.add_process("client"), kSecret};
  Peer& peer = client.get_peer(kMockAddress);
  CallSet<PrivateRequest> calls{client};
};

TEST_F(HandshakeTest, SilentServerReceivesNoSecretAndNoRequest) {
  for (int count = 0; count < 5; ++count) start_call();
  for (const RecordingConnection& end : accepted) {
    for (const Bytes& frame : end.frames) {
      EXPECT_THAT(frame, Not(testing::AnyOf(HasSubstr(kSecret), HasSubstr(PrivateRequest{}.text))));
    }
  }
  EXPECT_FALSE(peer.check_responsive(200ms));
}

// The load generator's client, on a connection that needs no encryption.
TEST_F(HandshakeTest, AnonymousClientSendsNoRequestToAnUnverifiedServer) {
  Client load_client(simulator.add_process("load"), EncryptionKey{.secret = kSecret});
  CallSet<PrivateRequest> load_calls(load_client);
  load_calls.start_call(0, load_client.get_peer(kMockAddress), {});
  simulator.run_for(1ms);
  EXPECT_THAT(accepted.at(0).frames, testing::Each(Not(HasSubstr(PrivateRequest{}.text))));
}

TEST_F(HandshakeTest, AnonymousClientGetsNoClusterAccess) {
  Client load_client(mock_process, EncryptionKey{.secret = kSecret});
  Peer& server_peer = load_client.get_peer(kServerAddress);
  EXPECT_FALSE(simulator.run_task(call(server_peer, PrivateRequest{}, kNever)).ok());
  EXPECT_TRUE(server_peer.get_authentication_error().ok());
  EXPECT_EQ(request_count, 0);
}

TEST_F(HandshakeTest, ServerWithoutTheSecretReceivesOnlyTheHello) {
  const std::vector<std::function<Bytes(const Hello&)>> reply_factories = {
      [](const Hello&) { return Bytes(); }, [](const Hello&) { return encode_body(EmptyReply{}, MessageType::kReply); },
      [](const Hello&) { return encode_body(Challenge{}); },
      [](const Hello& hello) { return encode_body(Challenge{.proof = hello.secret_selector}); },
      [](const Hello& hello) {
        Challenge challenge{.nonce = "nonce", .server_endpoint = kMockAddress};
        challenge.proof = compute_handshake_mac("another secret", MacRole::kServer, hello, challenge);
        return encode_body(challenge);
      }};
  for (std::size_t index = 0; index < reply_factories.size(); ++index) {
    SCOPED_TRACE(index);
    const RecordingConnection& end = start_call();
    send_frame(end, reply_factories[index](decode_body<Hello>(end.frames.at(0))));
    expect_only_hello(end);
    EXPECT_EQ(absl::IsUnauthenticated(peer.get_authentication_error()), index >= 2);
  }
}

TEST_F(HandshakeTest, ClientRefusesAForwardedHandshake) {
  const RecordingConnection& outbound = forward_call();
  expect_only_hello(accepted.back());
  EXPECT_THAT(get_message(peer.get_authentication_error()), HasSubstr("mock:1 relays to the server at server:1"));
  send_frame(outbound, encode_body(PrivateRequest{}));
  EXPECT_EQ(outbound.close_count, 1);
  EXPECT_EQ(request_count, 0);
}

TEST_F(HandshakeTest, ProofCoversTheServersAddresses) {
  for (const auto field : {&Challenge::server_endpoint, &Challenge::advertised_address}) {
    const RecordingConnection& inbound = start_call();
    const RecordingConnection outbound(mock_process.connect(kServerAddress));
    send_frame(outbound, inbound.frames.at(0));
    auto challenge = decode_body<Challenge>(outbound.frames.at(0));
    challenge.*field = kMockAddress;
    send_frame(inbound, encode_body(challenge));
    expect_only_hello(inbound);
  }
}

TEST_F(HandshakeTest, RelayCannotTurnEncryptionOff) {
  server.set_advertised_address(kMockAddress);
  const RecordingConnection& inbound = start_call();
  auto hello = decode_body<Hello>(inbound.frames.at(0));
  const RecordingConnection outbound(mock_process.connect(kServerAddress));
  send_frame(outbound, encode_body(hello));
  auto challenge = decode_body<Challenge>(outbound.frames.at(0));
  challenge.is_encrypted = !challenge.is_encrypted;
  send_frame(inbound, encode_body(challenge));
  expect_only_hello(inbound);

  hello.needs_encryption = !hello.needs_encryption;
  const RecordingConnection altered(mock_process.connect(kServerAddress));
  send_frame(altered, encode_body(hello));
  EXPECT_THAT(altered.frames, testing::ElementsAre(encode_body(Challenge{})));
}

TEST_F(HandshakeTest, AdvertisedAddressMayForwardButItsFramesCannotBeReplayed) {
  server.set_advertised_address(kMockAddress);
  const RecordingConnection& outbound = forward_call();
  ASSERT_TRUE(take_status().ok());

  const RecordingConnection replay(mock_process.connect(kServerAddress));
  for (const Bytes& frame : accepted.back().frames) {
    EXPECT_THAT(frame, Not(HasSubstr(kSecret)));
    send_frame(replay, frame);
  }
  EXPECT_EQ(replay.close_count, 1);
  EXPECT_EQ(request_count, 1);

  accepted.clear();
  const RecordingConnection& inbound = start_call();
  send_frame(inbound, outbound.frames.at(0));
  expect_only_hello(inbound);
}

TEST_F(HandshakeTest, ServersProofIsNotAClientProof) {
  const RecordingConnection& outbound = forward_call();
  send_frame(outbound, encode_body(ClientProof{decode_body<Challenge>(outbound.frames.at(0)).proof}));
  EXPECT_EQ(outbound.close_count, 1);
}

TEST_F(HandshakeTest, ClientWithoutASecretGetsNoMac) {
  const RecordingConnection end(mock_process.connect(kServerAddress));
  send_frame(end, encode_body(Hello{.protocol_version = kProtocolVersion, .nonce = "nonce"}));
  EXPECT_THAT(end.frames, testing::ElementsAre(encode_body(Challenge{})));
  send_frame(end, encode_body(PrivateRequest{}));
  EXPECT_EQ(request_count, 0);
}

TEST_F(HandshakeTest, ServerProvesTheSecretThatTheClientSelects) {
  server.add_secret("the alternate secret", Access::kCluster);
  Client rotated(mock_process, "the alternate secret");
  EXPECT_TRUE(simulator.run_task(call(rotated.get_peer(kServerAddress), PrivateRequest{}, kNever)).ok());
}

TEST_F(HandshakeTest, QueuedRequestsAreBounded) {
  start_call();
  const PrivateRequest request{Bytes(8 * kMiB, 'x')};
  for (std::size_t size = 0; size < kMaxSendBacklog; size += request.text.size()) peer.send_one_way(request);
  simulator.run_for(1ms);
  expect_only_hello(accepted.back());
}

// RFC 4231, test case 2.
// The mock server changes the number of a client of 0.7.0, which would otherwise pass for upgraded.
TEST_F(HandshakeTest, ARelayCannotRaiseTheReleaseNumber) {
  for (const std::uint32_t forwarded_number : {7U, kReleaseNumber}) {
    Hello hello{.protocol_version = kProtocolVersion, .nonce = Bytes(kNonceSize, 'n'), .release_number = 7};
    hello.secret_selector = compute_handshake_mac(kSecret, MacRole::kSelector, hello);
    Hello forwarded_hello = hello;
    forwarded_hello.release_number = forwarded_number;
    const RecordingConnection& outbound = forwarded.emplace_back(mock_process.connect(kServerAddress));
    send_frame(outbound, encode_body(forwarded_hello));
    const auto challenge = decode_body<Challenge>(outbound.frames.at(0));
    const int earlier_count = request_count;
    send_frame(outbound, encode_body(ClientProof{compute_handshake_mac(kSecret, MacRole::kClient, hello, challenge)}));
    send_frame(outbound, encode_body(PrivateRequest{}));
    EXPECT_EQ(request_count - earlier_count, forwarded_number == 7 ? 1 : 0);
  }
}

TEST(HmacTest, MatchesThePublishedTestVector) {
  const Mac mac = compute_hmac_sha256("Jefe", "what do ya want for nothing?");
  EXPECT_EQ(fmt::format("{:02x}", fmt::join(mac, "")),
            "5bdcc146bf60754e6a042426089575c75a003f089d2739839dec58b964ec3843");
}

}  // namespace
}  // namespace tierq::rpc
