#pragma once

#include <array>
#include <string>
#include <string_view>

#include "base/types.h"
#include "net/rpc/message_type.h"

// The frames that open a connection. A client with a secret sends `Hello`, verifies the server's `Challenge`, and sends
// `ClientProof` and then its requests. If either end needs encryption, TLS under a key of this handshake starts after
// `ClientProof`. A client that uses no secret sends `Hello` alone. journal/100-handshake.md has the reasons.
// A server that cannot tell whether `Hello::access_key` is valid sends an error in place of `Challenge`.
namespace tierq::rpc {

inline constexpr std::size_t kNonceSize = 16;

// The minor version of this release. Releases up to 0.6.0 send no number, which decodes as 0. The MACs cover the
// numbers only if both are at least 8, because earlier releases could not verify that.
inline constexpr std::uint32_t kReleaseNumber = 8;

using Mac = std::array<std::uint8_t, 32>;

// As `Hello::access_key`: the secret is the cluster secret, but the client asks for no more than public access.
inline constexpr std::string_view kAnonymousAccessKey = "*";

struct Hello {
  static constexpr MessageType kType = MessageType::kHello;
  std::uint32_t protocol_version = 0;

  // If not empty, a server with another name closes the connection. Without this, a node that took over the address of
  // a dead one could vote twice.
  std::string server_name;

  Bytes nonce;  // Empty if the client uses no secret.

  // Selects one of the server's secrets. It can be replayed, so it grants no access.
  Mac secret_selector{};

  bool needs_encryption = false;
  std::string access_key;  // If not empty, the secret is this tenant's secret key.
  std::uint32_t release_number = 0;
};

struct Challenge {
  static constexpr MessageType kType = MessageType::kChallenge;
  Bytes nonce;  // Empty if no secret of the server matches `Hello::secret_selector`.

  // The client must have connected to one of these. Otherwise a process that forwards the handshake to a real server
  // would hold an authenticated connection.
  std::string server_endpoint;
  std::string advertised_address;

  Mac proof{};
  bool is_encrypted = false;  // Either end needs encryption.
  std::uint32_t release_number = 0;
};

struct ClientProof {
  static constexpr MessageType kType = MessageType::kClientProof;
  Mac proof{};
};

// Separates the MACs of a handshake, so that none is valid as another. `kSessionKey` is never sent.
enum class MacRole : std::uint8_t { kSelector, kServer, kClient, kSessionKey, kMaxValue = kSessionKey };

// Covers `role` and all fields of `hello` and `challenge` except their MACs.
Mac compute_handshake_mac(std::string_view secret, MacRole role, const Hello& hello, const Challenge& challenge = {});

// For `Connection::start_encryption`.
Bytes derive_session_key(std::string_view secret, const Hello& hello, const Challenge& challenge);

Mac compute_hmac_sha256(std::string_view key, std::string_view message);

// Takes constant time.
bool is_same_mac(const Mac& left, const Mac& right);

}  // namespace tierq::rpc
