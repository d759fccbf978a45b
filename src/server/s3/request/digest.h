#pragma once

#include <openssl/evp.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "base/types.h"

namespace tierq::s3 {

// The values are stored.
enum class Algorithm : std::uint8_t { kCrc32, kCrc32c, kCrc64Nvme, kSha1, kSha256, kMd5, kMaxValue = kMd5 };

constexpr bool is_crc(Algorithm algorithm) { return algorithm <= Algorithm::kCrc64Nvme; }

// The name in upper case, as in "CRC32C". Parsing ignores case.
std::string_view get_algorithm_name(Algorithm algorithm);
std::optional<Algorithm> parse_algorithm(std::string_view name);

std::size_t get_digest_size(Algorithm algorithm);

// An incremental hash or CRC. CRCs are big-endian.
class Digest {
 public:
  void update(std::string_view data);

  // Returns the digest of the data so far and starts again.
  Bytes finish();

 private:
  friend class DigestFactory;
  Digest(Algorithm algorithm, const EVP_MD* hash);

  Algorithm algorithm_;
  std::uint64_t crc_ = 0;
  std::unique_ptr<EVP_MD_CTX, decltype(&EVP_MD_CTX_free)> context_{nullptr, &EVP_MD_CTX_free};
};

// An HMAC whose key schedule is computed once.
class Hmac {
 public:
  Bytes compute(std::string_view message);

 private:
  friend class DigestFactory;
  Hmac(EVP_MAC* mac, Algorithm algorithm, std::string_view key);

  std::unique_ptr<EVP_MAC_CTX, decltype(&EVP_MAC_CTX_free)> context_;
};

// Holds OpenSSL's implementations, because looking one up costs more than hashing a request header.
class DigestFactory {
 public:
  [[nodiscard]] Digest create_digest(Algorithm algorithm) const;
  [[nodiscard]] Bytes compute_digest(Algorithm algorithm, std::string_view data) const;

  // `algorithm` is not a CRC.
  [[nodiscard]] Hmac create_hmac(Algorithm algorithm, std::string_view key) const;

 private:
  using Hash = std::unique_ptr<EVP_MD, decltype(&EVP_MD_free)>;

  Hash md5_{EVP_MD_fetch(nullptr, "MD5", nullptr), &EVP_MD_free};
  Hash sha1_{EVP_MD_fetch(nullptr, "SHA1", nullptr), &EVP_MD_free};
  Hash sha256_{EVP_MD_fetch(nullptr, "SHA256", nullptr), &EVP_MD_free};
  std::unique_ptr<EVP_MAC, decltype(&EVP_MAC_free)> hmac_{EVP_MAC_fetch(nullptr, "HMAC", nullptr), &EVP_MAC_free};
};

// Returns the CRC of the concatenation of two byte strings, given their CRCs and the size of the second.
Bytes combine_crcs(Algorithm algorithm, std::string_view first, std::string_view second, std::uint64_t second_size);

// Takes the same time wherever the arguments differ.
bool are_signatures_equal(std::string_view left, std::string_view right);

std::string encode_hex(std::string_view data);
Bytes decode_hex(std::string_view text);  // The result is unspecified if `text` is not hexadecimal.
std::string encode_base64(std::string_view data);
std::optional<Bytes> decode_base64(std::string_view text);

}  // namespace tierq::s3
