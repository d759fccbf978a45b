#include "server/s3/request/digest.h"

#include <absl/strings/escaping.h>
#include <absl/strings/match.h>
#include <isa-l/crc.h>
#include <openssl/core_names.h>

#include <array>

#include "base/check.h"
#include "server/s3/request/crc64.h"

namespace tierq::s3 {
namespace {

struct AlgorithmInfo {
  const char* name;
  std::size_t digest_size;
  std::uint64_t reflected_polynomial;
};

// Indexed by `Algorithm`.
constexpr std::array<AlgorithmInfo, 6> kAlgorithms{{{"CRC32", 4, 0xedb88320},
                                                    {"CRC32C", 4, 0x82f63b78},
                                                    {"CRC64NVME", 8, kCrc64NvmePolynomial},
                                                    {"SHA1", 20, 0},
                                                    {"SHA256", 32, 0},
                                                    {"MD5", 16, 0}}};

const AlgorithmInfo& get_info(Algorithm algorithm) { return kAlgorithms.at(static_cast<std::size_t>(algorithm)); }

const unsigned char* get_bytes(std::string_view data) { return reinterpret_cast<const unsigned char*>(data.data()); }

Bytes encode_crc(Algorithm algorithm, std::uint64_t crc) {
  Bytes bytes(get_digest_size(algorithm), '\0');
  for (auto byte = bytes.rbegin(); byte != bytes.rend(); ++byte, crc >>= 8U) *byte = static_cast<char>(crc);
  return bytes;
}

std::uint64_t decode_crc(std::string_view bytes) {
  std::uint64_t crc = 0;
  for (const unsigned char byte : bytes) crc = (crc << 8U) | byte;
  return crc;
}

// In the reflected representation, the highest bit of a CRC is the coefficient of x^0.
std::uint64_t get_unit_polynomial(const AlgorithmInfo& info) { return 1ULL << ((8 * info.digest_size) - 1); }

// Multiplies two polynomials over GF(2) modulo the generator.
std::uint64_t multiply_polynomials(const AlgorithmInfo& info, std::uint64_t left, std::uint64_t right) {
  std::uint64_t product = 0;
  for (std::uint64_t bit = get_unit_polynomial(info); bit != 0; bit >>= 1U) {
    if ((left & bit) != 0) product ^= right;
    right = (right >> 1U) ^ ((right & 1U) * info.reflected_polynomial);
  }
  return product;
}

}  // namespace

std::string_view get_algorithm_name(Algorithm algorithm) { return get_info(algorithm).name; }

std::optional<Algorithm> parse_algorithm(std::string_view name) {
  for (std::size_t index = 0; index < kAlgorithms.size(); ++index) {
    if (absl::EqualsIgnoreCase({name.data(), name.size()}, kAlgorithms.at(index).name)) {
      return static_cast<Algorithm>(index);
    }
  }
  return std::nullopt;
}

std::size_t get_digest_size(Algorithm algorithm) { return get_info(algorithm).digest_size; }

Digest::Digest(Algorithm algorithm, const EVP_MD* hash) : algorithm_(algorithm) {
  if (is_crc(algorithm)) return;
  context_.reset(EVP_MD_CTX_new());
  check_invariant(context_ && EVP_DigestInit_ex2(context_.get(), hash, nullptr) == 1, "EVP_DigestInit_ex2 failed");
}

void Digest::update(std::string_view data) {
  if (data.empty()) return;
  if (algorithm_ == Algorithm::kCrc32) {
    crc_ = crc32_gzip_refl(static_cast<std::uint32_t>(crc_), get_bytes(data), data.size());
  } else if (algorithm_ == Algorithm::kCrc32c) {
    // NOLINTNEXTLINE(cppcoreguidelines-pro-type-const-cast): ISA-L only reads the buffer.
    crc_ = ~crc32_iscsi(const_cast<unsigned char*>(get_bytes(data)), static_cast<int>(data.size()),
                        ~static_cast<std::uint32_t>(crc_));
  } else if (algorithm_ == Algorithm::kCrc64Nvme) {
    crc_ = extend_crc64_nvme(crc_, data);
  } else {
    check_invariant(EVP_DigestUpdate(context_.get(), data.data(), data.size()) == 1, "EVP_DigestUpdate failed");
  }
}

Bytes Digest::finish() {
  if (is_crc(algorithm_)) return encode_crc(algorithm_, std::exchange(crc_, 0));
  Bytes digest(get_digest_size(algorithm_), '\0');
  check_invariant(EVP_DigestFinal_ex(context_.get(), reinterpret_cast<unsigned char*>(digest.data()), nullptr) == 1 &&
                      EVP_DigestInit_ex2(context_.get(), nullptr, nullptr) == 1,
                  "EVP_DigestFinal_ex failed");
  return digest;
}

Hmac::Hmac(EVP_MAC* mac, Algorithm algorithm, std::string_view key)
    : context_(EVP_MAC_CTX_new(mac), &EVP_MAC_CTX_free) {
  std::string name = get_info(algorithm).name;
  const std::array parameters{OSSL_PARAM_construct_utf8_string(OSSL_MAC_PARAM_DIGEST, name.data(), 0),
                              OSSL_PARAM_construct_end()};
  check_invariant(context_ && EVP_MAC_init(context_.get(), get_bytes(key), key.size(), parameters.data()) == 1,
                  "EVP_MAC_init failed");
}

Bytes Hmac::compute(std::string_view message) {
  std::array<unsigned char, EVP_MAX_MD_SIZE> output{};
  std::size_t size = 0;
  check_invariant(EVP_MAC_init(context_.get(), nullptr, 0, nullptr) == 1 &&
                      EVP_MAC_update(context_.get(), get_bytes(message), message.size()) == 1 &&
                      EVP_MAC_final(context_.get(), output.data(), &size, output.size()) == 1,
                  "computing an HMAC failed");
  return {reinterpret_cast<const char*>(output.data()), size};
}

Digest DigestFactory::create_digest(Algorithm algorithm) const {
  if (algorithm == Algorithm::kMd5) return {algorithm, md5_.get()};
  return {algorithm, algorithm == Algorithm::kSha1 ? sha1_.get() : sha256_.get()};
}

Bytes DigestFactory::compute_digest(Algorithm algorithm, std::string_view data) const {
  Digest digest = create_digest(algorithm);
  digest.update(data);
  return digest.finish();
}

Hmac DigestFactory::create_hmac(Algorithm algorithm, std::string_view key) const {
  return {hmac_.get(), algorithm, key};
}

Bytes combine_crcs(Algorithm algorithm, std::string_view first, std::string_view second, std::uint64_t second_size) {
  // Appending n bytes multiplies the first CRC by x^(8n). The initial and final inversions cancel.
  const AlgorithmInfo& info = get_info(algorithm);
  std::uint64_t crc = decode_crc(first);
  for (std::uint64_t power = get_unit_polynomial(info) >> 8U; second_size != 0; second_size >>= 1U) {
    if ((second_size & 1U) != 0) crc = multiply_polynomials(info, crc, power);
    power = multiply_polynomials(info, power, power);
  }
  return encode_crc(algorithm, crc ^ decode_crc(second));
}

bool are_signatures_equal(std::string_view left, std::string_view right) {
  return left.size() == right.size() && CRYPTO_memcmp(left.data(), right.data(), left.size()) == 0;
}

std::string encode_hex(std::string_view data) { return absl::BytesToHexString({data.data(), data.size()}); }

Bytes decode_hex(std::string_view text) { return absl::HexStringToBytes({text.data(), text.size()}); }

std::string encode_base64(std::string_view data) { return absl::Base64Escape({data.data(), data.size()}); }

std::optional<Bytes> decode_base64(std::string_view text) {
  Bytes data;
  if (!absl::Base64Unescape({text.data(), text.size()}, &data)) return std::nullopt;
  return data;
}

}  // namespace tierq::s3
