#include "runtime/real/tls_layer.h"

#include <fmt/format.h>
#include <openssl/err.h>

#include "base/check.h"
#include "base/codec.h"
#include "runtime/real/address.h"

namespace tierq {
namespace {

// A peer with the wrong settings reconnects 20 times a second.
constexpr Duration kWarningInterval = 10s;

}  // namespace

// The plaintext of a frame begins with its length, because TLS does not protect the transport's frame boundaries.
class TlsLayer::TlsConnection final : public Connection, private ConnectionHandler {
 public:
  TlsConnection(TlsLayer& layer, std::unique_ptr<Connection> transport)
      : layer_(layer),
        transport_(std::move(transport)),
        session_(SSL_new(layer.context_.get()), &SSL_free),
        close_timer_(layer.runtime_.get_timers(), [this] { handler_->handle_close(); }) {
    check_invariant(session_ != nullptr, "SSL_new failed");
    SSL_set_bio(session_.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
    SSL_set_accept_state(session_.get());
    transport_->set_handler(*this);
  }

  void start_client_handshake(const std::string& address) {
    peer_name_ = address;
    expect_tls_host(*session_, parse_address(address).value_or(HostAndPort{}).host);
    SSL_set_connect_state(session_.get());
    SSL_do_handshake(session_.get());
    send_records();
  }

  void set_handler(ConnectionHandler& handler) override { handler_ = &handler; }

  [[nodiscard]] std::string get_server_endpoint() const override { return {}; }

  void send_frame(std::string_view frame) override {
    if (!transport_) return;
    Bytes plaintext = wire::encode(static_cast<std::uint32_t>(frame.size())).append(frame);
    if (SSL_is_init_finished(session_.get()) != 0) {
      encrypt_frame(plaintext);
    } else if (early_byte_count_ + plaintext.size() > kMaxSendBacklog) {
      fail_connection("the send backlog exceeds its limit during the handshake");
    } else {
      early_byte_count_ += plaintext.size();
      early_frames_.push_back(std::move(plaintext));
    }
  }

 private:
  [[nodiscard]] std::size_t get_max_frame_size() const override { return handler_->get_max_frame_size(); }

  void handle_close() override { handler_->handle_close(); }

  void handle_frame(std::string_view records) override {
    Bytes plaintext(records.size(), '\0');  // Local, because the handler may destroy this connection.
    if (!decrypt_records(records, plaintext)) return;
    send_records();
    if (SSL_is_init_finished(session_.get()) != 0) {
      for (const Bytes& frame : std::exchange(early_frames_, {})) encrypt_frame(frame);
    }
    std::string_view frame = plaintext;
    std::uint32_t size = 0;
    if (frame.empty() || !transport_) return;
    if (wire::consume_encoded(frame, size) && size == frame.size()) {
      handler_->handle_frame(frame);
    } else {
      fail_connection("the length of a frame differs from that of its records");
    }
  }

  // Also advances the handshake. Shortens `plaintext` to the decrypted bytes, or fails the connection.
  bool decrypt_records(std::string_view records, Bytes& plaintext) {
    BIO_write(SSL_get_rbio(session_.get()), records.data(), static_cast<int>(records.size()));
    ERR_clear_error();
    std::size_t size = 0;
    for (std::size_t count = 0; size < plaintext.size() &&
                                SSL_read_ex(session_.get(), &plaintext[size], plaintext.size() - size, &count) == 1;) {
      size += count;
    }
    plaintext.resize(size);
    if (SSL_get_error(session_.get(), 0) == SSL_ERROR_WANT_READ) return true;
    const auto verdict = SSL_get_verify_result(session_.get());
    const std::string reason = take_tls_error();
    fail_connection(verdict == X509_V_OK ? reason : X509_verify_cert_error_string(verdict));
    return false;
  }

  void encrypt_frame(const Bytes& plaintext) {
    if (!transport_) return;
    if (SSL_write(session_.get(), plaintext.data(), static_cast<int>(plaintext.size())) > 0) {
      send_records();
    } else {
      fail_connection(take_tls_error());
    }
  }

  void send_records() {
    BIO* output = SSL_get_wbio(session_.get());
    char* data = nullptr;
    const auto size = static_cast<std::size_t>(BIO_get_mem_data(output, &data));
    if (size == 0) return;
    transport_->send_frame({data, size});
    // A memory BIO never shrinks, and resetting it clears its whole capacity.
    SSL_set0_wbio(session_.get(), BIO_new(BIO_s_mem()));
  }

  void fail_connection(std::string_view reason) {
    transport_.reset();
    close_timer_.start_immediately();
    const TimePoint now = layer_.runtime_.now();
    if (now < layer_.next_warning_time_) return;
    layer_.next_warning_time_ = now + kWarningInterval;
    layer_.runtime_.get_logger().warn("TLS with {} failed: {}", peer_name_, reason);
  }

  TlsLayer& layer_;
  std::unique_ptr<Connection> transport_;  // Null after a failure.
  std::unique_ptr<SSL, decltype(&SSL_free)> session_;
  ConnectionHandler* handler_ = nullptr;
  std::string peer_name_ = "a client";
  std::vector<Bytes> early_frames_;  // Sent when the handshake ends.
  std::size_t early_byte_count_ = 0;
  Timer close_timer_;
};

TlsLayer::TlsLayer(Runtime& runtime, TlsContext context) : runtime_(runtime), context_(std::move(context)) {
  SSL_CTX_set_min_proto_version(context_.get(), TLS1_3_VERSION);
  SSL_CTX_set_num_tickets(context_.get(), 0);
  SSL_CTX_set_mode(context_.get(), SSL_MODE_RELEASE_BUFFERS);  // 34 KiB for each idle connection.
}

std::unique_ptr<Connection> TlsLayer::wrap_outgoing(std::unique_ptr<Connection> transport, const std::string& address) {
  auto connection = std::make_unique<TlsConnection>(*this, std::move(transport));
  connection->start_client_handshake(address);
  return connection;
}

Runtime::AcceptHandler TlsLayer::wrap_accept_handler(Runtime::AcceptHandler on_accept) {
  return [this, on_accept = std::move(on_accept)](std::unique_ptr<Connection> transport) mutable {
    on_accept(std::make_unique<TlsConnection>(*this, std::move(transport)));
  };
}

}  // namespace tierq
