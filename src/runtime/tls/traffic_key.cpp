#include "runtime/tls/traffic_key.h"

#include <openssl/core_names.h>
#include <openssl/crypto.h>
#include <openssl/kdf.h>
#include <openssl/params.h>
#include <openssl/sha.h>

#include <boost/endian/conversion.hpp>
#include <memory>

#include "base/check.h"

namespace tierq {
namespace {

OSSL_PARAM make_parameter(const char* name, unsigned type, const void* data, std::size_t size) {
  // NOLINTNEXTLINE(cppcoreguidelines-pro-type-const-cast): a derivation only reads its parameters.
  return {name, type, const_cast<void*>(data), size, OSSL_PARAM_UNMODIFIED};
}

}  // namespace

TrafficSecret::~TrafficSecret() { OPENSSL_cleanse(bytes.data(), bytes.size()); }

TrafficKey::TrafficKey(const TrafficSecret& secret) {
  check_invariant(secret.bytes.size() == SHA256_DIGEST_LENGTH || secret.bytes.size() == SHA384_DIGEST_LENGTH,
                  "a TLS traffic secret has neither 32 nor 48 bytes");
  secret_.bytes = secret.bytes;
  secret_.record_count = secret.record_count;
  install_key();
}

void TrafficKey::encrypt_record(std::span<char> record) {
  cipher_.encrypt_message(take_nonce(), {record.data(), kHeaderSize}, record.subspan(kHeaderSize));
}

bool TrafficKey::decrypt_record(std::string_view record, char* output) {
  return cipher_.decrypt_message(take_nonce(), record.substr(0, kHeaderSize), record.substr(kHeaderSize), output);
}

void TrafficKey::update_key() {
  TrafficSecret next;
  next.bytes.resize(secret_.bytes.size());
  expand_secret("traffic upd", next.bytes);
  secret_.bytes.swap(next.bytes);
  secret_.record_count = 0;
  install_key();
}

void TrafficKey::install_key() {
  std::array<unsigned char, 32> storage{};
  const auto key = std::span(storage).first(secret_.bytes.size() == SHA256_DIGEST_LENGTH ? 16 : 32);
  expand_secret("key", key);
  cipher_.set_key(key);
  OPENSSL_cleanse(storage.data(), storage.size());
  expand_secret("iv", iv_);
}

// HKDF-Expand-Label with an empty context.
void TrafficKey::expand_secret(std::string_view label, std::span<unsigned char> output) const {
  constexpr std::string_view kPrefix = "tls13 ";
  constexpr int kMode = EVP_KDF_HKDF_MODE_EXPAND_ONLY;
  const std::string_view digest = secret_.bytes.size() == SHA256_DIGEST_LENGTH ? "SHA256" : "SHA384";
  const std::array parameters{
      make_parameter(OSSL_KDF_PARAM_MODE, OSSL_PARAM_INTEGER, &kMode, sizeof(kMode)),
      make_parameter(OSSL_KDF_PARAM_DIGEST, OSSL_PARAM_UTF8_STRING, digest.data(), digest.size()),
      make_parameter(OSSL_KDF_PARAM_KEY, OSSL_PARAM_OCTET_STRING, secret_.bytes.data(), secret_.bytes.size()),
      make_parameter(OSSL_KDF_PARAM_PREFIX, OSSL_PARAM_OCTET_STRING, kPrefix.data(), kPrefix.size()),
      make_parameter(OSSL_KDF_PARAM_LABEL, OSSL_PARAM_OCTET_STRING, label.data(), label.size()),
      OSSL_PARAM{}};
  const std::unique_ptr<EVP_KDF, decltype(&EVP_KDF_free)> function(
      EVP_KDF_fetch(nullptr, OSSL_KDF_NAME_TLS1_3_KDF, nullptr), &EVP_KDF_free);
  const std::unique_ptr<EVP_KDF_CTX, decltype(&EVP_KDF_CTX_free)> context(EVP_KDF_CTX_new(function.get()),
                                                                          &EVP_KDF_CTX_free);
  check_invariant(context && EVP_KDF_derive(context.get(), output.data(), output.size(), parameters.data()) == 1,
                  "cannot derive a TLS traffic key");
}

AesGcm::Nonce TrafficKey::take_nonce() {
  AesGcm::Nonce nonce = iv_;
  unsigned char* const suffix = &nonce[nonce.size() - sizeof(std::uint64_t)];
  boost::endian::store_big_u64(suffix, boost::endian::load_big_u64(suffix) ^ secret_.record_count++);
  return nonce;
}

}  // namespace tierq
