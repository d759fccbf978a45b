#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include "base/task.h"
#include "net/native/messages.h"
#include "net/rpc/client.h"

namespace tierq::native {

struct Credentials {
  std::string access_key;
  std::string secret_key;
};

struct ObjectRequest {
  const Credentials* credentials = nullptr;  // Outlives the request.
  Bytes key;
  TimePoint deadline;  // For the whole object. The gateway is asked to reply slightly earlier.
  bool preload = false;
};

// The timeout to ask of a gateway, so that its reply arrives within `timeout`.
Duration get_gateway_timeout(Duration timeout);

// A client of one gateway. Requests may run concurrently, finish by their deadlines and are never retried. The
// callbacks must outlive the returned task.
class Client {
 public:
  using StripeConsumer = absl::FunctionRef<void(const Layout&, std::uint32_t stripe, std::string_view data)>;
  using StripeProducer = absl::FunctionRef<Bytes(std::uint32_t stripe)>;
  using StripeListener = absl::FunctionRef<void(std::uint32_t stripe)>;

  explicit Client(rpc::Peer& peer);

  // Passes stripe 0 to `consume_stripe` first, and the others in any order. Fails with kNotFound for a missing key.
  Task<Status> get_object(ObjectRequest request, StripeConsumer consume_stripe);

  // `on_written` runs for each acknowledged stripe. The object is durable only once the result is OK.
  Task<Status> put_object(ObjectRequest request, Layout layout, StripeProducer produce_stripe,
                          StripeListener on_written);

  Task<Status> delete_object(ObjectRequest request);

  // One page of the keys after `request.key`.
  Task<Result<KeyPage>> list_keys(ObjectRequest request);

  // Connects and fetches the challenge, which the first request would otherwise do.
  Task<Status> fetch_challenge(TimePoint deadline);

  // True while the connection on which the challenge arrived is open.
  [[nodiscard]] bool is_connected() const { return challenge_connection_ == peer_.get_disconnect_count(); }

  [[nodiscard]] rpc::Peer& get_peer() const { return peer_; }

 private:
  RequestHeader make_header(ObjectRequest& request);

  rpc::Peer& peer_;
  Runtime& runtime_;
  TimePoint origin_;
  Bytes nonce_;
  std::optional<std::uint64_t> challenge_connection_;  // The peer's disconnect count when `nonce_` was received.
  absl::flat_hash_map<std::string, Proof> proofs_;     // By secret key.
};

}  // namespace tierq::native
