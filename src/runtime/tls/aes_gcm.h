#pragma once

#include <array>
#include <span>
#include <string_view>

namespace tierq {

// AES-GCM from Intel's Multi-Buffer Crypto library. Use it only if `is_available()`.
class AesGcm {
 public:
  using Nonce = std::array<unsigned char, 12>;
  static constexpr std::size_t kTagSize = 16;

  // False without the library, on a CPU without AVX2 and AES instructions, and if OpenSSL is configured for FIPS.
  static bool is_available();

  AesGcm() = default;
  AesGcm(const AesGcm&) = delete;
  AesGcm& operator=(const AesGcm&) = delete;
  ~AesGcm();

  // `key` has 16 or 32 bytes.
  void set_key(std::span<const unsigned char> key);

  // Encrypts all but the last `kTagSize` bytes of `message` in place, and stores the tag in those. Never use one
  // `nonce` twice under one key.
  void encrypt_message(const Nonce& nonce, std::string_view additional_data, std::span<char> message) const;

  // Writes the text of `message`, which ends with its tag, to `output`. That may be the start of `message`. Returns
  // false if the tag is wrong, and `output` must then be discarded.
  [[nodiscard]] bool decrypt_message(const Nonce& nonce, std::string_view additional_data, std::string_view message,
                                     char* output) const;

 private:
  bool is_long_key_ = false;
  alignas(64) std::array<unsigned char, 1024> expanded_key_{};  // The library's `gcm_key_data`.
};

}  // namespace tierq
