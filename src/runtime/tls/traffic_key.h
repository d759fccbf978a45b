#pragma once

#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include "runtime/tls/aes_gcm.h"

namespace tierq {

// The state of one direction of a TLS 1.3 session at the end of its handshake.
struct TrafficSecret {
  TrafficSecret() = default;
  TrafficSecret(const TrafficSecret&) = delete;
  TrafficSecret& operator=(const TrafficSecret&) = delete;
  ~TrafficSecret();

  std::vector<unsigned char> bytes;  // 32 for TLS_AES_128_GCM_SHA256, and 48 for TLS_AES_256_GCM_SHA384.
  std::uint64_t record_count = 0;    // Of the records that its key has protected.
};

// Protects the records of one direction, in their order: RFC 8446, sections 5.2, 5.3, 7.2 and 7.3.
class TrafficKey {
 public:
  static constexpr std::size_t kHeaderSize = 5;

  explicit TrafficKey(const TrafficSecret& secret);

  // `record` is a header, the inner plaintext, and room for the tag.
  void encrypt_record(std::span<char> record);

  // Writes the inner plaintext of `record` to `output`, which may point just behind the record's header.
  [[nodiscard]] bool decrypt_record(std::string_view record, char* output);

  // Derives the key that follows a KeyUpdate message.
  void update_key();

  [[nodiscard]] std::uint64_t get_record_count() const { return secret_.record_count; }

 private:
  void install_key();
  void expand_secret(std::string_view label, std::span<unsigned char> output) const;
  AesGcm::Nonce take_nonce();

  TrafficSecret secret_;
  AesGcm::Nonce iv_{};
  AesGcm cipher_;
};

}  // namespace tierq
