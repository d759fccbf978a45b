#include <gtest/gtest.h>
#include <sys/socket.h>

#include <array>

#include "net/http/socket_stream.h"
#include "runtime/tls/tls_context.h"

namespace tierq::http {
namespace {

// A TLS client on one end of a socket pair, and the server's stream on the other.
class TlsGuardTest : public testing::Test {
 protected:
  void SetUp() override {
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
    stream.emplace(runtime, cpu, FileDescriptor(descriptors[0]), context.get(), 60s);
    client_socket = FileDescriptor(descriptors[1]);
    SSL_set_fd(client.get(), client_socket.get());
    tasks.spawn(receive_text());
    while (SSL_connect(client.get()) != 1 && !is_closed) run_loop();
  }

  Task<> receive_text() {
    std::array<char, 100> buffer{};
    while (true) {
      const Result<std::size_t> size = co_await stream->read_some(buffer);
      if (!size.ok()) break;
      text.append(buffer.data(), *size);
    }
    is_closed = true;
  }

  void run_loop() { runtime.run_task(sleep_for(runtime, 1ms)); }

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

  RealRuntime runtime;
  CpuScheduler cpu{runtime};
  TlsContext context = load_tls_context({}).value();
  FileDescriptor client_socket;
  std::unique_ptr<SSL, decltype(&SSL_free)> client{SSL_new(context.get()), &SSL_free};
  std::optional<SocketStream> stream;
  std::string text;
  bool is_closed = false;
  TaskScope tasks;
};

TEST_F(TlsGuardTest, ClosesAConnectionThatSendsManyKeyUpdatesWithoutData) {
  EXPECT_FALSE(send_byte_after_key_updates(100));
}

TEST_F(TlsGuardTest, AcceptsAnyNumberOfKeyUpdatesBetweenData) {
  for (int count = 0; count < 2000; ++count) ASSERT_TRUE(send_byte_after_key_updates(count % 20 == 0 ? 1 : 0));
}

}  // namespace
}  // namespace tierq::http
