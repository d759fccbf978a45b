#include "net/rpc/handshake.h"

#include <openssl/crypto.h>
#include <openssl/evp.h>
#include <openssl/hmac.h>

#include <algorithm>

#include "base/check.h"
#include "base/codec.h"

namespace tierq::rpc {

// Each string is encoded with its length, so different fields never give the same message.
Mac compute_handshake_mac(std::string_view secret, MacRole role, const Hello& hello, const Challenge& challenge) {
  Bytes message = "tierq-handshake:";
  const auto append_fields = [&](const auto&... fields) { (wire::append_encoded(message, fields), ...); };
  append_fields(role, hello.protocol_version, hello.server_name, hello.nonce, hello.needs_encryption, hello.access_key,
                challenge.nonce, challenge.server_endpoint, challenge.advertised_address, challenge.is_encrypted);
  // A relay that raises the number of an earlier release makes the two ends compute different MACs.
  constexpr std::uint32_t kFirstCoveredReleaseNumber = 8;
  if (std::min(hello.release_number, challenge.release_number) >= kFirstCoveredReleaseNumber)
    append_fields(hello.release_number, challenge.release_number);
  return compute_hmac_sha256(secret, message);
}

Bytes derive_session_key(std::string_view secret, const Hello& hello, const Challenge& challenge) {
  return wire::encode(compute_handshake_mac(secret, MacRole::kSessionKey, hello, challenge));
}

Mac compute_hmac_sha256(std::string_view key, std::string_view message) {
  Mac mac{};
  const auto* result =
      HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()),
           reinterpret_cast<const unsigned char*>(message.data()), message.size(), mac.data(), nullptr);
  check_invariant(result != nullptr, "HMAC-SHA256 failed");
  return mac;
}

bool is_same_mac(const Mac& left, const Mac& right) {
  return CRYPTO_memcmp(left.data(), right.data(), left.size()) == 0;
}

}  // namespace tierq::rpc
