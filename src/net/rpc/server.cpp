#include "net/rpc/server.h"

#include <fmt/format.h>

#include "net/rpc/handshake.h"

namespace tierq::rpc {
namespace {

constexpr unsigned to_mask(Access access) { return static_cast<unsigned>(access); }

}  // namespace

class Server::Session final : public ConnectionHandler {
 public:
  Session(Server& server, std::unique_ptr<Connection> connection)
      : server_(server),
        connection_(std::move(connection)),
        timer_(server.runtime_.get_timers(), [this] { handle_timeout(); }) {
    connection_->set_handler(*this);
    timer_.start_at(server_.runtime_.now() + kAuthenticationTimeout);
  }

  ~Session() override {
    end_anonymity();
    if (is_tenant_) --server_.tenant_session_count_;
  }

  void set_id(SessionId id) {
    id_ = id;
    anonymous_entry_ = server_.anonymous_sessions_.insert(server_.anonymous_sessions_.end(), id);
  }

  Status admit_tenant() {
    if (anonymous_entry_) {
      if (server_.tenant_session_count_ >= kMaxTenantSessionCount) {
        return make_busy_status(fmt::format("the server has {} tenant connections", kMaxTenantSessionCount), 1s);
      }
      end_anonymity();
      is_tenant_ = true;
      ++server_.tenant_session_count_;
      timer_.start_at(server_.runtime_.now() + kTenantIdlePeriod);
    }
    is_active_ = true;
    return absl::OkStatus();
  }

  [[nodiscard]] std::size_t get_max_frame_size() const override {
    return !anonymous_entry_ || (greeted_ && server_.has_public_routes_) ? kMaxFrameSize : kMaxAnonymousFrameSize;
  }

  Connection& get_connection() { return *connection_; }

  void handle_frame(std::string_view frame) override {
    const char* error = process_frame(frame);
    if (error == nullptr) return;
    server_.runtime_.get_logger().warn("closing a connection: {}", error);
    handle_close();
  }

  void handle_close() override { server_.close_session(id_); }

 private:
  struct PendingGrant {
    Mac expected_proof;
    unsigned access_mask;
  };

  void end_anonymity() {
    if (anonymous_entry_) server_.anonymous_sessions_.erase(*std::exchange(anonymous_entry_, std::nullopt));
    timer_.cancel();
  }

  void handle_timeout() {
    if (std::exchange(is_active_, false)) {
      timer_.start_at(server_.runtime_.now() + kTenantIdlePeriod);
    } else {
      handle_close();
    }
  }

  void send_connection_frame(MessageType type, const auto& body) {
    send_message(*connection_, server_.buffer_, {type, kNoCall}, body);
  }

  // Returns the reason to close the connection, or null.
  const char* process_frame(std::string_view frame) {
    FrameHeader header;
    if (!wire::consume_encoded(frame, header)) return "malformed frame header";
    if (!greeted_) return header.type == MessageType::kHello ? process_hello(frame) : "the first frame is not a hello";
    if (header.type == MessageType::kPing) {
      send_connection_frame(MessageType::kReply, EmptyReply{});
      return nullptr;
    }
    if (pending_grant_) {
      return header.type == ClientProof::kType ? process_proof(frame) : "a request precedes the client's proof";
    }
    const auto route = server_.routes_.find(header.type);
    if (route == server_.routes_.end()) {
      if (!server_.starting_) return "unknown message type";
      server_.send_body(id_, {MessageType::kError, header.call_id},
                        to_error_reply(absl::UnavailableError("the server is starting")));
      return nullptr;
    }
    if ((to_mask(route->second.access) & granted_mask_) == 0) {
      if (route->second.access == Access::kCluster) return "the request needs the cluster secret";
      server_.send_body(id_, {MessageType::kError, header.call_id},
                        to_error_reply(absl::UnauthenticatedError("the request needs the admin token")));
      return nullptr;
    }
    return route->second.dispatch(id_, header.call_id, frame) ? nullptr : "malformed request";
  }

  const char* process_hello(std::string_view body) {
    const std::optional<Hello> hello = wire::decode<Hello>(body);
    if (!hello) return "malformed hello";
    if (hello->protocol_version != kProtocolVersion) return "unsupported protocol version";
    if (!hello->server_name.empty() && hello->server_name != server_.name_)
      return "the peer expects another server at this address";
    greeted_ = true;
    if (!hello->nonce.empty()) send_connection_frame(Challenge::kType, create_challenge(*hello));
    return nullptr;
  }

  // A client that selects no secret gets no MAC, against which it could test guesses of one.
  Challenge create_challenge(const Hello& hello) {
    const std::string* selected_secret = nullptr;
    unsigned access_mask = 0;
    for (const auto& [secret, access] : server_.secrets_) {
      if (!is_same_mac(hello.secret_selector, compute_handshake_mac(secret, MacRole::kSelector, hello))) continue;
      selected_secret = &secret;
      access_mask |= to_mask(access);
    }
    if (selected_secret == nullptr) return {};
    Challenge challenge{.nonce = server_.runtime_.generate_secret(kNonceSize),
                        .server_endpoint = connection_->get_server_endpoint(),
                        .advertised_address = server_.advertised_address_};
    challenge.proof = compute_handshake_mac(*selected_secret, MacRole::kServer, hello, challenge);
    pending_grant_ = std::make_unique<PendingGrant>(
        compute_handshake_mac(*selected_secret, MacRole::kClient, hello, challenge), access_mask);
    return challenge;
  }

  const char* process_proof(std::string_view body) {
    const std::optional<ClientProof> client = wire::decode<ClientProof>(body);
    if (!client || !is_same_mac(client->proof, pending_grant_->expected_proof)) return "the client's proof is wrong";
    granted_mask_ |= pending_grant_->access_mask;
    pending_grant_.reset();
    end_anonymity();
    return nullptr;
  }

  Server& server_;
  std::unique_ptr<Connection> connection_;
  std::unique_ptr<PendingGrant> pending_grant_;  // Set from the challenge to the client's proof.
  SessionId id_ = 0;
  bool greeted_ = false;
  unsigned granted_mask_ = to_mask(Access::kPublic);
  std::optional<std::list<SessionId>::iterator> anonymous_entry_;
  bool is_tenant_ = false;
  bool is_active_ = false;  // Admitted again since the timer last ran.
  Timer timer_;
};

Server::Server(Runtime& runtime, std::string cluster_secret, std::string name)
    : runtime_(runtime), name_(std::move(name)) {
  add_secret(std::move(cluster_secret), Access::kCluster);
}

Server::~Server() = default;

void Server::add_secret(std::string secret, Access access) {
  if (!secret.empty()) secrets_.emplace_back(std::move(secret), access);
}

Status Server::admit_tenant(SessionId session_id) {
  const auto* session = sessions_.find(session_id);
  return session == nullptr ? absl::OkStatus() : (*session)->admit_tenant();
}

void Server::accept_connection(std::unique_ptr<Connection> connection) {
  if (anonymous_sessions_.size() >= kMaxAnonymousSessionCount) close_session(anonymous_sessions_.front());
  const SessionId id = sessions_.insert(std::make_unique<Session>(*this, std::move(connection)));
  (*sessions_.find(id))->set_id(id);
}

Status Server::listen(const std::string& address) {
  auto listener = runtime_.listen(address, [this](auto connection) { accept_connection(std::move(connection)); });
  if (!listener.ok()) return listener.status();
  listener_ = std::move(*listener);
  return absl::OkStatus();
}

void Server::shut_down() {
  listener_.reset();
  for (const SessionId id : sessions_.find_keys([](const auto& /*session*/) { return true; })) close_session(id);
}

Connection* Server::find_connection(SessionId session_id) {
  const auto* session = sessions_.find(session_id);
  return session == nullptr ? nullptr : &(*session)->get_connection();
}

void Server::close_session(SessionId session_id) {
  sessions_.erase(session_id);
  if (on_close_) on_close_(session_id);
}

}  // namespace tierq::rpc
