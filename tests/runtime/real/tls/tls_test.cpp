#include <gmock/gmock.h>
#include <openssl/pem.h>

#include <boost/asio/write.hpp>
#include <deque>

#include "cli/cluster/certificate.h"
#include "net/rpc/call.h"
#include "net/rpc/server.h"
#include "runtime/real/real_runtime.h"
#include "runtime/tcp/address.h"
#include "runtime/tls/tls_stream.h"
#include "support/temporary_directory.h"

namespace tierq {
namespace {

using boost::asio::ip::tcp;
using testing::HasSubstr;

constexpr const char* kSecret = "the cluster secret";
constexpr const char* kText = "a tenant's object";

template <std::uint8_t Type>
struct EchoRequest {
  static constexpr auto kType = static_cast<MessageType>(Type);
  using Reply = std::string;
  SharedView data;
};
using Echo = EchoRequest<250>;
using PublicEcho = EchoRequest<251>;

// Forwards the bytes of the connections that it accepts, records them, and may flip a bit or end a stream.
class Relay {
 public:
  Relay(boost::asio::io_context& context, const std::string& address, const std::string& target)
      : acceptor_(context, *resolve_address(address)), target_(*resolve_address(target)) {
    accept_connection();
  }

  [[nodiscard]] std::string get_address() const { return format_endpoint(acceptor_.local_endpoint()); }
  [[nodiscard]] const Bytes& get_traffic() const { return traffic_; }

  // `offset` counts the bytes of both directions from now on.
  void flip_bit_at(std::size_t offset) { flip_offset_ = traffic_.size() + offset; }
  void end_stream_at(std::size_t offset) { end_offset_ = traffic_.size() + offset; }

 private:
  void accept_connection() {
    acceptor_.async_accept([this](boost::system::error_code error, tcp::socket socket) {
      if (error) return;
      tcp::socket& downstream = sockets_.emplace_back(std::move(socket));
      tcp::socket& upstream = sockets_.emplace_back(acceptor_.get_executor());
      upstream.connect(target_);
      forward_bytes(downstream, upstream);
      forward_bytes(upstream, downstream);
      accept_connection();
    });
  }

  // NOLINTNEXTLINE(misc-no-recursion): each call comes from the event loop.
  void forward_bytes(tcp::socket& source, tcp::socket& target) {
    const auto buffer = std::make_shared<Bytes>(256 * kKiB, '\0');
    source.async_read_some(boost::asio::buffer(*buffer), [&, buffer](boost::system::error_code error, size_t size) {
      if (error == boost::asio::error::operation_aborted) return;
      if (error) {
        std::ignore = target.close(error);
        return;
      }
      if (flip_offset_ - traffic_.size() < size) (*buffer)[flip_offset_ - traffic_.size()] ^= 1;
      const bool is_last = end_offset_ - traffic_.size() < size;
      if (is_last) size = std::exchange(end_offset_, Bytes::npos) - traffic_.size();
      traffic_.append(*buffer, 0, size);
      boost::asio::async_write(target, boost::asio::buffer(*buffer, size),
                               [&, buffer, is_last](auto write_error, size_t) {
                                 if (is_last) {
                                   std::ignore = target.shutdown(tcp::socket::shutdown_send, write_error);
                                 } else if (!write_error) {
                                   forward_bytes(source, target);
                                 }
                               });
    });
  }

  tcp::acceptor acceptor_;
  Endpoint target_;
  std::deque<tcp::socket> sockets_;
  Bytes traffic_;
  std::size_t flip_offset_ = Bytes::npos;
  std::size_t end_offset_ = Bytes::npos;
};

// The client and the server have a network each, so that their settings can differ, and share one event loop.
class NetworkRuntime final : public Runtime {
 public:
  explicit NetworkRuntime(RealRuntime& base) : base_(base), network_(base.get_event_loop(), base.get_logger()) {}

  [[nodiscard]] TimePoint now() const override { return base_.now(); }
  [[nodiscard]] WallTime get_wall_time() const override { return base_.get_wall_time(); }
  [[nodiscard]] const LoopMeter& get_loop_meter() const override { return base_.get_loop_meter(); }
  TimerQueue& get_timers() override { return base_.get_timers(); }
  Random& get_random() override { return base_.get_random(); }
  Bytes generate_secret(std::size_t byte_count) override { return base_.generate_secret(byte_count); }
  spdlog::logger& get_logger() override { return base_.get_logger(); }
  std::unique_ptr<Connection> connect(const std::string& address) override { return network_.connect(address); }
  Result<std::unique_ptr<Listener>> listen(const std::string& address, AcceptHandler on_accept) override {
    return network_.listen(address, std::move(on_accept));
  }

  TcpNetwork& get_network() { return network_; }

 private:
  RealRuntime& base_;
  TcpNetwork network_;
};

class TlsTest : public testing::Test {
 protected:
  TlsTest() {
    const auto echo_data = [this](const auto& request, auto responder) {
      ++request_count;
      responder.send_reply(std::string(request.data.bytes));
    };
    server.register_handler<Echo>(echo_data);
    server.register_handler<PublicEcho>(echo_data, rpc::Access::kPublic);
    server.set_tenant_key_finder([this](std::string_view key) { return key == "access" ? &tenant_secret : nullptr; });
    EXPECT_TRUE(server.listen("127.0.0.1:0").ok());
    start_relay("127.0.0.1:0");
  }

  void start_relay(const std::string& address) {
    relay.emplace(runtime.get_io_context(), address, server.get_address());
    server.set_advertised_address(relay->get_address());
  }

  TlsFiles create_files(const std::string& name) {
    const std::string prefix = directory.get_path() / name;
    TlsFiles files{prefix + ".pem", prefix + ".pem", prefix + ".key"};
    EXPECT_TRUE(write_loopback_certificate(files).ok());
    return files;
  }

  void set_modes(EncryptionMode client_mode, EncryptionMode server_mode) {
    client_runtime.get_network().set_encryption_mode(client_mode);
    runtime.set_encryption_mode(server_mode);
  }

  template <typename Request = Echo>
  Status check_echo(rpc::Client& sender, const std::string& text = kText, const std::string& address = {}) {
    rpc::Peer& peer = sender.get_peer(address.empty() ? relay->get_address() : address);
    const auto reply = runtime.run_task(rpc::call(peer, Request{{text}}, runtime.now() + 60s));
    EXPECT_TRUE(!reply.ok() || *reply == text);
    return reply.status();
  }

  void expect_encrypted_echoes() {
    for (const std::size_t size : {0UL, 16 * kKiB, 15 * kMiB, 1UL}) {
      ASSERT_TRUE(check_echo(client, kText + std::string(size, 'x')).ok()) << size;
    }
    EXPECT_FALSE(is_text_visible());
  }

  [[nodiscard]] bool is_text_visible() const { return relay->get_traffic().find(kText) != Bytes::npos; }

  TemporaryDirectory directory;
  RealRuntime runtime;
  NetworkRuntime client_runtime{runtime};
  std::string tenant_secret = "a tenant's secret key";
  int request_count = 0;
  rpc::Server server{runtime, kSecret};
  std::optional<Relay> relay;
  rpc::Client client{client_runtime, kSecret};
};

TEST_F(TlsTest, LoopbackIsPlainByDefault) {
  ASSERT_TRUE(check_echo(client).ok());
  EXPECT_TRUE(is_text_visible());
}

TEST_F(TlsTest, ClientAloneCanDemandEncryption) {
  set_modes(EncryptionMode::kAlways, EncryptionMode::kOff);
  expect_encrypted_echoes();
}

TEST_F(TlsTest, ServerAloneCanDemandEncryption) {
  set_modes(EncryptionMode::kOff, EncryptionMode::kAlways);
  server.set_advertised_address({});
  expect_encrypted_echoes();
}

TEST_F(TlsTest, PingDuringTheHandshakeEndsNoConnection) {
  set_modes(EncryptionMode::kAlways, EncryptionMode::kAlways);
  rpc::Peer& peer = client.get_peer(relay->get_address());
  peer.send_one_way(Echo{});
  peer.check_responsive(0s);
  EXPECT_TRUE(check_echo(client).ok());
  EXPECT_EQ(peer.get_disconnect_count(), 0);
}

TEST_F(TlsTest, TenantsKeyEncryptsButGrantsNoClusterAccess) {
  set_modes(EncryptionMode::kAlways, EncryptionMode::kAlways);
  rpc::Client tenant(client_runtime, rpc::EncryptionKey{"access", tenant_secret});
  rpc::Client wrong_tenant(client_runtime, rpc::EncryptionKey{"access", kSecret});
  EXPECT_TRUE(check_echo<PublicEcho>(tenant).ok());
  EXPECT_FALSE(check_echo(tenant).ok());
  EXPECT_THAT(get_message(check_echo<PublicEcho>(wrong_tenant)), HasSubstr("tenant's key is wrong"));
  EXPECT_EQ(request_count, 1);
  EXPECT_FALSE(is_text_visible());
}

TEST_F(TlsTest, TenantVerifiesAGatewayOnLoopbackToo) {
  rpc::Client tenant(client_runtime, rpc::EncryptionKey{"access", "a key that the server lacks"});
  EXPECT_FALSE(check_echo<PublicEcho>(tenant).ok());
  EXPECT_FALSE(is_text_visible());
}

TEST_F(TlsTest, IncompleteFramesOfAnonymousConnectionsShareOneBudget) {
  Bytes hello;
  rpc::encode_frame(hello, {}, rpc::Hello{.protocol_version = kProtocolVersion});
  constexpr std::size_t kPartSize = rpc::kMaxPublicFrameSize / 16 * 15;
  const Bytes stream =
      wire::encode(hello) + wire::encode(std::uint32_t{rpc::kMaxPublicFrameSize}) + Bytes(kPartSize, 'x');
  int close_count = 0;
  server.set_close_handler([&](rpc::SessionId) { ++close_count; });
  std::deque<tcp::socket> sockets;
  while (sockets.size() * kPartSize <= rpc::kMaxAnonymousBufferSize) {
    sockets.emplace_back(runtime.get_io_context()).connect(*resolve_address(server.get_address()));
    boost::asio::async_write(sockets.back(), boost::asio::buffer(stream), [](auto, auto) {});
  }
  while (close_count == 0) runtime.get_event_loop().run_pass();
  EXPECT_TRUE(check_echo(client).ok());
  EXPECT_EQ(close_count, 1);  // The timeout of anonymous connections would close all.
}

TEST_F(TlsTest, EitherEndRefusesAConnectionWithoutAKey) {
  set_modes(EncryptionMode::kOff, EncryptionMode::kAlways);
  rpc::Client first(client_runtime, "");
  EXPECT_TRUE(absl::IsUnauthenticated(check_echo<PublicEcho>(first)));
  EXPECT_EQ(request_count, 0);
  set_modes(EncryptionMode::kAlways, EncryptionMode::kOff);
  rpc::Client second(client_runtime, "");
  EXPECT_THAT(get_message(check_echo<PublicEcho>(second)), HasSubstr("needs a key"));
}

TEST_F(TlsTest, FlippedBitEndsAPlainOrEncryptedConnection) {
  const std::string text(1000, 'x');
  for (const EncryptionMode mode : {EncryptionMode::kOff, EncryptionMode::kAlways}) {
    set_modes(mode, mode);
    for (const std::size_t offset : {500, 1500}) {
      rpc::Client sender(client_runtime, kSecret);
      ASSERT_TRUE(check_echo(sender).ok());
      request_count = 0;
      relay->flip_bit_at(offset);
      EXPECT_TRUE(absl::IsUnavailable(check_echo(sender, text)));
      EXPECT_EQ(request_count, offset < text.size() ? 0 : 1);
    }
  }
}

TEST_F(TlsTest, RefusesAFrameThatWasCutAfterItsFirstRecord) {
  constexpr std::size_t kRecordSize = (16 * kKiB) + 22;
  set_modes(EncryptionMode::kAlways, EncryptionMode::kAlways);
  ASSERT_TRUE(check_echo(client).ok());
  relay->end_stream_at(kRecordSize);
  EXPECT_TRUE(absl::IsUnavailable(check_echo(client, std::string(20 * kKiB, 'a'))));
  EXPECT_EQ(request_count, 1);
}

TEST_F(TlsTest, CertificatesEncryptFromTheFirstByte) {
  const TlsFiles files = create_files("cluster");
  ASSERT_TRUE(runtime.enable_tls(files).ok() && client_runtime.get_network().enable_tls(files).ok());
  expect_encrypted_echoes();
  EXPECT_EQ(relay->get_traffic().at(0), SSL3_RT_HANDSHAKE);
}

TEST_F(TlsTest, RefusesACertificateOfAnotherAuthority) {
  ASSERT_TRUE(runtime.enable_tls(create_files("cluster")).ok());
  ASSERT_TRUE(client_runtime.get_network().enable_tls(create_files("other")).ok());
  EXPECT_TRUE(absl::IsUnavailable(check_echo(client)));
}

// Appends a revocation list of the self-signed certificate of `files` to its CA file. It expires in `day_count` days.
void append_revocation_list(const TlsFiles& files, std::int64_t revoked_serial, int day_count) {
  const TlsContext context = load_tls_context(files).value();
  const std::unique_ptr<X509_CRL, decltype(&X509_CRL_free)> list(X509_CRL_new(), X509_CRL_free);
  const std::unique_ptr<ASN1_TIME, decltype(&ASN1_TIME_free)> time(ASN1_TIME_set(nullptr, 0), ASN1_TIME_free);
  const std::unique_ptr<ASN1_INTEGER, decltype(&ASN1_INTEGER_free)> serial(ASN1_INTEGER_new(), ASN1_INTEGER_free);
  ASN1_INTEGER_set_int64(serial.get(), revoked_serial);
  X509_REVOKED* entry = X509_REVOKED_new();
  X509_REVOKED_set_serialNumber(entry, serial.get());
  X509_REVOKED_set_revocationDate(entry, time.get());
  X509_CRL_add0_revoked(list.get(), entry);
  X509_CRL_set_issuer_name(list.get(), X509_get_subject_name(SSL_CTX_get0_certificate(context.get())));
  X509_CRL_set1_lastUpdate(list.get(), time.get());
  X509_CRL_set1_nextUpdate(list.get(), X509_time_adj_ex(time.get(), day_count, 0, nullptr));
  ASSERT_GT(X509_CRL_sign(list.get(), SSL_CTX_get0_privatekey(context.get()), EVP_sha256()), 0);
  const std::unique_ptr<BIO, decltype(&BIO_free_all)> file(BIO_new_file(files.ca_file.c_str(), "a"), BIO_free_all);
  ASSERT_EQ(PEM_write_bio_X509_CRL(file.get(), list.get()), 1);
}

// The parameter is the number of days until the revocation list expires.
class RevocationListTest : public TlsTest, public testing::WithParamInterface<int> {
 protected:
  Status check_echo_with_list(std::int64_t revoked_serial) {
    const TlsFiles files = create_files("cluster");
    append_revocation_list(files, revoked_serial, GetParam());
    EXPECT_TRUE(runtime.enable_tls(files).ok() && client_runtime.get_network().enable_tls(files).ok());
    return check_echo(client);
  }
};
INSTANTIATE_TEST_SUITE_P(, RevocationListTest, testing::Values(30, -30));

TEST_P(RevocationListTest, RefusesARevokedCertificate) {
  EXPECT_TRUE(absl::IsUnavailable(check_echo_with_list(/*revoked_serial=*/1)));
  EXPECT_EQ(request_count, 0);
}

TEST_P(RevocationListTest, AcceptsAnotherCertificate) { EXPECT_TRUE(check_echo_with_list(/*revoked_serial=*/2).ok()); }

TEST_F(TlsTest, AppliesAnExpiredRevocationListBesideACurrentOne) {
  const TlsFiles files = create_files("cluster");
  append_revocation_list(files, /*revoked_serial=*/2, /*day_count=*/30);
  append_revocation_list(files, /*revoked_serial=*/1, /*day_count=*/-30);
  ASSERT_TRUE(runtime.enable_tls(files).ok() && client_runtime.get_network().enable_tls(files).ok());
  EXPECT_TRUE(absl::IsUnavailable(check_echo(client)));
}

TEST_F(TlsTest, IgnoresTheRevocationListOfAnotherAuthorityWithTheSameName) {
  const TlsFiles files = create_files("cluster");
  TlsFiles other_files = create_files("other");
  other_files.ca_file = files.ca_file;
  append_revocation_list(other_files, /*revoked_serial=*/1, /*day_count=*/30);
  ASSERT_TRUE(runtime.enable_tls(files).ok() && client_runtime.get_network().enable_tls(files).ok());
  EXPECT_TRUE(check_echo(client).ok());
}

TEST_F(TlsTest, RefusesACertificateForAnotherHost) {
  const TlsFiles files = create_files("cluster");
  ASSERT_TRUE(runtime.enable_tls(files).ok() && client_runtime.get_network().enable_tls(files).ok());
  ASSERT_TRUE(server.listen("127.0.0.2:0").ok());
  EXPECT_TRUE(absl::IsUnavailable(check_echo(client, kText, server.get_address())));
}

TEST_F(TlsTest, ServerWithACertificateRefusesAPlainClient) {
  ASSERT_TRUE(runtime.enable_tls(create_files("cluster")).ok());
  EXPECT_TRUE(absl::IsUnavailable(check_echo(client)));
}

// run_in_network_namespace.sh runs these. In its namespace, connections come from 192.0.2.1, so 192.0.2.2 stands for
// another machine.
using NamespaceTest = TlsTest;

TEST_F(NamespaceTest, DISABLED_OwnAddressIsPlain) {
  start_relay("192.0.2.1:0");
  ASSERT_TRUE(check_echo(client).ok());
  EXPECT_TRUE(is_text_visible());
}

TEST_F(NamespaceTest, DISABLED_ClientEncryptsToAnotherMachineByDefault) {
  start_relay("192.0.2.2:0");
  expect_encrypted_echoes();
}

TEST_F(NamespaceTest, DISABLED_ServerEncryptsToAnotherMachineUnlessBothEndsOptOut) {
  ASSERT_TRUE(server.listen("192.0.2.2:0").ok());
  start_relay("127.0.0.1:0");
  expect_encrypted_echoes();
  set_modes(EncryptionMode::kOff, EncryptionMode::kOff);
  rpc::Client plain_client(client_runtime, kSecret);
  ASSERT_TRUE(check_echo(plain_client).ok());
  EXPECT_TRUE(is_text_visible());
}

// Two streams in memory.
class TlsStreamTest : public TlsTest {
 protected:
  static TlsContext create_context(const TlsFiles& files) {
    TlsContext result = *load_tls_context(files);
    TlsStream::configure_context(*result);
    return result;
  }

  static std::optional<Bytes> receive_bytes(TlsStream& stream, Bytes& sent) {
    const Bytes received = std::exchange(sent, {});
    std::string_view input = received;
    Bytes plaintext(input.size(), '\0');
    const std::optional<std::size_t> size = stream.decrypt(input, plaintext);
    return size ? std::optional(plaintext.substr(0, *size)) : std::nullopt;
  }

  bool run_handshake(TlsStream& receiver) { return run_handshake(sender, receiver); }

  bool run_handshake(TlsStream& initiator, TlsStream& receiver) {
    initiator.set_shared_key(Bytes(32, 'k'));
    initiator.start_client({});
    receiver.start_server();
    return receive_bytes(receiver, requests) && receive_bytes(initiator, replies) && receive_bytes(receiver, requests);
  }

  TlsContext context = create_context({});
  Bytes requests;
  Bytes replies;
  TlsStream sender{*context, requests, /*max_records_per_key=*/2};
};

TEST_F(TlsStreamTest, ReplacesItsKeyAfterTheRecordLimit) {
  TlsStream receiver(*context, replies);
  receiver.set_shared_key(Bytes(32, 'k'));
  ASSERT_TRUE(run_handshake(receiver));
  std::vector<std::size_t> sizes;
  while (sizes.size() < 5) {
    ASSERT_TRUE(sender.encrypt({"x"}));
    sizes.push_back(requests.size());
    ASSERT_EQ(receive_bytes(receiver, requests), "x");
  }
  EXPECT_THAT(sizes, testing::ElementsAre(23, 23, 50, 23, 50));  // A KeyUpdate record has 27 bytes.
}

TEST_F(TlsStreamTest, PacksPartsIntoFullRecords) {
  constexpr std::size_t kRecordSize = 16 * kKiB;
  constexpr std::array kSizes{0UL, 1UL, kRecordSize - 1, kRecordSize, (2 * kRecordSize) + 1};
  TlsStream client_stream(*context, requests);
  TlsStream receiver(*context, replies);
  receiver.set_shared_key(Bytes(32, 'k'));
  ASSERT_TRUE(run_handshake(client_stream, receiver));
  Bytes text;
  for (int number = 0; text.size() < 3 * kSizes.back(); ++number) text += std::to_string(number);
  for (std::size_t index = 0; index < 5UL * 5 * 5; ++index) {
    const std::string_view first = std::string_view(text).substr(0, kSizes.at(index % 5));
    const std::string_view second = std::string_view(text).substr(first.size(), kSizes.at(index / 5 % 5));
    const std::string_view third = std::string_view(text).substr(first.size() + second.size(), kSizes.at(index / 25));
    const std::size_t size = first.size() + second.size() + third.size();
    ASSERT_TRUE(client_stream.encrypt({first, second, third}));
    EXPECT_EQ(requests.size(), size + (divide_rounding_up(size, kRecordSize) * 22)) << index;
    ASSERT_TRUE(receive_bytes(receiver, requests) == text.substr(0, size)) << index;
  }
}

TEST_F(TlsStreamTest, RefusesAFloodOfKeyUpdates) {
  TlsStream receiver(*context, replies);
  receiver.set_shared_key(Bytes(32, 'k'));
  ASSERT_TRUE(run_handshake(receiver));
  for (int count = 0; count < 1000; ++count) ASSERT_TRUE(sender.encrypt({"x"}));
  EXPECT_FALSE(receive_bytes(receiver, requests).has_value());
}

TEST_F(TlsStreamTest, RefusesAnotherSharedKey) {
  TlsStream receiver(*context, replies);
  receiver.set_shared_key(Bytes(32, 'o'));
  EXPECT_FALSE(run_handshake(receiver));
}

TEST_F(TlsStreamTest, RefusesACertificateInsteadOfTheSharedKey) {
  const TlsContext server_context = create_context(create_files("other"));
  TlsStream receiver(*server_context, replies);
  EXPECT_FALSE(run_handshake(receiver));
}

}  // namespace
}  // namespace tierq
