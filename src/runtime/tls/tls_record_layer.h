#pragma once

#include <initializer_list>
#include <optional>
#include <span>

#include "base/types.h"
#include "runtime/tls/tls_record_guard.h"
#include "runtime/tls/traffic_key.h"

namespace tierq {

// The records that follow the handshake of a TLS 1.3 session with AES-GCM: RFC 8446, sections 4.6, 5 and 6. It has the
// part that kernel TLS would have, and the contracts of the same methods of `TlsStream`. Unlike OpenSSL, it decrypts
// into the caller's buffer and allocates nothing for a whole record (journal/2380-tls-records-without-libssl.md).
class TlsRecordLayer {
 public:
  struct Config {
    bool is_server = false;
    std::uint64_t max_records_per_key = 0;
    std::size_t max_fragment_size = 0;  // Of the plaintext in a sent record.
  };

  // `output` and `guard` outlive the layer.
  TlsRecordLayer(const Config& config, const TrafficSecret& send_secret, const TrafficSecret& receive_secret,
                 Bytes& output, TlsRecordGuard& guard);

  [[nodiscard]] bool encrypt(std::initializer_list<std::string_view> parts);
  void close_output();
  std::optional<std::size_t> decrypt(std::string_view& input, std::span<char> plaintext, std::size_t max_record_count);

  [[nodiscard]] bool has_pending_result() const { return error_ != nullptr || !unread_data_.empty(); }
  [[nodiscard]] bool has_buffered_input() const { return !buffer_.empty(); }
  [[nodiscard]] const char* get_error() const { return error_ != nullptr ? error_ : "the output is closed"; }

 private:
  // Encrypts the bytes of `output_` from `start`, which are room for a header and then the content.
  void finish_record(std::size_t start, char content_type);
  void send_record(char content_type, std::string_view content);

  // Returns an empty view if `input` ends within the record, or on a failure.
  std::string_view take_record(std::string_view& input);

  // Returns the application data of `record`, if it has any. That is at the start of `plaintext` if it fits there, and
  // otherwise in `buffer_`.
  std::string_view process_record(std::string_view record, std::span<char> plaintext);
  void process_handshake(std::string_view fragment);
  void process_alert(std::string_view alert);
  void fail_session(int alert_description, const char* reason);

  Config config_;
  Bytes& output_;
  TlsRecordGuard& guard_;
  const char* error_ = nullptr;
  Bytes buffer_;                  // An incomplete record, or one that holds `unread_data_`.
  std::string_view unread_data_;  // Decrypted.
  Bytes handshake_message_;       // Incomplete.
  bool is_update_requested_ = false;
  bool is_output_closed_ = false;
  bool is_closed_by_peer_ = false;
  TrafficKey send_key_;
  TrafficKey receive_key_;
};

}  // namespace tierq
