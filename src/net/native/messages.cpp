#include "net/native/messages.h"

#include "net/rpc/handshake.h"

namespace tierq::native {

Proof compute_proof(std::string_view secret_key, std::string_view nonce) {
  // The prefix keeps a gateway's choice of nonce from obtaining a signature that another protocol would accept.
  return rpc::compute_hmac_sha256(secret_key, "tierq-native:" + std::string(nonce));
}

}  // namespace tierq::native
