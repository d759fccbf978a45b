#include "net/rpc/client.h"

#include <fmt/format.h>

#include <algorithm>

namespace tierq::rpc {
namespace {

// Calls fail at once for this long after a connection ends.
constexpr Duration kReconnectDelay = 50ms;
constexpr Duration kPingInterval = 100ms;
constexpr Duration kKeepaliveSilence = 500ms;

// A connection is replaced when pings go unanswered for this long. TCP's exponential retransmission backoff would
// otherwise prolong a partition after it heals.
constexpr Duration kKeepaliveTimeout = 1500ms;

}  // namespace

template <typename Body>
void Peer::send_connection_frame(const Body& body) {
  send_message(*connection_, client_.buffer_, {Body::kType, kNoCall}, body);
}

bool Peer::check_responsive(Duration timeout) {
  if (!failed_ && silent_since_ == kNever) return true;
  if (!ensure_connection()) return false;
  const TimePoint now = client_.runtime_.now();
  ping_if_silent(failed_ ? Duration::zero() : timeout / 2, now);
  return !failed_ && first_ping_time_ > now - timeout / 2;
}

void Peer::ping_if_silent(Duration silence, TimePoint now) {
  if (silent_since_ > now - silence) return;
  if (first_ping_time_ != kNever && last_ping_time_ > now - kPingInterval) return;
  first_ping_time_ = std::min(first_ping_time_, now);
  last_ping_time_ = now;
  send_connection_frame(Ping{});
}

bool Peer::ensure_connection() {
  if (connection_ && silent_since_ == kNever) return true;
  const TimePoint now = client_.runtime_.now();
  // Judged by the time of the last ping instead of `now`, so that a pause of this process ends no connection.
  if (connection_ && first_ping_time_ != kNever && last_ping_time_ - first_ping_time_ >= kKeepaliveTimeout &&
      now - last_ping_time_ < kKeepaliveTimeout) {
    handle_close();
  }
  if (connection_) {
    ping_if_silent(kKeepaliveSilence, now);
    return true;
  }
  if (now < reconnect_time_) return false;
  connection_ = client_.runtime_.connect(address_);
  connection_->set_handler(*this);
  silent_since_ = now;
  start_handshake();
  return true;
}

void Peer::start_handshake() {
  Hello hello{.protocol_version = kProtocolVersion, .server_name = server_name_};
  if (!client_.secret_.empty()) {
    hello.nonce = client_.runtime_.generate_secret(kNonceSize);
    hello.secret_selector = compute_handshake_mac(client_.secret_, MacRole::kSelector, hello);
    handshake_ = std::make_unique<Handshake>(Handshake{.hello = hello});
  }
  send_connection_frame(hello);
}

void Peer::finish_handshake(std::string_view frame) {
  FrameHeader header;
  Challenge challenge;
  if (!wire::consume_encoded(frame, header) || header.type != Challenge::kType ||
      !wire::consume_encoded(frame, challenge) || !frame.empty()) {
    handle_close();
    return;
  }
  if (const Status status = verify_challenge(challenge); !status.ok()) {
    if (status != authentication_error_) client_.runtime_.get_logger().warn("{}", get_message(status));
    close_connection(status);
    return;
  }
  const std::unique_ptr<Handshake> handshake = std::move(handshake_);
  send_connection_frame(
      ClientProof{compute_handshake_mac(client_.secret_, MacRole::kClient, handshake->hello, challenge)});
  for (const Bytes& queued_frame : handshake->queued_frames) connection_->send_frame(queued_frame);
  silent_since_ = handshake->queued_frames.empty() ? kNever : client_.runtime_.now();
  first_ping_time_ = kNever;
  failed_ = false;
  authentication_error_ = absl::OkStatus();
}

Status Peer::verify_challenge(const Challenge& challenge) const {
  if (!is_same_mac(challenge.proof,
                   compute_handshake_mac(client_.secret_, MacRole::kServer, handshake_->hello, challenge))) {
    return absl::UnauthenticatedError("the admin token or cluster secret is wrong for the server at " + address_);
  }
  if (challenge.advertised_address == address_ || challenge.server_endpoint == connection_->get_server_endpoint()) {
    return absl::OkStatus();
  }
  return absl::UnauthenticatedError(
      fmt::format("{} relays to the server at {}; connect to that server's advertised address, or use TLS", address_,
                  challenge.server_endpoint));
}

void Peer::queue_frame(const Bytes& frame) {
  handshake_->queued_size += frame.size();
  if (handshake_->queued_size > kMaxSendBacklog) {
    handle_close();
  } else {
    handshake_->queued_frames.push_back(frame);
  }
}

CallId Peer::register_call(ReplySink& sink, std::uint32_t tag) {
  if (!ensure_connection()) {
    sink.accept_error(tag, make_connection_error());
    return kNoCall;
  }
  if (silent_since_ == kNever) silent_since_ = client_.runtime_.now();
  return client_.calls_.insert({.peer = this, .sink = &sink, .tag = tag});
}

void Peer::handle_frame(std::string_view frame) {
  if (handshake_) {
    finish_handshake(frame);
    return;
  }
  silent_since_ = first_ping_time_ = kNever;
  failed_ = false;
  if (deliver_frame(frame)) return;
  client_.runtime_.get_logger().warn("closing the connection to {}: malformed reply", address_);
  handle_close();
}

bool Peer::deliver_frame(std::string_view frame) {
  FrameHeader header;
  if (!wire::consume_encoded(frame, header)) return false;
  if (header.type != MessageType::kReply && header.type != MessageType::kError) return false;
  const Client::PendingCall* call = client_.calls_.find(header.call_id);
  if (call == nullptr || call->peer != this) return true;
  if (header.type == MessageType::kReply) {
    if (!call->sink->accept_reply(call->tag, frame)) return false;
  } else {
    const std::optional<ErrorReply> error = wire::decode<ErrorReply>(frame);
    if (!error) return false;
    call->sink->accept_error(call->tag, to_status(*error));
  }
  client_.calls_.erase(header.call_id);
  return true;
}

void Peer::handle_close() { close_connection(absl::OkStatus()); }

void Peer::close_connection(Status authentication_error) {
  connection_.reset();
  handshake_.reset();
  authentication_error_ = std::move(authentication_error);
  ++disconnect_count_;
  failed_ = true;
  silent_since_ = first_ping_time_ = kNever;
  reconnect_time_ = client_.runtime_.now() + kReconnectDelay;
  for (const CallId call_id : client_.calls_.find_keys([this](const auto& call) { return call.peer == this; })) {
    const Client::PendingCall call = *client_.calls_.find(call_id);
    client_.calls_.erase(call_id);
    call.sink->accept_error(call.tag, make_connection_error());
  }
}

Status Peer::make_connection_error() const {
  return absl::UnavailableError(authentication_error_.ok() ? "no connection to " + address_
                                                           : get_message(authentication_error_));
}

}  // namespace tierq::rpc
