#include "net/rpc/server.h"

#include <fmt/format.h>

#include "net/rpc/handshake.h"

namespace tierq::rpc {
namespace {

// While a frame arrives slowly, its sender hears of that this often. Its pings wait behind the frame.
constexpr Duration kProgressInterval = 5ms;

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
    if (!anonymous_entry_ && !is_tenant_) return kMaxFrameSize;
    return is_tenant_ || (greeted_ && server_.has_public_routes_) ? kMaxPublicFrameSize : kMaxAnonymousFrameSize;
  }

  Connection& get_connection() { return *connection_; }

  void handle_frame(std::string_view frame) override {
    progress_time_ = kNever;
    if (is_tenant_) handle_partial_frame(0);
    Server& server = server_;
    const std::optional<SessionId> anonymous_id = anonymous_entry_ ? std::optional(id_) : std::nullopt;
    const char* error = process_frame(frame);
    if (error == nullptr) {
      // The handler may have closed sessions.
      if (const auto* session = anonymous_id ? server.sessions_.find(*anonymous_id) : nullptr)
        (*session)->handle_partial_frame(0);
      return;
    }
    server_.runtime_.get_logger().warn("closing a connection: {}", error);
    handle_close();
  }

  void handle_partial_frame(std::size_t byte_count) override {
    // A tenant's own client may take any frame for the reply to its call.
    if (byte_count > 0 && !anonymous_entry_ && !is_tenant_) report_progress();
    const bool is_changed = std::exchange(partial_frame_size_, byte_count) != byte_count;
    if (is_tenant_ && is_changed && server_.on_partial_frame_) server_.on_partial_frame_(id_, byte_count);
    if (!anonymous_entry_) return;
    update_buffer_size();
    server_.trim_anonymous_buffers();
  }

  // Nothing announces that replies were sent, so the counted size may be too high until this call.
  std::size_t update_buffer_size() {
    set_buffer_size(partial_frame_size_ + connection_->get_send_backlog());
    return buffer_size_;
  }

  void handle_close() override { server_.close_session(id_); }

 private:
  struct PendingGrant {
    Mac expected_proof;
    unsigned access_mask;
    Bytes session_key;  // Empty if the connection is not to be encrypted.
  };

  void set_buffer_size(std::size_t size) { server_.anonymous_buffer_size_ += size - std::exchange(buffer_size_, size); }

  void report_progress() {
    const TimePoint now = server_.runtime_.get_recent_time();
    progress_time_ = std::min(progress_time_, now);
    if (now - progress_time_ < kProgressInterval || connection_->get_send_backlog() > 0) return;
    progress_time_ = now;
    send_message(*connection_, server_.buffer_, {MessageType::kReply, kProgressNotice}, EmptyReply{});
  }

  void end_anonymity() {
    set_buffer_size(0);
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

  void refuse_request(const FrameHeader& header, const Status& status) {
    server_.send_body(id_, {MessageType::kError, header.call_id}, to_error_reply(status));
  }

  // Returns the reason to close the connection, or null.
  const char* process_frame(std::string_view bytes) {
    const std::optional<Frame> frame = parse_frame(bytes);
    if (!frame) return "a frame fails its checksum: it is corrupt, or of a protocol version before 4";
    const auto& [header, body] = *frame;
    if (!greeted_) return header.type == MessageType::kHello ? process_hello(body) : "the first frame is not a hello";
    if (header.type == MessageType::kPing) {
      // A client that is about to encrypt expects no plain frame after the challenge.
      if (!pending_grant_ || pending_grant_->session_key.empty())
        send_connection_frame(MessageType::kReply, EmptyReply{});
      return nullptr;
    }
    if (pending_grant_) {
      return header.type == ClientProof::kType ? process_proof(body) : "a request precedes the client's proof";
    }
    return header.type <= MessageType::kClientProof ? "a frame is not a request" : process_request(header, body);
  }

  const char* process_request(const FrameHeader& header, std::string_view body) {
    const auto route = server_.routes_.find(header.type);
    if (lacks_encryption_) {
      refuse_request(header, absl::UnauthenticatedError("the server needs an encrypted connection, and so a key"));
    } else if (route == server_.routes_.end()) {
      refuse_request(header, server_.starting_
                                 ? absl::UnavailableError("the server is starting")
                                 : absl::UnimplementedError(fmt::format("the server does not know message type {}",
                                                                        static_cast<int>(header.type))));
    } else if ((to_mask(route->second.access) & granted_mask_) == 0) {
      if (route->second.access == Access::kCluster) return "the request needs the cluster secret";
      refuse_request(header, absl::UnauthenticatedError(
                                 "the request needs the admin token (admin_token_file of the controllers)"));
    } else if (const Status status = check_release(route->second.access, header.type, body); !status.ok()) {
      refuse_request(header, status);
    } else {
      const DecodeResult result = route->second.dispatch(id_, header.call_id, body);
      if (result == DecodeResult::kMalformed) return "malformed request";
      if (result == DecodeResult::kUnknownEnumValue) refuse_request(header, make_unknown_value_error());
    }
    return nullptr;
  }

  Status check_release(Access access, MessageType type, std::string_view body) {
    if (!earlier_release_host_ || access == Access::kPublic || !server_.check_release_) return absl::OkStatus();
    Status status = server_.check_release_({type, body, *earlier_release_host_, client_release_number_});
    if (!status.ok() && !std::exchange(has_logged_refusal_, true))
      server_.runtime_.get_logger().warn("refusing a process on {}: {}", *earlier_release_host_, get_message(status));
    return status;
  }

  const char* process_hello(std::string_view body) {
    Hello hello;
    if (decode_message(body, hello) != DecodeResult::kOk) return "malformed hello";
    if (hello.protocol_version != kProtocolVersion) return "unsupported protocol version";
    if (!hello.server_name.empty() && hello.server_name != server_.name_ &&
        hello.server_name != server_.alternate_name_) {
      return "the peer expects another server at this address";
    }
    greeted_ = true;
    client_release_number_ = hello.release_number;
    if (hello.release_number < kReleaseNumber) earlier_release_host_ = connection_->get_peer_host();
    lacks_encryption_ = connection_->needs_encryption();
    if (hello.nonce.empty()) return nullptr;
    if (const Result<Challenge> challenge = create_challenge(hello); challenge.ok()) {
      send_connection_frame(Challenge::kType, *challenge);
    } else {
      send_connection_frame(MessageType::kError, to_error_reply(challenge.status()));
    }
    return nullptr;
  }

  // A client that selects no secret gets no MAC, against which it could test guesses of one.
  Result<Challenge> create_challenge(const Hello& hello) {
    const std::string* selected_secret = nullptr;
    unsigned access_mask = 0;
    const auto try_secret = [&](const std::string& secret, Access access) {
      if (!is_same_mac(hello.secret_selector, compute_handshake_mac(secret, MacRole::kSelector, hello))) return;
      selected_secret = &secret;
      access_mask |= to_mask(access);
    };
    if (hello.access_key.empty()) {
      for (const auto& [secret, access] : server_.secrets_) try_secret(secret, access);
    } else if (hello.access_key == kAnonymousAccessKey) {
      for (const auto& [secret, access] : server_.secrets_) try_secret(secret, Access::kPublic);
    } else if (server_.find_tenant_key_) {
      const Result<const std::string*> secret = server_.find_tenant_key_(hello.access_key);
      if (!secret.ok()) return secret.status();
      if (*secret != nullptr) try_secret(**secret, Access::kPublic);
    }
    if (selected_secret == nullptr) return Challenge();
    Challenge challenge{.nonce = server_.runtime_.generate_secret(kNonceSize),
                        .server_endpoint = connection_->get_server_endpoint(),
                        .advertised_address = server_.advertised_address_,
                        .is_encrypted = hello.needs_encryption || lacks_encryption_,
                        .release_number = server_.release_number_};
    challenge.proof = compute_handshake_mac(*selected_secret, MacRole::kServer, hello, challenge);
    pending_grant_ = std::make_unique<PendingGrant>(
        compute_handshake_mac(*selected_secret, MacRole::kClient, hello, challenge), access_mask,
        challenge.is_encrypted ? derive_session_key(*selected_secret, hello, challenge) : Bytes());
    return challenge;
  }

  const char* process_proof(std::string_view body) {
    ClientProof client;
    if (decode_message(body, client) != DecodeResult::kOk ||
        !is_same_mac(client.proof, pending_grant_->expected_proof)) {
      return "the client's proof is wrong";
    }
    if (!pending_grant_->session_key.empty()) connection_->start_encryption(pending_grant_->session_key);
    lacks_encryption_ = false;
    granted_mask_ |= pending_grant_->access_mask;
    pending_grant_.reset();
    if (granted_mask_ != to_mask(Access::kPublic)) end_anonymity();
    return nullptr;
  }

  Server& server_;
  std::unique_ptr<Connection> connection_;
  std::unique_ptr<PendingGrant> pending_grant_;  // Set from the challenge to the client's proof.
  SessionId id_ = 0;
  std::size_t partial_frame_size_ = 0;
  TimePoint progress_time_ = kNever;                 // The start of the partial frame, or the last notice about it.
  std::size_t buffer_size_ = 0;                      // Counted in `anonymous_buffer_size_`.
  std::optional<std::string> earlier_release_host_;  // Set if the client runs an earlier release.
  std::uint32_t client_release_number_ = 0;
  bool has_logged_refusal_ = false;
  bool greeted_ = false;
  bool lacks_encryption_ = false;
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
  const std::size_t max_count =
      std::clamp<std::size_t>(runtime_.get_descriptor_limit() / 4, 1, kMaxAnonymousSessionCount);
  while (anonymous_sessions_.size() >= max_count) close_session(anonymous_sessions_.front());
  const SessionId id = sessions_.insert(std::make_unique<Session>(*this, std::move(connection)));
  (*sessions_.find(id))->set_id(id);
}

void Server::trim_anonymous_buffers() {
  for (auto entry = anonymous_sessions_.begin(); anonymous_buffer_size_ > kMaxAnonymousBufferSize;) {
    const SessionId id = *entry++;
    if ((*sessions_.find(id))->update_buffer_size() > 0) close_session(id);
  }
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

std::size_t Server::get_send_backlog(SessionId session_id) {
  const Connection* connection = find_connection(session_id);
  return connection == nullptr ? 0 : connection->get_send_backlog();
}

std::string Server::get_peer_host(SessionId session_id) {
  const Connection* connection = find_connection(session_id);
  return connection == nullptr ? std::string() : connection->get_peer_host();
}

void Server::close_session(SessionId session_id) {
  sessions_.erase(session_id);
  if (on_close_) on_close_(session_id);
}

}  // namespace tierq::rpc
