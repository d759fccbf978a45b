#include "net/http/socket_stream.h"

#include <gtest/gtest.h>
#include <sys/socket.h>

#include <array>

#include "runtime/tls/tls_context.h"

namespace tierq::http {
namespace {

// A TLS client with OpenSSL's own ciphers on one end of a socket pair, and the server's stream on the other.
class TlsSocketTest : public testing::Test {
 protected:
  void run_handshake() {
    const std::unique_ptr<EVP_PKEY, decltype(&EVP_PKEY_free)> key(EVP_PKEY_Q_keygen(nullptr, nullptr, "ED25519"),
                                                                  &EVP_PKEY_free);
    const std::unique_ptr<X509, decltype(&X509_free)> certificate(X509_new(), &X509_free);
    X509_gmtime_adj(X509_getm_notBefore(certificate.get()), 0);
    X509_gmtime_adj(X509_getm_notAfter(certificate.get()), 1);
    X509_set_pubkey(certificate.get(), key.get());
    X509_sign(certificate.get(), key.get(), nullptr);
    ASSERT_EQ(SSL_CTX_use_cert_and_key(context.get(), certificate.get(), key.get(), nullptr, 1), 1);

    std::array<int, 2> descriptors{};
    ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, descriptors.data()), 0);
    stream.emplace(runtime, cpu, spare_output, FileDescriptor(descriptors[0]), context.get(), 60s);
    client_socket = FileDescriptor(descriptors[1]);
    SSL_set_fd(client.get(), client_socket.get());
    tasks.spawn(receive_text());
    while (SSL_connect(client.get()) != 1 && !is_closed) run_loop();
  }

  Task<> receive_text() {
    Bytes buffer(read_size, '\0');
    while (true) {
      const Result<std::size_t> size = co_await stream->read_some(buffer);
      if (!size.ok()) break;
      text.append(buffer.data(), *size);
      max_read_size = std::max(max_read_size, *size);
    }
    is_closed = true;
  }

  void run_loop() { runtime.run_task(sleep_for(runtime, 1ms)); }

  RealRuntime runtime;
  CpuScheduler cpu{runtime};
  SpareBuffer spare_output;
  TlsContext context = load_tls_context({}).value();
  FileDescriptor client_socket;
  TlsContext client_context{SSL_CTX_new_ex(nullptr, "provider=default", TLS_method()), &SSL_CTX_free};
  std::unique_ptr<SSL, decltype(&SSL_free)> client{SSL_new(client_context.get()), &SSL_free};
  std::optional<SocketStream> stream;
  std::size_t read_size = 100;
  std::size_t max_read_size = 0;
  std::string text;
  bool is_closed = false;
  TaskScope tasks;
};

class TlsGuardTest : public TlsSocketTest {
 protected:
  void SetUp() override { run_handshake(); }

  // Returns whether the server has read the byte.
  bool send_byte_after_key_updates(int update_count) {
    for (int count = 0; count < update_count; ++count) {
      SSL_key_update(client.get(), SSL_KEY_UPDATE_NOT_REQUESTED);
      SSL_do_handshake(client.get());
    }
    text.clear();
    EXPECT_EQ(SSL_write(client.get(), "x", 1), 1);
    while (text.empty() && !is_closed) run_loop();
    return !is_closed;
  }
};

TEST_F(TlsGuardTest, ClosesAConnectionThatSendsManyKeyUpdatesWithoutData) {
  EXPECT_FALSE(send_byte_after_key_updates(100));
}

TEST_F(TlsGuardTest, AcceptsAnyNumberOfKeyUpdatesBetweenData) {
  for (int count = 0; count < 2000; ++count) ASSERT_TRUE(send_byte_after_key_updates(count % 20 == 0 ? 1 : 0));
}

// The parameter is a cipher suite. Those of TLS 1.3 start with "TLS_".
class TlsSuiteTest : public TlsSocketTest, public testing::WithParamInterface<const char*> {
 protected:
  void SetUp() override {
    if (std::string_view(GetParam()).starts_with("TLS_")) {
      ASSERT_EQ(SSL_set_ciphersuites(client.get(), GetParam()), 1);
    } else {
      SSL_set_max_proto_version(client.get(), TLS1_2_VERSION);
      ASSERT_EQ(SSL_set_cipher_list(client.get(), GetParam()), 1);
    }
    read_size = 40'000;
    run_handshake();
    ASSERT_STREQ(SSL_get_cipher_name(client.get()), GetParam());
    for (int number = 0; body.size() < kMiB; ++number) body += std::to_string(number);
  }

  Task<> send_response() {
    EXPECT_TRUE((co_await stream->write_all("head", body)).ok());
    stream->shut_down_output();
  }

  Bytes body;  // Larger than the socket's buffer.
};

TEST_P(TlsSuiteTest, ReceivesALargeBody) {
  while (SSL_write(client.get(), body.data(), static_cast<int>(body.size())) <= 0 && !is_closed) run_loop();
  while (text.size() < body.size() && !is_closed) run_loop();
  EXPECT_TRUE(text == body);
}

TEST_P(TlsSuiteTest, SendsALargeBodyAndThenTheClosingAlert) {
  ASSERT_EQ(SSL_write(client.get(), "x", 1), 1);
  while (text.empty() && !is_closed) run_loop();
  tasks.spawn(send_response());
  Bytes response;
  int error = SSL_ERROR_NONE;
  while (error == SSL_ERROR_NONE || error == SSL_ERROR_WANT_READ) {
    if (error == SSL_ERROR_WANT_READ) run_loop();
    std::array<char, 16 * kKiB> buffer{};
    std::size_t size = 0;
    error = SSL_get_error(client.get(), SSL_read_ex(client.get(), buffer.data(), buffer.size(), &size));
    response.append(buffer.data(), size);
  }
  EXPECT_EQ(error, SSL_ERROR_ZERO_RETURN);
  EXPECT_TRUE(response == "head" + body);
}

TEST_P(TlsSuiteTest, HoldsLittleOutputForAStalledPeer) {
  ASSERT_EQ(SSL_write(client.get(), "x", 1), 1);
  while (text.empty() && !is_closed) run_loop();
  tasks.spawn(send_response());
  for (std::size_t received_size = 0; received_size < body.size() / 2;) {
    for (int count = 0; count < 3; ++count) run_loop();
    ASSERT_LE(stream->get_output_capacity(), 64 * kKiB) << received_size;
    std::array<char, 16 * kKiB> buffer{};
    std::size_t size = 0;
    SSL_read_ex(client.get(), buffer.data(), buffer.size(), &size);
    received_size += size;
  }
}

TEST_P(TlsSuiteTest, DeliversTheDataBeforeTheClosingAlert) {
  ASSERT_EQ(SSL_write(client.get(), "request", 7), 7);
  SSL_shutdown(client.get());
  while (!is_closed) run_loop();
  EXPECT_EQ(text, "request");
}

TEST_P(TlsSuiteTest, DecryptsABoundedNumberOfShortRecordsInOneStep) {
  constexpr std::size_t kRecordCount = 100;
  for (std::size_t index = 0; index < kRecordCount; ++index) ASSERT_EQ(SSL_write(client.get(), &body[index], 1), 1);
  while (text.size() < kRecordCount && !is_closed) run_loop();
  EXPECT_EQ(text, body.substr(0, kRecordCount));
  EXPECT_LE(max_read_size, (read_size / kKiB) + 1);
}

INSTANTIATE_TEST_SUITE_P(Suites, TlsSuiteTest,
                         testing::Values("TLS_AES_128_GCM_SHA256", "TLS_AES_256_GCM_SHA384",
                                         "TLS_CHACHA20_POLY1305_SHA256", "ECDHE-ECDSA-AES128-GCM-SHA256",
                                         "ECDHE-ECDSA-AES256-GCM-SHA384", "ECDHE-ECDSA-AES128-SHA256"));

}  // namespace
}  // namespace tierq::http
