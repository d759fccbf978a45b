#include "server/node/startup/sealing.h"

#include <openssl/evp.h>

#include <memory>

#include "base/check.h"
#include "net/rpc/handshake.h"

namespace tierq {
namespace {

constexpr std::size_t kIvSize = 12;
constexpr std::size_t kTagSize = 16;

// Transforms the text between the nonce and the tag of `value` in place. Encryption writes the tag, and decryption
// returns false unless it matches.
bool run_cipher(std::string_view secret, Bytes& value, bool is_encryption) {
  const rpc::Mac key = rpc::compute_hmac_sha256(secret, "tierq-storage-key");
  const std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> context(EVP_CIPHER_CTX_new(),
                                                                                EVP_CIPHER_CTX_free);
  auto* const nonce = reinterpret_cast<unsigned char*>(value.data());
  unsigned char* const text = nonce + kIvSize;
  unsigned char* const tag = nonce + value.size() - kTagSize;
  int size = 0;
  return context &&
         EVP_CipherInit_ex(context.get(), EVP_aes_256_gcm(), nullptr, key.data(), nonce, is_encryption ? 1 : 0) == 1 &&
         EVP_CipherUpdate(context.get(), text, &size, text, static_cast<int>(tag - text)) == 1 &&
         (is_encryption || EVP_CIPHER_CTX_ctrl(context.get(), EVP_CTRL_AEAD_SET_TAG, kTagSize, tag) == 1) &&
         EVP_CipherFinal_ex(context.get(), tag, &size) == 1 &&
         (!is_encryption || EVP_CIPHER_CTX_ctrl(context.get(), EVP_CTRL_AEAD_GET_TAG, kTagSize, tag) == 1);
}

}  // namespace

Bytes seal_value(std::string_view secret, std::string_view plaintext, Runtime& runtime) {
  Bytes value = runtime.generate_secret(kIvSize);
  value.append(plaintext).append(kTagSize, '\0');
  check_invariant(run_cipher(secret, value, /*is_encryption=*/true), "AES-256-GCM failed");
  return value;
}

std::optional<Bytes> unseal_value(std::string_view secret, std::string_view sealed) {
  Bytes value(sealed);
  if (value.size() < kIvSize + kTagSize || !run_cipher(secret, value, /*is_encryption=*/false)) return std::nullopt;
  return value.substr(kIvSize, value.size() - kIvSize - kTagSize);
}

}  // namespace tierq
