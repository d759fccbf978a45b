#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/slot_map.h"
#include "net/rpc/frame.h"
#include "net/rpc/handshake.h"
#include "net/rpc/keepalive_policy.h"
#include "net/rpc/round_trip_estimator.h"
#include "net/rpc/transfer_meter.h"
#include "runtime/runtime.h"

namespace tierq::rpc {

class Client;

// Receives the outcome of calls. `tag` is the value given to `Peer::start_call`. Implementations only record the
// outcome: they must not start or cancel calls.
class ReplySink {
 public:
  virtual ~ReplySink() = default;

  // Returns false, without recording an outcome, if `body` is malformed.
  virtual bool accept_reply(std::uint32_t tag, std::string_view body) = 0;
  virtual void accept_error(std::uint32_t tag, Status status) = 0;
};

// The connection to one server. It is established on first use and again after a failure. If the client has a
// secret, requests wait until the server has proved that it has the same one.
class Peer final : private ConnectionHandler {
 public:
  Peer(Client& client, std::string address, std::string server_name)
      : client_(client), address_(std::move(address)), server_name_(std::move(server_name)) {}

  // Sends a request that gets no reply.
  template <typename Request>
  void send_one_way(const Request& request) {
    if (ensure_connection()) send_request(kNoCall, request);
  }

  // `sink` gets at most one outcome, possibly before this returns. Prefer `CallSet` or `call`.
  template <typename Request>
  CallId start_call(const Request& request, ReplySink& sink, std::uint32_t tag) {
    const CallId call_id = register_call(sink, tag);
    if (call_id != kNoCall) send_request(call_id, request);
    return call_id;
  }

  // Returns false if the last connection failed, or if the server has sent nothing for `timeout` although a request and
  // a ping are unanswered. Pings the server as needed, so that the result changes back once it recovers. On a slow
  // network the timeout is longer, so that a ping survives a retransmission. Any part of a frame ends a silence, and a
  // ping is not overdue while it may be waiting behind this process's other transfers.
  bool check_responsive(Duration timeout);

  // Whether the last connection failed, or a request has had no reply for `timeout`. Sends nothing.
  [[nodiscard]] bool is_failing(Duration timeout) const;

  [[nodiscard]] Duration get_round_trip_time() const { return round_trip_.get_estimate(); }

  // The timeout for a call that gets `timeout` on a fast link. It is longer while even the fastest replies are so slow
  // that every attempt would time out, and its repetition would only lengthen their queue.
  [[nodiscard]] Duration extend_timeout(Duration timeout) const;

  // How long recent frames took to cross the link, in either direction. See `TransferMeter`.
  [[nodiscard]] Duration get_transfer_time() const;

  // Call when the server is known to have returned. A silent connection to it is then replaced without a backoff.
  void reset_backoff() {
    timeout_count_ = 0;
    backoff_ = Duration::zero();
  }

  // Incremented whenever a connection ends, which discards the server's state for that session.
  [[nodiscard]] std::uint64_t get_disconnect_count() const { return disconnect_count_; }

  // kUnauthenticated with the reason if the last connection ended because authentication failed, kUnavailable if the
  // server could not look up the tenant's key, and otherwise OK. The calls themselves fail with kUnavailable.
  [[nodiscard]] const Status& get_authentication_error() const { return authentication_error_; }

  [[nodiscard]] std::size_t get_send_backlog() const { return connection_ ? connection_->get_send_backlog() : 0; }
  [[nodiscard]] const std::string& get_address() const { return address_; }
  [[nodiscard]] Client& get_client() const { return client_; }

 private:
  friend class Client;

  struct Handshake {
    Hello hello;
    std::vector<Bytes> queued_frames;
    std::size_t queued_size = 0;  // In bytes; at most `kMaxSendBacklog`.
  };

  void handle_frame(std::string_view bytes) override;
  void handle_partial_frame(std::size_t byte_count) override;
  void handle_close() override;

  void record_input();
  void record_progress();
  void record_reply(TimePoint send_time, TimePoint now);
  [[nodiscard]] bool is_ping_queued(Duration timeout, TimePoint now) const;
  bool is_replacement_due(TimePoint now);

  void start_handshake();
  void finish_handshake(const Frame& frame);
  [[nodiscard]] Status verify_challenge(const Challenge& challenge) const;
  void fail_authentication(const Status& status);
  void queue_frame(const Bytes& frame);

  bool deliver_frame(const Frame& frame);
  bool ensure_connection();
  void close_connection(Status authentication_error);
  void ping_if_silent(Duration silence, TimePoint now);
  CallId register_call(ReplySink& sink, std::uint32_t tag);
  [[nodiscard]] Status make_connection_error() const;

  template <typename Request>
  void send_request(CallId call_id, const Request& request);

  // Does not wait for the handshake.
  template <typename Body>
  void send_connection_frame(const Body& body);

  Client& client_;
  std::string address_;
  std::string server_name_;
  std::unique_ptr<Connection> connection_;
  std::unique_ptr<Handshake> handshake_;  // Set until the server has proved itself.
  TimePoint reconnect_time_ = TimePoint::min();
  TimePoint silent_since_ = kNever;     // The first call after the last received frame, or the last part of one.
  TimePoint first_ping_time_ = kNever;  // The first ping after the last received frame.
  TimePoint last_ping_time_ = TimePoint::min();
  TimePoint unanswered_ping_time_ = kNever;  // The first ping after the last reply to one.
  CallId abandoned_call_id_ = kNoCall;       // A call that timed out. Its reply still measures the round trip.
  TimePoint abandoned_start_time_;
  int timeout_count_ = 0;            // The connections that were replaced for their silence since the last input.
  std::optional<Duration> backoff_;  // Of the current silence. See `KeepalivePolicy`.
  RoundTripEstimator round_trip_;
  TransferMeter transfers_;
  bool is_protected_ = false;                           // The connection is encrypted, or need not be.
  bool failed_ = false;                                 // No frame has arrived since a connection ended.
  std::optional<std::uint32_t> server_release_number_;  // At the last handshake.
  std::uint64_t disconnect_count_ = 0;
  Status authentication_error_;
};

// What a client of the native protocol encrypts its connections with: a tenant's keys, or the cluster secret alone.
// Each request proves its own tenant's key.
struct EncryptionKey {
  std::string access_key;
  std::string secret;
};

// The outgoing connections of one process.
class Client {
 public:
  // `secret` is the cluster secret or the admin token. Without one, a connection that needs encryption fails.
  Client(Runtime& runtime, std::string secret) : runtime_(runtime), secret_(std::move(secret)) {}

  // The key verifies every server, and grants only `Access::kPublic`.
  Client(Runtime& runtime, EncryptionKey key)
      : runtime_(runtime),
        secret_(std::move(key.secret)),
        access_key_(key.access_key.empty() ? std::string(kAnonymousAccessKey) : std::move(key.access_key)) {}

  Client(const Client&) = delete;
  Client& operator=(const Client&) = delete;

  // The reference is valid as long as this client. With a `server_name`, only a server of that name answers.
  Peer& get_peer(const std::string& address, const std::string& server_name = {}) {
    return peers_.try_emplace({address, server_name}, *this, address, server_name).first->second;
  }

  // Closes the connections to servers of releases before `min_release_number`, and accepts no further ones.
  void refuse_earlier_releases(std::uint32_t min_release_number);

  // For tests that imitate another release.
  void set_release_number(std::uint32_t number) { release_number_ = number; }

  // Does nothing if the call has already finished.
  void cancel_call(CallId call_id);

  // The requests sent so far, one-way messages included.
  [[nodiscard]] std::uint64_t get_call_count() const { return call_count_; }

  [[nodiscard]] Runtime& get_runtime() const { return runtime_; }

 private:
  friend class Peer;

  struct PendingCall {
    Peer* peer;
    ReplySink* sink;
    std::uint32_t tag;
    TimePoint start_time;
  };

  Runtime& runtime_;
  std::string secret_;
  std::string access_key_;
  SlotMap<PendingCall> calls_;
  std::map<std::pair<std::string, std::string>, Peer> peers_;
  KeepalivePolicy keepalive_;
  TimePoint progress_time_ = TimePoint::min();  // When a part of a frame last crossed the link.
  TimePoint answered_time_ = TimePoint::min();  // The latest send time of a call or ping that has its reply.
  Bytes buffer_;
  std::uint64_t call_count_ = 0;
  std::uint32_t release_number_ = kReleaseNumber;
  std::uint32_t min_release_number_ = 0;
};

template <typename Request>
void Peer::send_request(CallId call_id, const Request& request) {
  ++client_.call_count_;
  if (handshake_) {
    encode_frame(client_.buffer_, {Request::kType, call_id}, request);
    queue_frame(client_.buffer_);
  } else {
    send_message(*connection_, client_.buffer_, {Request::kType, call_id}, request);
  }
}

}  // namespace tierq::rpc
