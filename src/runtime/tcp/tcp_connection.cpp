#include "runtime/tcp/tcp_connection.h"

#include <absl/container/inlined_vector.h>
#include <linux/sockios.h>
#include <netinet/tcp.h>
#include <sys/ioctl.h>
#include <sys/sendfile.h>
#include <sys/socket.h>

#include <boost/endian/buffers.hpp>

#include "runtime/real/boot_clock.h"
#include "runtime/tcp/round_trip_time.h"
#include "runtime/tls/tls_stream.h"

namespace tierq {
namespace {

using FrameLength = boost::endian::little_uint32_buf_t;
constexpr std::size_t kHeaderSize = sizeof(FrameLength);

// A larger output buffer is freed once it is empty.
constexpr std::size_t kMaxIdleCapacity = 16 * kKiB;

// Deferring more output than this would save few packets.
constexpr std::size_t kMaxDeferredSize = 32 * kKiB;

// The round-trip time is read after this many sends, and more often on a new connection.
constexpr std::uint64_t kRoundTripSamplePeriod = 1024;

// Half of Linux's shortest timeout for a delayed ACK, because input arrives before it is read.
constexpr Duration kMinDelayedAckAge = 20ms;

// Keeps a send within IOV_MAX. So many payloads fill a socket's buffer anyway.
constexpr std::size_t kMaxPayloadCount = 128;

// With TLS, a file range passes through a buffer of this size, which holds a shard of a default stripe.
constexpr std::size_t kMaxFileReadSize = 128 * kKiB;

// Enough to empty a socket whose receive buffer has grown to Linux's default maximum of 6 MiB.
constexpr int kMaxReadsPerPass = 12;

// A peer with the wrong settings reconnects 20 times a second.
constexpr Duration kTlsWarningInterval = 10s;

// The size with header of the frame that `data` begins, or the header size if the header is incomplete.
std::size_t get_required_size(std::string_view data) {
  if (data.size() < kHeaderSize) return kHeaderSize;
  FrameLength length;
  std::memcpy(length.data(), data.data(), kHeaderSize);
  return kHeaderSize + length.value();
}

void append_header(Bytes& output, std::size_t frame_size) {
  const FrameLength length(static_cast<std::uint32_t>(frame_size));
  output.append(reinterpret_cast<const char*>(length.data()), kHeaderSize);
}

using Parts = absl::InlinedVector<std::string_view, 3>;

// Returns how many bytes the kernel has taken, which is none while `socket` is connecting, or no value on a failure.
std::optional<std::size_t> send_parts(int socket, const Parts& parts) {
  absl::InlinedVector<iovec, 3> vectors;
  // NOLINTNEXTLINE(cppcoreguidelines-pro-type-const-cast): `sendmsg` only reads the buffers.
  for (const std::string_view part : parts) vectors.push_back({const_cast<char*>(part.data()), part.size()});
  const msghdr message{.msg_iov = vectors.data(), .msg_iovlen = vectors.size()};
  const ssize_t size = parts.size() == 1 ? send(socket, parts[0].data(), parts[0].size(), MSG_NOSIGNAL)
                                         : sendmsg(socket, &message, MSG_NOSIGNAL);
  if (size < 0 && errno != EAGAIN) return std::nullopt;
  return std::max<ssize_t>(size, 0);
}

// Omits the first `skipped_size` bytes.
Bytes concatenate_parts(const Parts& parts, std::size_t skipped_size) {
  Bytes result;
  for (const std::string_view part : parts) {
    const std::size_t offset = std::min(skipped_size, part.size());
    result.append(part.substr(offset));
    skipped_size -= offset;
  }
  return result;
}

}  // namespace

TcpConnection::TcpConnection(TcpNetwork& network, Side side)
    : EventSource(network.loop_), network_(network), side_(side), send_timer_(network.loop_.get_timers(), [this] {
        is_send_due_ = true;
        request_flush();
      }) {
  // A reply ends a request's latency, while a call will wait for its server's next pass anyway.
  set_flush_deferrable(side == Side::kClient);
}

TcpConnection::~TcpConnection() = default;

void TcpConnection::attach_socket(FileDescriptor socket) {
  if (failed_) return;
  if (!socket.is_open() || !watch_descriptor(std::move(socket), EPOLLIN).ok()) {
    fail_connection();
  } else if (!output_.empty()) {
    request_flush();
  }
}

bool TcpConnection::admit_frame(std::size_t frame_size) {
  if (failed_ || network_.partition_ != Partition::kNone) return false;
  const std::size_t backlog = get_send_backlog() + frame_size;
  if (frame_size > kMaxFrameSize || backlog > kMaxSendBacklog) {
    network_.logger_.warn("closing a connection: a frame of {} bytes (limit {}) makes a backlog of {} (limit {})",
                          frame_size, kMaxFrameSize, backlog, kMaxSendBacklog);
    fail_connection();
    return false;
  }
  return true;
}

void TcpConnection::send_frame(std::string_view frame) {
  if (!admit_frame(frame.size())) return;
  Bytes& buffer = tls_ ? plaintext_ : output_;
  append_header(buffer, frame.size());
  buffer.append(frame);
  if (!output_blocked_) request_flush();
}

void TcpConnection::send_gathered_frame(std::string_view prefix, const SharedView& payload, std::string_view suffix) {
  const std::size_t frame_size = prefix.size() + payload.get_size() + suffix.size();
  if (!admit_frame(frame_size)) return;
  Bytes& buffer = tls_ ? plaintext_ : output_;
  append_header(buffer, frame_size);
  buffer.append(prefix);
  if (get_descriptor() < 0 || output_blocked_ || (tls_ && !tls_->is_established())) {
    payload.append_to(buffer);
    buffer.append(suffix);
    if (!output_blocked_) request_flush();
    return;
  }
  if (payload.file && !tls_) {
    send_file_range(*payload.file, suffix);
    return;
  }
  payloads_.push_back({buffer.size(), payload});
  buffer.append(suffix);
  if (!payload.owner || payloads_.size() == kMaxPayloadCount) {
    send_output();
  } else {
    is_send_due_ = true;
    request_flush();
  }
}

// The socket stays corked until the end of the pass, so that the frames of one pass fill packets together.
void TcpConnection::send_file_range(FileRange range, std::string_view suffix) {
  set_corked(true);
  send_output();
  if (failed_) return;
  off_t offset = range.offset;
  // After an error of the socket, the next send fails too.
  const ssize_t size = output_blocked_ ? 0 : sendfile(get_descriptor(), range.descriptor, &offset, range.size);
  if (std::cmp_less(size, range.size)) range.append_to(output_, std::max<ssize_t>(size, 0));
  output_.append(suffix);
  is_send_due_ = true;
  request_flush();
}

void TcpConnection::set_corked(bool is_corked) {
  if (std::exchange(is_corked_, is_corked) == is_corked || failed_) return;
  const int value = is_corked ? 1 : 0;
  setsockopt(get_descriptor(), IPPROTO_TCP, TCP_CORK, &value, sizeof(value));
}

bool TcpConnection::has_unacknowledged_output() const {
  int size = 0;
  // NOLINTNEXTLINE(cppcoreguidelines-pro-type-vararg): the system call has no other form.
  return output_blocked_ || (ioctl(get_descriptor(), SIOCOUTQ, &size) == 0 && size > 0);
}

// The kernel then resets the connection when the socket is closed.
void TcpConnection::discard_output() {
  const linger setting{.l_onoff = 1, .l_linger = 0};
  setsockopt(get_descriptor(), SOL_SOCKET, SO_LINGER, &setting, sizeof(setting));
}

Endpoint TcpConnection::read_endpoint(bool is_of_peer) const {
  if (is_of_peer && destination_) return normalize_endpoint(*destination_);
  Endpoint endpoint;
  auto size = static_cast<socklen_t>(endpoint.capacity());
  std::ignore = (is_of_peer ? getpeername : getsockname)(get_descriptor(), endpoint.data(), &size);
  return normalize_endpoint(endpoint);
}

std::string TcpConnection::get_peer_host() const { return read_endpoint(/*is_of_peer=*/true).address().to_string(); }

std::string TcpConnection::get_server_endpoint() const {
  if (tls_) return {};
  return format_endpoint(read_endpoint(/*is_of_peer=*/side_ == Side::kClient));
}

// A peer whose name is still being resolved counts as remote.
bool TcpConnection::needs_encryption() const {
  if (tls_ || network_.encryption_mode_ == EncryptionMode::kOff) return false;
  if (network_.encryption_mode_ == EncryptionMode::kAlways) return true;
  const boost::asio::ip::address peer = read_endpoint(/*is_of_peer=*/true).address();
  return !peer.is_loopback() && (peer.is_unspecified() || peer != read_endpoint(/*is_of_peer=*/false).address());
}

void TcpConnection::start_certificate_tls(const std::string& server_host) {
  tls_ = std::make_unique<TlsStream>(*network_.certificate_context_, output_);
  start_tls_handshake(server_host);
}

void TcpConnection::start_encryption(std::string_view key) {
  if (!tls_ && !payloads_.empty()) send_output();
  if (tls_ || failed_) return;
  tls_ = std::make_unique<TlsStream>(network_.get_shared_key_context(), output_);
  tls_->set_shared_key(key);
  start_tls_handshake({});
  request_flush();
}

void TcpConnection::start_tls_handshake(const std::string& server_host) {
  side_ == Side::kClient ? tls_->start_client(server_host) : tls_->start_server();
}

bool TcpConnection::has_output() const { return !output_.empty() || (!plaintext_.empty() && tls_->is_established()); }

bool TcpConnection::encrypt_payload(std::string_view prefix, const SharedView& payload, std::string_view suffix) {
  if (!payload.file) return tls_->encrypt({prefix, payload.bytes, suffix});
  std::array<char, kMaxFileReadSize> storage;  // NOLINT(cppcoreguidelines-pro-type-member-init): the read fills it.
  for (std::size_t start = 0;; prefix = {}) {
    const std::span<char> part = std::span(storage).first(std::min(storage.size(), payload.file->size - start));
    payload.file->read_bytes(part, start);
    start += part.size();
    if (start == payload.file->size) return tls_->encrypt({prefix, {part.data(), part.size()}, suffix});
    if (!tls_->encrypt({prefix, {part.data(), part.size()}})) return false;
  }
}

bool TcpConnection::encrypt_output() {
  std::size_t size = plaintext_.size();
  for (const Payload& payload : payloads_) size += payload.view.get_size();
  network_.spare_output_.lend_to(output_, size);
  const std::string_view plaintext = plaintext_;
  bool is_ok = !payloads_.empty() || tls_->encrypt({plaintext});
  std::size_t offset = 0;
  for (const Payload& payload : payloads_) {
    is_ok = is_ok && encrypt_payload(plaintext.substr(offset, payload.offset - offset), payload.view,
                                     &payload == &payloads_.back() ? plaintext.substr(payload.offset) : "");
    offset = payload.offset;
  }
  payloads_.clear();
  if (!is_ok) {
    fail_tls();
    return false;
  }
  plaintext_.clear();
  if (plaintext_.capacity() > kMaxIdleCapacity) Bytes().swap(plaintext_);
  return true;
}

bool TcpConnection::pace_send() {
  if (is_send_due_ || output_blocked_ || output_.size() + plaintext_.size() > kMaxDeferredSize) return true;
  if (send_timer_.is_pending()) return false;
  const TimePoint now = read_boot_clock();
  const TimePoint send_time = network_.pacer_.schedule_send(round_trip_time_, now);
  if (send_time > now) send_timer_.start_at(send_time);
  return send_time == now;
}

void TcpConnection::flush() {
  if (failed_) {
    if (handler_ != nullptr) std::exchange(handler_, nullptr)->handle_close();
    return;
  }
  if (get_descriptor() >= 0 && has_output() && pace_send()) send_output();
  set_corked(false);
}

void TcpConnection::record_send() {
  is_send_due_ = false;
  send_timer_.cancel();
  ++send_count_;
  if (std::has_single_bit(send_count_) || send_count_ % kRoundTripSamplePeriod == 0) {
    round_trip_time_ = read_min_round_trip_time(get_descriptor());
  }
  const TimePoint now = read_boot_clock();
  network_.pacer_.record_send(round_trip_time_, now);
  // Once a delayed ACK has timed out, Linux acknowledges the next input at once, in a packet of its own, although a
  // reply or the next call usually follows. See journal/2382-bare-acknowledgements.md.
  if (std::exchange(unanswered_input_time_, kNever) <= now - kMinDelayedAckAge) {
    const int value = 0;
    setsockopt(get_descriptor(), IPPROTO_TCP, TCP_QUICKACK, &value, sizeof(value));
  }
}

void TcpConnection::send_output() {
  if (tls_ && tls_->is_established() && !encrypt_output()) return;
  record_send();
  Parts parts;
  std::size_t offset = sent_size_;
  for (const Payload& payload : payloads_) {
    parts.push_back(std::string_view(output_).substr(offset, payload.offset - offset));
    parts.push_back(payload.view.bytes);
    offset = payload.offset;
  }
  parts.push_back(std::string_view(output_).substr(offset));
  const std::optional<std::size_t> size = send_parts(get_descriptor(), parts);
  if (!size) {
    fail_connection();
    return;
  }
  if (payloads_.empty()) {
    sent_size_ += *size;
    if (sent_size_ >= output_.size() / 2) output_.erase(0, std::exchange(sent_size_, 0));
  } else {
    output_ = concatenate_parts(parts, *size);
    payloads_.clear();
  }
  output_blocked_ = !output_.empty();
  if (!output_blocked_ && output_.capacity() > kMaxIdleCapacity) network_.spare_output_.take_from(output_);
  set_watched_events(output_blocked_ ? EPOLLIN | EPOLLOUT : EPOLLIN);
}

void TcpConnection::handle_events(std::uint32_t events) {
  if (failed_) return;
  if ((events & EPOLLOUT) != 0) request_flush();
  if (events == EPOLLOUT) return;
  if (side_ == Side::kServer) is_send_due_ = true;
  auto& buffer = *network_.receive_buffer_;
  const std::size_t missing_size = get_required_size(partial_frame_) - partial_frame_.size();
  const std::size_t read_size = read_limit_ ? std::min(buffer.size(), missing_size + *read_limit_) : buffer.size();
  for (int count = 0; count < (read_limit_ ? 1 : kMaxReadsPerPass); ++count) {
    const ssize_t size = recv(get_descriptor(), buffer.data(), read_size, 0);
    if (size <= 0) {
      if (size == 0 || errno != EAGAIN) fail_connection();
      return;
    }
    if (unanswered_input_time_ == kNever) unanswered_input_time_ = get_loop().get_clock().read_time();
    // A short read has emptied the socket. Epoll is level-triggered, so later input is reported again.
    if (!consume_input({buffer.data(), static_cast<std::size_t>(size)}) || std::cmp_less(size, read_size)) return;
  }
}

bool TcpConnection::call_handler(const auto& call) {
  EventLoop& loop = get_loop();
  const Key key = get_key();
  call();
  return loop.find_source(key) != nullptr && !failed_;
}

bool TcpConnection::consume_input(std::string_view input) {
  if (!tls_ && !consume_frames(input)) return false;
  auto& buffer = *network_.plaintext_buffer_;
  for (bool has_more = !input.empty(), is_first_part = true; has_more;) {
    const bool was_established = tls_->is_established();
    const std::optional<std::size_t> size = tls_->decrypt(input, buffer);
    if (!size) {
      fail_tls();
      return false;
    }
    if (!was_established) request_flush();
    // A TLS record spans a dozen packets, which take long on a slow link.
    if (*size == 0 && partial_frame_.empty() && is_first_part)
      return call_handler([this] { handler_->handle_partial_frame(0); });
    is_first_part = false;
    has_more = *size == buffer.size();
    std::string_view plaintext(buffer.data(), *size);
    if (!consume_frames(plaintext)) return false;
  }
  return true;
}

bool TcpConnection::consume_frames(std::string_view& input) {
  const TlsStream* const tls = tls_.get();
  while (!input.empty() && tls_.get() == tls) {
    if (const std::size_t size = get_required_size(input); partial_frame_.empty() && size <= input.size()) {
      if (!deliver_frame(input.substr(0, size))) return false;
      input.remove_prefix(size);
      continue;
    }
    // The buffer grows with the bytes that have arrived, never with the length that the header claims.
    const std::string_view part = input.substr(0, get_required_size(partial_frame_) - partial_frame_.size());
    partial_frame_.append(part);
    input.remove_prefix(part.size());
    const std::size_t size = get_required_size(partial_frame_);
    if (const std::size_t limit = handler_->get_max_frame_size(); size - kHeaderSize > limit) {
      network_.logger_.warn("closing a connection: it announced a frame of {} bytes (limit {})", size - kHeaderSize,
                            limit);
      fail_connection();
      return false;
    }
    if (partial_frame_.size() == size) {
      Bytes frame;  // Local, because the handler may destroy this connection.
      frame.swap(partial_frame_);
      if (!deliver_frame(frame)) return false;
    }
  }
  return partial_frame_.empty() || call_handler([this] { handler_->handle_partial_frame(partial_frame_.size()); });
}

bool TcpConnection::deliver_frame(std::string_view frame_with_header) {
  return network_.partition_ == Partition::kTwoWay ||
         call_handler([&] { handler_->handle_frame(frame_with_header.substr(kHeaderSize)); });
}

void TcpConnection::fail_tls() {
  const std::string reason = tls_->get_error();
  if (const TimePoint now = read_boot_clock(); now >= network_.next_tls_warning_time_) {
    network_.next_tls_warning_time_ = now + kTlsWarningInterval;
    network_.logger_.warn("TLS with {} failed: {}", format_endpoint(read_endpoint(/*is_of_peer=*/true)), reason);
  }
  fail_connection();
}

void TcpConnection::fail_connection() {
  failed_ = true;
  close_descriptor();
  Bytes().swap(output_);
  Bytes().swap(plaintext_);
  payloads_.clear();
  request_flush();
}

}  // namespace tierq
