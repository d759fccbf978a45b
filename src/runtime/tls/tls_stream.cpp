#include "runtime/tls/tls_stream.h"

#include <openssl/err.h>

#include <array>

#include "base/check.h"

namespace tierq {
namespace {

constexpr std::string_view kKeyIdentity = "tierq";
constexpr const char* kCipherSuite = "TLS_AES_128_GCM_SHA256";
constexpr std::array<unsigned char, 2> kCipherSuiteId = {0x13, 0x01};

constexpr std::size_t kMaxRecordSize = SSL3_RT_MAX_PLAIN_LENGTH;

// With AES-GCM: the header, the authentication tag, and the nonce of TLS 1.2.
constexpr std::size_t kMaxRecordOverhead = 29;

}  // namespace

void TlsStream::configure_context(SSL_CTX& context) {
  SSL_CTX_set_min_proto_version(&context, TLS1_3_VERSION);
  SSL_CTX_set_ciphersuites(&context, kCipherSuite);
  // A system's default may prefer P-384, whose key exchange takes milliseconds of the event loop for each connection.
  SSL_CTX_set1_groups_list(&context, "X25519:P-256");
  SSL_CTX_set_num_tickets(&context, 0);
  SSL_CTX_set_session_cache_mode(&context, SSL_SESS_CACHE_OFF);
}

// Unlike a pair of memory BIOs, this one keeps no buffer and adds no copy.
const BIO_METHOD* TlsStream::get_bio_method() {
  static const BIO_METHOD* const kMethod = [] {
    BIO_METHOD* method = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "tierq");
    check_invariant(method != nullptr, "BIO_meth_new failed");
    BIO_meth_set_write_ex(method, [](BIO* bio, const char* data, std::size_t size, std::size_t* written_size) {
      static_cast<TlsStream*>(BIO_get_data(bio))->output_.append(data, size);
      *written_size = size;
      return 1;
    });
    BIO_meth_set_read_ex(method, [](BIO* bio, char* data, std::size_t size, std::size_t* read_size) {
      TlsStream& stream = *static_cast<TlsStream*>(BIO_get_data(bio));
      std::string_view& input = stream.input_;
      BIO_clear_retry_flags(bio);
      if (stream.record_guard_.is_flooded()) return 0;
      *read_size = input.copy(data, size);
      input.remove_prefix(*read_size);
      if (*read_size == 0) BIO_set_retry_read(bio);
      return *read_size > 0 ? 1 : 0;
    });
    // NOLINTNEXTLINE(google-runtime-int): OpenSSL's signature.
    BIO_meth_set_ctrl(method, [](BIO*, int command, long, void*) { return command == BIO_CTRL_FLUSH ? 1L : 0L; });
    return method;
  }();
  return kMethod;
}

TlsStream::TlsStream(SSL_CTX& context, Bytes& output, std::uint64_t max_records_per_key)
    : session_(SSL_new(&context), &SSL_free),
      secrets_(std::make_unique<Secrets>()),
      output_(output),
      max_records_per_key_(max_records_per_key) {
  BIO* bio = BIO_new(get_bio_method());
  check_invariant(session_ != nullptr && bio != nullptr, "SSL_new or BIO_new failed");
  SSL_set_mode(session_.get(), SSL_MODE_RELEASE_BUFFERS);  // 34 KiB for each idle connection.
  SSL_set_read_ahead(session_.get(), 0);
  BIO_set_data(bio, this);
  BIO_set_init(bio, 1);
  SSL_set_bio(session_.get(), bio, bio);
  SSL_set_msg_callback(session_.get(), &handle_message);
  SSL_CTX_set_keylog_callback(&context, &store_secret);
}

TlsStream& TlsStream::get_stream(const SSL* session) {
  return *static_cast<TlsStream*>(BIO_get_data(SSL_get_rbio(session)));
}

// A server sends its session tickets within the handshake, but already under its traffic secret.
void TlsStream::handle_message(int is_sent, int /*version*/, int content_type, const void* /*data*/,
                               std::size_t /*size*/, SSL* session, void* /*argument*/) {
  if (content_type != SSL3_RT_HEADER) return;
  TlsStream& stream = get_stream(session);
  if (is_sent == 0) stream.record_guard_.count_record();
  if (stream.secrets_) ++(is_sent != 0 ? stream.secrets_->send : stream.secrets_->receive).record_count;
}

// OpenSSL reports a secret when it installs the key. `line` is a label, the client's random value and the secret.
void TlsStream::store_secret(const SSL* session, const char* line) {
  const std::string_view text = line;
  const bool is_of_server = text.starts_with("SERVER_TRAFFIC_SECRET_0 ");
  Secrets* const secrets = get_stream(session).secrets_.get();
  if (secrets == nullptr || (!is_of_server && !text.starts_with("CLIENT_TRAFFIC_SECRET_0 "))) return;
  TrafficSecret& secret = is_of_server == (SSL_is_server(session) == 1) ? secrets->send : secrets->receive;
  const std::size_t offset = text.rfind(' ') + 1;
  secret.bytes.resize((text.size() - offset) / 2);
  secret.record_count = 0;
  check_invariant(OPENSSL_hexstr2buf_ex(secret.bytes.data(), secret.bytes.size(), nullptr, line + offset, '\0') == 1,
                  "OpenSSL has reported a malformed traffic secret");
}

SSL_SESSION* TlsStream::create_key_session(SSL* session) {
  const Bytes& key = get_stream(session).shared_key_;
  SSL_SESSION* result = SSL_SESSION_new();
  check_invariant(
      result != nullptr &&
          SSL_SESSION_set1_master_key(result, reinterpret_cast<const unsigned char*>(key.data()), key.size()) == 1 &&
          SSL_SESSION_set_cipher(result, SSL_CIPHER_find(session, kCipherSuiteId.data())) == 1 &&
          SSL_SESSION_set_protocol_version(result, TLS1_3_VERSION) == 1,
      "cannot create a TLS session from a shared key");
  return result;
}

// OpenSSL adds an ephemeral key exchange to a pre-shared key by default, so recorded traffic stays secret if the key
// leaks later.
void TlsStream::set_shared_key(std::string_view key) {
  shared_key_ = key;
  SSL_set_psk_use_session_callback(session_.get(), [](SSL* session, const EVP_MD*, const unsigned char** identity,
                                                      std::size_t* identity_size, SSL_SESSION** result) {
    *identity = reinterpret_cast<const unsigned char*>(kKeyIdentity.data());
    *identity_size = kKeyIdentity.size();
    *result = create_key_session(session);
    return 1;
  });
  SSL_set_psk_find_session_callback(session_.get(),
                                    [](SSL* session, const unsigned char*, std::size_t, SSL_SESSION** result) {
                                      *result = create_key_session(session);
                                      return 1;
                                    });
}

// A server that ignores the shared key must present a certificate, which no authority of the context has issued.
void TlsStream::start_client(const std::string& host) {
  expect_tls_host(*session_, host);
  SSL_set_connect_state(session_.get());
  SSL_do_handshake(session_.get());
}

void TlsStream::start_server() { SSL_set_accept_state(session_.get()); }

bool TlsStream::encrypt(std::initializer_list<std::string_view> parts) {
  std::size_t remaining_size = 0;
  for (const std::string_view part : parts) remaining_size += part.size();
  if (remaining_size == 0) return true;
  const std::size_t capacity =
      output_.size() + remaining_size + (((remaining_size / kMaxRecordSize) + 2) * kMaxRecordOverhead);
  if (capacity > output_.capacity()) output_.reserve(capacity);
  if (record_layer_) return record_layer_->encrypt(parts);

  std::array<char, kMaxRecordSize>
      record;  // NOLINT(cppcoreguidelines-pro-type-member-init): only `size` bytes are read.
  std::size_t size = 0;
  for (std::string_view part : parts) {
    remaining_size -= part.size();
    if (size > 0) {
      const std::size_t copied_size = part.copy(&record.at(size), record.size() - size);
      part.remove_prefix(copied_size);
      size += copied_size;
      if (size < record.size()) continue;
      if (!write_records({record.data(), size})) return false;
    }
    const std::size_t direct_size = part.size() - (remaining_size > 0 ? part.size() % record.size() : 0);
    if (!write_records(part.substr(0, direct_size))) return false;
    size = part.copy(record.data(), record.size(), direct_size);
  }
  return write_records({record.data(), size});
}

bool TlsStream::write_records(std::string_view plaintext) {
  if (plaintext.empty()) return true;
  // TLS 1.2 cannot replace a key.
  if (record_count_ >= max_records_per_key_ && SSL_version(session_.get()) >= TLS1_3_VERSION) {
    if (SSL_key_update(session_.get(), SSL_KEY_UPDATE_NOT_REQUESTED) != 1) return false;
    record_count_ = 0;
  }
  record_count_ += divide_rounding_up(plaintext.size(), kMaxRecordSize);
  std::size_t size = 0;
  return SSL_write_ex(session_.get(), plaintext.data(), plaintext.size(), &size) == 1;
}

void TlsStream::close_output() {
  if (record_layer_) {
    record_layer_->close_output();
  } else if (is_established_ && SSL_shutdown(session_.get()) < 0) {
    ERR_clear_error();
  }
}

// Without read-ahead, OpenSSL takes no byte that follows the handshake's last record.
bool TlsStream::advance_handshake(std::string_view& input) {
  input_ = input;
  is_established_ = SSL_do_handshake(session_.get()) == 1;
  input = std::exchange(input_, {});
  if (!is_established_) return !record_guard_.is_flooded() && SSL_want_read(session_.get()) && input.empty();
  const std::uint32_t suite = SSL_CIPHER_get_id(SSL_get_current_cipher(session_.get()));
  if ((suite == TLS1_3_CK_AES_128_GCM_SHA256 || suite == TLS1_3_CK_AES_256_GCM_SHA384) && AesGcm::is_available())
    start_record_layer();
  secrets_.reset();
  return true;
}

void TlsStream::start_record_layer() {
  // A client may ask for fragments of 512 to 4,096 bytes: RFC 6066, section 4.
  const unsigned code = SSL_SESSION_get_max_fragment_length(SSL_get_session(session_.get()));
  const bool is_limited = code >= TLSEXT_max_fragment_length_512 && code <= TLSEXT_max_fragment_length_4096;
  const TlsRecordLayer::Config config{.is_server = SSL_is_server(session_.get()) == 1,
                                      .max_records_per_key = max_records_per_key_,
                                      .max_fragment_size = is_limited ? 256U << code : kMaxRecordSize};
  record_layer_.emplace(config, secrets_->send, secrets_->receive, output_, record_guard_);
  session_.reset();
}

std::optional<std::size_t> TlsStream::decrypt(std::string_view& input, std::span<char> plaintext,
                                              std::size_t max_record_count) {
  if (!is_established_ && !advance_handshake(input)) return std::nullopt;
  if (record_layer_) return record_layer_->decrypt(input, plaintext, max_record_count);
  if (!is_established_) return 0;
  if (is_closed_by_peer_) return std::nullopt;
  input_ = input;
  std::size_t total_size = 0;
  for (std::size_t count = 0; count < max_record_count && total_size < plaintext.size() &&
                              (!input_.empty() || SSL_pending(session_.get()) > 0);
       ++count) {
    std::size_t size = 0;
    if (SSL_read_ex(session_.get(), &plaintext[total_size], plaintext.size() - total_size, &size) == 1) {
      total_size += size;
      record_guard_.record_read();
      continue;
    }
    is_closed_by_peer_ = total_size > 0 && SSL_get_error(session_.get(), 0) == SSL_ERROR_ZERO_RETURN;
    if (!is_closed_by_peer_ && (record_guard_.is_flooded() || !SSL_want_read(session_.get()) || !input_.empty()))
      return std::nullopt;
    break;
  }
  input = std::exchange(input_, {});
  return total_size;
}

bool TlsStream::has_buffered_input() const {
  return record_layer_ ? record_layer_->has_buffered_input() : SSL_has_pending(session_.get()) == 1;
}

bool TlsStream::has_pending_result() const {
  if (record_layer_) return record_layer_->has_pending_result();
  return is_closed_by_peer_ || (is_established_ && !SSL_want_read(session_.get()) && SSL_pending(session_.get()) > 0);
}

std::string TlsStream::get_error() const {
  const std::string reason = take_tls_error();
  if (record_guard_.is_flooded()) return "the peer sends too many records without data";
  if (record_layer_) return record_layer_->get_error();
  const auto verdict = SSL_get_verify_result(session_.get());
  return verdict == X509_V_OK || !shared_key_.empty() ? reason : X509_verify_cert_error_string(verdict);
}

}  // namespace tierq
