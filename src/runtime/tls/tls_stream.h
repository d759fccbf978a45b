#pragma once

#include <initializer_list>
#include <memory>
#include <optional>
#include <span>

#include "runtime/tls/tls_context.h"
#include "runtime/tls/tls_record_guard.h"
#include "runtime/tls/tls_record_layer.h"

namespace tierq {

// One end of a TLS session, without I/O. After a failure, only `get_error` may be called. OpenSSL runs the handshake.
// `TlsRecordLayer` then takes over if it supports the cipher suite, and OpenSSL's session is freed.
class TlsStream {
 public:
  // RFC 8446, section 5.5, allows 2^24.5 records under one AES-GCM key, and OpenSSL does not count them.
  static constexpr std::uint64_t kMaxRecordsPerKey = 1U << 23U;

  // Restricts a context of `load_tls_context` to what tierq's own processes need: TLS 1.3, without resumption.
  static void configure_context(SSL_CTX& context);

  // Appends everything that must be sent to `output`, which outlives the stream.
  TlsStream(SSL_CTX& context, Bytes& output, std::uint64_t max_records_per_key = kMaxRecordsPerKey);
  TlsStream(const TlsStream&) = delete;
  TlsStream& operator=(const TlsStream&) = delete;

  // Makes both ends prove that they have `key`, of 32 bytes. Requires a context without certificates or authorities.
  void set_shared_key(std::string_view key);

  // Without a shared key, the server's certificate must be for `host`.
  void start_client(const std::string& host);
  void start_server();

  [[nodiscard]] bool is_established() const { return is_established_; }

  // Requires an established session. Encrypts the concatenation of `parts` into as few records as possible.
  [[nodiscard]] bool encrypt(std::initializer_list<std::string_view> parts);

  // Appends the alert that ends the stream, if the session is established.
  void close_output();

  // Advances `input` and the handshake, and returns the number of bytes written to `plaintext`. It stops early when
  // `plaintext` is full, or after `max_record_count` records with data. The peer's closing alert is a failure, which
  // comes after the data before it.
  std::optional<std::size_t> decrypt(std::string_view& input, std::span<char> plaintext,
                                     std::size_t max_record_count = SIZE_MAX);

  // Whether `decrypt` would return data or fail without more input.
  [[nodiscard]] bool has_pending_result() const;

  // Whether the session holds bytes of a record, which may be incomplete.
  [[nodiscard]] bool has_buffered_input() const;

  [[nodiscard]] std::string get_error() const;

 private:
  static const BIO_METHOD* get_bio_method();
  static TlsStream& get_stream(const SSL* session);
  static SSL_SESSION* create_key_session(SSL* session);
  static void handle_message(int is_sent, int version, int content_type, const void* data, std::size_t size,
                             SSL* session, void* argument);
  static void store_secret(const SSL* session, const char* line);

  // Returns false on a failure.
  bool advance_handshake(std::string_view& input);
  void start_record_layer();
  bool write_records(std::string_view plaintext);

  struct Secrets {
    TrafficSecret send;
    TrafficSecret receive;
  };

  TlsRecordGuard record_guard_;
  std::unique_ptr<SSL, decltype(&SSL_free)> session_;  // Null once `record_layer_` is set.
  std::unique_ptr<Secrets> secrets_;                   // During the handshake.
  Bytes& output_;
  std::string_view input_;  // During `decrypt`.
  Bytes shared_key_;
  std::uint64_t max_records_per_key_;
  std::uint64_t record_count_ = 0;  // Sent under the current key.
  bool is_established_ = false;
  bool is_closed_by_peer_ = false;
  std::optional<TlsRecordLayer> record_layer_;
};

}  // namespace tierq
