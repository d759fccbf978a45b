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
      if (stream.is_flooded_) return 0;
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
    : session_(SSL_new(&context), &SSL_free), output_(output), max_records_per_key_(max_records_per_key) {
  BIO* bio = BIO_new(get_bio_method());
  check_invariant(session_ != nullptr && bio != nullptr, "SSL_new or BIO_new failed");
  SSL_set_mode(session_.get(), SSL_MODE_RELEASE_BUFFERS);  // 34 KiB for each idle connection.
  BIO_set_data(bio, this);
  BIO_set_init(bio, 1);
  SSL_set_bio(session_.get(), bio, bio);
  record_guard_.watch_session(*session_, [](SSL& session) {
    static_cast<TlsStream*>(BIO_get_data(SSL_get_rbio(&session)))->is_flooded_ = true;
  });
}

SSL_SESSION* TlsStream::create_key_session(SSL* session) {
  const Bytes& key = static_cast<const TlsStream*>(BIO_get_data(SSL_get_rbio(session)))->shared_key_;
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
  if (is_established_ && SSL_shutdown(session_.get()) < 0) ERR_clear_error();
}

std::optional<std::size_t> TlsStream::decrypt(std::string_view& input, std::span<char> plaintext,
                                              std::size_t max_record_count) {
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
    if (!is_closed_by_peer_ && (is_flooded_ || !SSL_want_read(session_.get()) || !input_.empty())) return std::nullopt;
    break;  // During the handshake, `SSL_pending` can count bytes that `SSL_read_ex` does not return.
  }
  input = std::exchange(input_, {});
  is_established_ = is_established_ || SSL_is_init_finished(session_.get()) != 0;
  return total_size;
}

bool TlsStream::has_pending_result() const {
  return is_closed_by_peer_ || (is_established_ && !SSL_want_read(session_.get()) && SSL_pending(session_.get()) > 0);
}

std::string TlsStream::get_error() const {
  const auto verdict = SSL_get_verify_result(session_.get());
  const std::string reason = take_tls_error();
  if (is_flooded_) return "the peer sends too many records without data";
  return verdict == X509_V_OK || !shared_key_.empty() ? reason : X509_verify_cert_error_string(verdict);
}

}  // namespace tierq
