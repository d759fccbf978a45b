#pragma once

#include <absl/container/flat_hash_map.h>

#include <list>
#include <memory>
#include <string>

#include "base/slot_map.h"
#include "net/rpc/frame.h"
#include "net/rpc/handshake.h"
#include "runtime/runtime.h"

namespace tierq::rpc {

class Server;

// Identifies one accepted connection. Never reused.
using SessionId = std::uint64_t;

// Sends the reply to one request. It may be kept after the handler returns; if the connection has closed meanwhile, the
// reply is discarded.
template <typename Request>
class Responder {
 public:
  Responder(Server& server, SessionId session_id, CallId call_id)
      : server_(&server), session_id_(session_id), call_id_(call_id) {}

  void send_reply(const Request::Reply& reply) const;

  // For a request whose `ReplyView` has the encoding of its `Reply`, without owning the data.
  template <typename Message = Request>
  void send_reply_view(const Message::ReplyView& reply) const;

  void send_error(const Status& status) const;
  void send_result(const Result<typename Request::Reply>& result) const {
    result.ok() ? send_reply(*result) : send_error(result.status());
  }

  [[nodiscard]] SessionId get_session_id() const { return session_id_; }

 private:
  Server* server_;
  SessionId session_id_;
  CallId call_id_;
};

// Who may send a request. The values are bit masks.
enum class Access : std::uint8_t {
  kCluster = 1,  // Connections that proved the cluster secret.
  kAdmin = 2,    // Connections that proved the admin token.
  kClusterOrAdmin = 3,
  kPublic = 4,
};

// A connection is anonymous until it proves a secret or `Server::admit_tenant` admits it. One past the count closes
// the oldest, so that idle connections cannot keep the cluster's processes out. They also get at most a quarter of the
// process's descriptors.
inline constexpr std::size_t kMaxAnonymousSessionCount = 4096;
inline constexpr Duration kAuthenticationTimeout = 20s;

// Applies to anonymous connections, except after the hello on a server with public requests.
inline constexpr std::size_t kMaxAnonymousFrameSize = 64 * kKiB;

// Applies instead on that server, until the connection proves a secret of the cluster. It fits a stripe with its
// header.
inline constexpr std::size_t kMaxPublicFrameSize = 2 * kMiB;

// Of the incomplete frames and unsent replies of all anonymous connections. Past it, the oldest connections that hold
// one are closed.
inline constexpr std::size_t kMaxAnonymousBufferSize = 64 * kMiB;

// A tenant's connection closes after one whole period without a call of `Server::admit_tenant`.
inline constexpr std::size_t kMaxTenantSessionCount = 4096;
inline constexpr Duration kTenantIdlePeriod = 1h;

// A request that needs a secret, from a client of an earlier release that has proved it.
struct EarlierReleaseRequest {
  MessageType type;
  std::string_view body;
  std::string_view client_host;
  std::uint32_t release_number = 0;
};

// Accepts connections and dispatches their requests. A malformed frame, or a request that the connection may not send,
// closes that connection. A refused request that the admin token would allow fails with kUnauthenticated instead,
// and one of an unknown type or with an unknown enum value with kUnimplemented.
class Server {
 public:
  Server(Runtime& runtime, std::string cluster_secret, std::string name = {});
  Server(const Server&) = delete;
  Server& operator=(const Server&) = delete;
  ~Server();

  // Grants `access` to the connections that prove `secret`. Ignores an empty secret.
  void add_secret(std::string secret, Access access);

  // Lets a tenant's client key its encryption. `finder` returns the secret key of an access key, or null if the key is
  // invalid. It fails if it cannot tell, and the client then gets kUnavailable.
  void set_tenant_key_finder(absl::AnyInvocable<Result<const std::string*>(std::string_view)> finder) {
    find_tenant_key_ = std::move(finder);
  }

  // `check` runs before the handler of each such request. The client gets its error instead of a reply.
  void set_release_check(absl::AnyInvocable<Status(const EarlierReleaseRequest&)> check) {
    check_release_ = std::move(check);
  }

  // For tests that imitate another release.
  void set_release_number(std::uint32_t number) { release_number_ = number; }

  // Call for each request that proves a tenant's key. Fails as busy if the connection would exceed
  // `kMaxTenantSessionCount`.
  Status admit_tenant(SessionId session_id);

  // Lets clients with a secret connect to `address` although it is translated or forwarded to the listener.
  void set_advertised_address(std::string address) { advertised_address_ = std::move(address); }

  // Makes the server answer to `name` as well as to that of its constructor. Replaces the name of an earlier call.
  void set_alternate_name(std::string name) { alternate_name_ = std::move(name); }

  Status listen(const std::string& address);

  // Stops listening and closes every connection. Must not be called from a handler.
  void shut_down();

  void stop_listening() { listener_.reset(); }

  // Must not be called from a handler of that session.
  void close_session(SessionId session_id);

  // The bytes that the kernel has not taken yet, or 0 for a closed session.
  std::size_t get_send_backlog(SessionId session_id);

  // See `Connection::get_peer_host`. Empty if the session has closed.
  std::string get_peer_host(SessionId session_id);

  // Requires a successful `listen`.
  [[nodiscard]] std::string get_address() const { return listener_->get_address(); }

  // `handler` is called as `handler(Request, Responder<Request>)`.
  template <typename Request, typename Handler>
  void register_handler(Handler handler, Access access = Access::kCluster) {
    has_public_routes_ |= access == Access::kPublic;
    routes_[Request::kType] = {access, [this, handler = std::move(handler)](SessionId session_id, CallId call_id,
                                                                            std::string_view body) mutable {
                                 Request request{};
                                 const DecodeResult result = decode_message(body, request);
                                 if (result == DecodeResult::kOk)
                                   handler(std::move(request), Responder<Request>(*this, session_id, call_id));
                                 return result;
                               }};
  }

  // While `starting` is true, a request without a handler fails with kUnavailable instead of kUnimplemented.
  void set_starting(bool starting) { starting_ = starting; }

  void set_close_handler(absl::AnyInvocable<void(SessionId)> handler) { on_close_ = std::move(handler); }

  // `handler` is told each new size of the incomplete frame of a tenant's connection. It must not close the session.
  void set_partial_frame_handler(absl::AnyInvocable<void(SessionId, std::size_t)> handler) {
    on_partial_frame_ = std::move(handler);
  }

 private:
  template <typename Request>
  friend class Responder;
  class Session;

  struct Route {
    Access access;
    absl::AnyInvocable<DecodeResult(SessionId, CallId, std::string_view)> dispatch;
  };

  template <typename Body>
  void send_body(SessionId session_id, FrameHeader header, const Body& body) {
    if (header.call_id == kNoCall) return;
    if (Connection* connection = find_connection(session_id)) send_message(*connection, buffer_, header, body);
  }

  void accept_connection(std::unique_ptr<Connection> connection);
  void trim_anonymous_buffers();
  Connection* find_connection(SessionId session_id);

  Runtime& runtime_;
  std::vector<std::pair<std::string, Access>> secrets_;
  std::string name_;
  std::string alternate_name_;
  std::string advertised_address_;
  absl::flat_hash_map<MessageType, Route> routes_;
  absl::AnyInvocable<void(SessionId)> on_close_;
  absl::AnyInvocable<void(SessionId, std::size_t)> on_partial_frame_;
  absl::AnyInvocable<Result<const std::string*>(std::string_view)> find_tenant_key_;
  absl::AnyInvocable<Status(const EarlierReleaseRequest&)> check_release_;
  std::size_t anonymous_buffer_size_ = 0;
  std::list<SessionId> anonymous_sessions_;  // Oldest first.
  std::size_t tenant_session_count_ = 0;
  SlotMap<std::unique_ptr<Session>> sessions_;
  std::unique_ptr<Listener> listener_;
  Bytes buffer_;
  std::uint32_t release_number_ = kReleaseNumber;
  bool starting_ = false;
  bool has_public_routes_ = false;
};

template <typename Request>
void Responder<Request>::send_reply(const Request::Reply& reply) const {
  server_->send_body(session_id_, {MessageType::kReply, call_id_}, reply);
}

template <typename Request>
template <typename Message>
void Responder<Request>::send_reply_view(const Message::ReplyView& reply) const {
  server_->send_body(session_id_, {MessageType::kReply, call_id_}, reply);
}

template <typename Request>
void Responder<Request>::send_error(const Status& status) const {
  server_->send_body(session_id_, {MessageType::kError, call_id_}, to_error_reply(status));
}

}  // namespace tierq::rpc
