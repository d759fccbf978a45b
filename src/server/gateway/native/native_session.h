#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <memory>

#include "control/placement/tenant.h"
#include "net/native/messages.h"
#include "net/rpc/server.h"
#include "server/gateway/native/native_connection.h"
#include "server/gateway/object/object_service.h"

namespace tierq {

// An open object of several stripes. It has either a reader or a writer.
struct NativeStream {
  TenantId tenant = 0;
  BudgetAccount buffer_account = 0;
  TimePoint deadline;
  Layout layout;
  std::unique_ptr<ObjectReader> reader;
  std::unique_ptr<ObjectWriter> writer;
  std::uint32_t lowest_unwritten_stripe = 1;
  std::map<std::uint32_t, bool> window;  // Started stripes from `lowest_unwritten_stripe` on; true once written.
};

// The gateway's state for one connection of the native protocol.
class NativeSession {
 public:
  static constexpr std::size_t kMaxRequestCount = 65536;
  static constexpr std::size_t kMaxStreamCount = 8192;

  // `destroy` destroys the session, after `get_cancellation` has been requested.
  NativeSession(Runtime& runtime, rpc::Server& server, rpc::SessionId id, NativeBudgets& budgets,
                absl::AnyInvocable<void()> destroy)
      : runtime_(runtime),
        connection_(runtime, server, id, budgets),
        nonce_(runtime.generate_secret(16)),
        cancellation_(runtime, std::move(destroy)) {}

  // The request is cancelled with the session.
  void spawn_request(Task<> request) { requests_.spawn(std::move(request)); }
  Cancellation& get_cancellation() { return cancellation_; }
  [[nodiscard]] bool has_requests() const { return !requests_.is_empty() || !streams_.empty(); }

  NativeConnection& get_connection() { return connection_; }
  [[nodiscard]] const Bytes& get_nonce() const { return nonce_; }

  // Compares in constant time.
  [[nodiscard]] bool verify_proof(const std::string& secret_key, const native::Proof& proof);

  // Returns how much longer the message stamped with `send_time` was in transit than the connection's fastest one.
  Duration measure_transit_delay(Duration send_time);

  // Counts a request until `end_request`. Fails as busy at `kMaxRequestCount`.
  Status begin_request();
  void end_request() { connection_.end_request(--request_count_ == 0); }

  // Fails as busy if `kMaxStreamCount` streams are open. The stream closes by itself at its deadline.
  Result<native::StreamId> add_stream(NativeStream stream);

  // Returns null if the stream is not open.
  [[nodiscard]] std::shared_ptr<NativeStream> find_stream(native::StreamId id) const;

  void close_stream(native::StreamId id) { streams_.erase(id); }

 private:
  struct StreamEntry {
    std::shared_ptr<NativeStream> stream;
    std::unique_ptr<Timer> expiry;
  };

  Runtime& runtime_;
  NativeConnection connection_;
  Bytes nonce_;
  absl::flat_hash_map<std::string, native::Proof> proofs_;  // By secret key.
  std::optional<Duration> min_clock_offset_;
  TimePoint last_message_time_;
  std::size_t request_count_ = 0;
  Cancellation cancellation_;
  std::map<native::StreamId, StreamEntry> streams_;
  TaskScope requests_;
};

}  // namespace tierq
