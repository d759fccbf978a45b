#include "net/rpc/client.h"

#include <fmt/format.h>

#include <algorithm>

namespace tierq::rpc {
namespace {

// Calls fail at once for this long after a connection ends.
constexpr Duration kReconnectDelay = 50ms;
constexpr Duration kPingInterval = 100ms;
constexpr Duration kKeepaliveSilence = 500ms;

// A call that is cancelled at this age has timed out. At the second, its reply is no longer expected.
constexpr Duration kMinAbandonedAge = 200ms;
constexpr Duration kMaxAbandonedAge = 10s;

// A ping takes one round trip, and two more if TCP has to probe for a lost segment. One more covers their variance.
constexpr int kPingRoundTripCount = 4;

}  // namespace

template <typename Body>
void Peer::send_connection_frame(const Body& body) {
  send_message(*connection_, client_.buffer_, {Body::kType, kNoCall}, body);
}

bool Peer::check_responsive(Duration timeout) {
  if (!failed_ && silent_since_ == kNever) return true;
  if (!ensure_connection()) return false;
  const TimePoint now = client_.runtime_.get_recent_time();
  timeout = std::max(timeout, 2 * kPingRoundTripCount * get_round_trip_time());
  ping_if_silent(failed_ ? Duration::zero() : timeout / 2, now);
  return !failed_ && (first_ping_time_ > now - timeout / 2 || is_ping_queued(timeout, now));
}

// The link is busy, and nothing that was sent after the ping has overtaken it.
bool Peer::is_ping_queued(Duration timeout, TimePoint now) const {
  return client_.progress_time_ > now - timeout / 2 && client_.answered_time_ < first_ping_time_;
}

Duration Peer::extend_timeout(Duration timeout) const {
  return std::max(timeout, 2 * round_trip_.get_recent_delay(client_.runtime_.get_recent_time()));
}

Duration Peer::get_transfer_time() const { return transfers_.get_recent_duration(client_.runtime_.get_recent_time()); }

bool Peer::is_failing(Duration timeout) const {
  return failed_ || (silent_since_ != kNever && silent_since_ <= client_.runtime_.now() - timeout);
}

void Peer::ping_if_silent(Duration silence, TimePoint now) {
  if (silent_since_ > now - silence) return;
  if (first_ping_time_ != kNever && last_ping_time_ > now - kPingInterval) return;
  first_ping_time_ = std::min(first_ping_time_, now);
  last_ping_time_ = now;
  // The transport is still delivering an earlier ping.
  if (unanswered_ping_time_ != kNever && connection_->has_unacknowledged_output()) return;
  unanswered_ping_time_ = std::min(unanswered_ping_time_, now);
  send_connection_frame(Ping{});
}

// Judged by the time of the last ping instead of `now`, so that a pause of this process ends no connection.
bool Peer::is_replacement_due(TimePoint now) {
  if (first_ping_time_ == kNever || now - last_ping_time_ >= KeepalivePolicy::kMinTimeout) return false;
  const Duration silence = last_ping_time_ - first_ping_time_;
  if (silence < client_.keepalive_.get_timeout(now)) return false;
  if (silence >= backoff_.value_or(Duration::max()) || client_.keepalive_.try_spend(now)) return true;
  if (!backoff_) backoff_ = KeepalivePolicy::draw_backoff(timeout_count_, client_.runtime_.get_random());
  return false;
}

bool Peer::ensure_connection() {
  if (connection_ && silent_since_ == kNever) return true;
  const TimePoint now = client_.runtime_.get_recent_time();
  if (connection_ && is_replacement_due(now)) {
    ++timeout_count_;
    connection_->discard_output();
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
  Hello hello{.protocol_version = kProtocolVersion,
              .server_name = server_name_,
              .needs_encryption = connection_->needs_encryption(),
              .release_number = client_.release_number_};
  is_protected_ = !hello.needs_encryption;
  if (!client_.secret_.empty()) {
    hello.access_key = client_.access_key_;
    hello.nonce = client_.runtime_.generate_secret(kNonceSize);
    hello.secret_selector = compute_handshake_mac(client_.secret_, MacRole::kSelector, hello);
    handshake_ = std::make_unique<Handshake>(Handshake{.hello = hello});
  }
  send_connection_frame(hello);
}

void Peer::fail_authentication(const Status& status) {
  if (status != authentication_error_) client_.runtime_.get_logger().warn("{}", get_message(status));
  close_connection(status);
}

void Peer::finish_handshake(const Frame& frame) {
  // The server has not proved its identity, so its text is not shown.
  if (frame.header.type == MessageType::kError) {
    fail_authentication(absl::UnavailableError(fmt::format(
        "the server at {} does not know the tenant, and cannot tell whether the access key is new", address_)));
    return;
  }
  Challenge challenge;
  if (frame.header.type != Challenge::kType || decode_message(frame.body, challenge) != DecodeResult::kOk) {
    handle_close();
    return;
  }
  if (const Status status = verify_challenge(challenge); !status.ok()) {
    fail_authentication(status);
    return;
  }
  server_release_number_ = challenge.release_number;
  const std::unique_ptr<Handshake> handshake = std::move(handshake_);
  send_connection_frame(
      ClientProof{compute_handshake_mac(client_.secret_, MacRole::kClient, handshake->hello, challenge)});
  if (challenge.is_encrypted) {
    connection_->start_encryption(derive_session_key(client_.secret_, handshake->hello, challenge));
    is_protected_ = true;
  }
  for (const Bytes& queued_frame : handshake->queued_frames) connection_->send_frame(queued_frame);
  record_input();
  if (!handshake->queued_frames.empty()) silent_since_ = client_.runtime_.now();
  authentication_error_ = absl::OkStatus();
}

Status Peer::verify_challenge(const Challenge& challenge) const {
  if (!is_same_mac(challenge.proof,
                   compute_handshake_mac(client_.secret_, MacRole::kServer, handshake_->hello, challenge))) {
    return absl::UnauthenticatedError(fmt::format(
        "the {} is wrong for the server at {}",
        client_.access_key_.empty() || client_.access_key_ == kAnonymousAccessKey ? "admin token or cluster secret"
                                                                                  : "tenant's key",
        address_));
  }
  if (challenge.release_number < client_.min_release_number_) {
    return absl::UnauthenticatedError(
        fmt::format("the server at {} runs an earlier release, but the upgrade is finalized", address_));
  }
  // A relay can neither read nor alter an encrypted connection.
  if (challenge.is_encrypted || challenge.advertised_address == address_ ||
      challenge.server_endpoint == connection_->get_server_endpoint()) {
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
  const TimePoint now = client_.runtime_.get_recent_time();
  silent_since_ = std::min(silent_since_, now);
  return client_.calls_.insert({.peer = this, .sink = &sink, .tag = tag, .start_time = now});
}

void Peer::record_input() {
  const TimePoint now = client_.runtime_.get_recent_time();
  if (first_ping_time_ != kNever) client_.keepalive_.record_silence(last_ping_time_ - first_ping_time_, now);
  if (timeout_count_ > 0) client_.keepalive_.record_recovery(now - silent_since_, now);
  silent_since_ = first_ping_time_ = kNever;
  failed_ = false;
  timeout_count_ = 0;
  backoff_.reset();
}

// The rest of the frame is due, so a new silence begins.
void Peer::record_progress() {
  record_input();
  silent_since_ = client_.progress_time_ = client_.runtime_.get_recent_time();
}

void Peer::record_reply(TimePoint send_time, TimePoint now) {
  round_trip_.record_reply(send_time, now);
  client_.answered_time_ = std::max(client_.answered_time_, send_time);
}

// A server that has not proved itself cannot prolong the handshake.
void Peer::handle_partial_frame(std::size_t byte_count) {
  if (handshake_ || !is_protected_ || (byte_count == 0 && silent_since_ == kNever)) return;
  record_progress();
  // Otherwise the input may belong to the handshake of TLS.
  if (byte_count > 0) transfers_.record_progress(silent_since_);
}

void Peer::handle_frame(std::string_view bytes) {
  const std::optional<Frame> frame = parse_frame(bytes);
  if (frame && handshake_) {
    finish_handshake(*frame);
    return;
  }
  // A peer's name may have resolved to this machine since the hello.
  if (frame && !is_protected_ && connection_->needs_encryption()) {
    fail_authentication(
        absl::UnauthenticatedError("the connection to " + address_ + " needs a key for its encryption"));
    return;
  }
  is_protected_ = true;
  if (frame && frame->header.call_id == kProgressNotice) {
    record_progress();
    transfers_.record_progress(silent_since_);
    return;
  }
  record_input();
  transfers_.finish_frame();
  if (frame && deliver_frame(*frame)) return;
  client_.runtime_.get_logger().warn("closing the connection to {}: {}", address_,
                                     frame ? "malformed reply" : "a frame fails its checksum");
  handle_close();
}

bool Peer::deliver_frame(const Frame& frame) {
  const FrameHeader& header = frame.header;
  if (header.type != MessageType::kReply && header.type != MessageType::kError) return false;
  if (header.call_id == kNoCall && unanswered_ping_time_ != kNever) {
    record_reply(std::exchange(unanswered_ping_time_, kNever), client_.runtime_.now());
  }
  if (header.call_id != kNoCall && header.call_id == abandoned_call_id_) {
    abandoned_call_id_ = kNoCall;
    record_reply(abandoned_start_time_, client_.runtime_.get_recent_time());
  }
  const Client::PendingCall* call = client_.calls_.find(header.call_id);
  if (call == nullptr || call->peer != this) return true;
  record_reply(call->start_time, client_.runtime_.get_recent_time());
  if (header.type == MessageType::kReply) {
    if (!call->sink->accept_reply(call->tag, frame.body)) return false;
  } else {
    ErrorReply error;
    if (decode_message(frame.body, error) != DecodeResult::kOk) return false;
    call->sink->accept_error(call->tag, to_status(error));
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
  silent_since_ = first_ping_time_ = unanswered_ping_time_ = kNever;
  abandoned_call_id_ = kNoCall;
  backoff_.reset();
  transfers_.finish_frame();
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

void Client::cancel_call(CallId call_id) {
  const PendingCall* call = calls_.find(call_id);
  if (call == nullptr) return;
  Peer& peer = *call->peer;
  const TimePoint now = runtime_.get_recent_time();
  if (now - call->start_time >= kMinAbandonedAge &&
      (peer.abandoned_call_id_ == kNoCall || now - peer.abandoned_start_time_ >= kMaxAbandonedAge)) {
    peer.abandoned_call_id_ = call_id;
    peer.abandoned_start_time_ = call->start_time;
  }
  calls_.erase(call_id);
}

void Client::refuse_earlier_releases(std::uint32_t min_release_number) {
  if (min_release_number <= min_release_number_) return;
  min_release_number_ = min_release_number;
  for (auto& [key, peer] : peers_) {
    if (peer.server_release_number_.value_or(min_release_number) < min_release_number) peer.handle_close();
  }
}

}  // namespace tierq::rpc
