#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <memory>

#include "control/placement/tenant.h"
#include "net/native/messages.h"
#include "net/rpc/server.h"
#include "server/gateway/object_service.h"

namespace tierq {

// An open object of several stripes. It has either a reader or a writer.
struct NativeStream {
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
  static constexpr std::uint64_t kMaxBufferedBytes = 512 * kMiB;
  static constexpr std::size_t kMaxStreamCount = 8192;

  NativeSession(Runtime& runtime, rpc::SessionId id)
      : runtime_(runtime), id_(id), nonce_(runtime.generate_secret(16)) {}

  [[nodiscard]] rpc::SessionId get_id() const { return id_; }
  [[nodiscard]] const Bytes& get_nonce() const { return nonce_; }

  // Compares in constant time. A proof stops being valid when the tenant's secret key changes.
  [[nodiscard]] bool verify_proof(const Tenant& tenant, const native::Proof& proof);

  // Returns how much longer the message stamped with `send_time` was in transit than the connection's fastest one.
  Duration measure_transit_delay(Duration send_time);

  // Counts a request that holds `byte_count` bytes until `end_request`. Fails as busy past the connection's bounds.
  Status begin_request(std::uint64_t byte_count);
  void end_request(std::uint64_t byte_count);

  // While a put is between these two calls, the end of the connection cancels no request.
  void begin_commit() { ++commit_count_; }
  void end_commit() { --commit_count_; }
  [[nodiscard]] bool is_committing() const { return commit_count_ > 0; }

  // Fails as busy if `kMaxStreamCount` streams are open. The stream closes by itself at its deadline.
  Result<native::StreamId> add_stream(NativeStream stream);

  // Returns null if the stream is not open.
  [[nodiscard]] std::shared_ptr<NativeStream> find_stream(native::StreamId id) const;

  void close_stream(native::StreamId id) { streams_.erase(id); }

 private:
  struct ExpectedProof {
    std::string secret_key;
    native::Proof proof{};
  };

  struct StreamEntry {
    std::shared_ptr<NativeStream> stream;
    std::unique_ptr<Timer> expiry;
  };

  Runtime& runtime_;
  rpc::SessionId id_;
  Bytes nonce_;
  absl::flat_hash_map<TenantId, ExpectedProof> proofs_;
  std::optional<Duration> min_clock_offset_;
  TimePoint last_message_time_;
  std::size_t request_count_ = 0;
  std::size_t commit_count_ = 0;
  std::uint64_t buffered_bytes_ = 0;
  std::map<native::StreamId, StreamEntry> streams_;
};

}  // namespace tierq
