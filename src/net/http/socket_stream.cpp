#include "net/http/socket_stream.h"

#include <linux/sockios.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <openssl/err.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <array>
#include <utility>

#include "base/check.h"
#include "net/http/exchange.h"

namespace tierq::http {
namespace {

constexpr std::size_t kMaxStepSize = 256 * kKiB;

// With what the caller does with the bytes: parsing and authenticating a header, or checking a body.
constexpr Duration kStepCost = 10us;
constexpr Duration kCostPerKib = 800ns;

// How often a stream checks whether an injected partition has ended.
constexpr Duration kPartitionPollInterval = 10ms;

// The kernel measures the age of a packet in ticks, which are at most this long.
constexpr Duration kMaxKernelTick = 10ms;

}  // namespace

SocketStream::SocketStream(RealRuntime& runtime, CpuScheduler& cpu, FileDescriptor socket, SSL_CTX* tls_context,
                           Duration timeout)
    : EventSource(runtime.get_event_loop()),
      runtime_(runtime),
      cpu_(cpu),
      tls_(nullptr, &SSL_free),
      timeout_(timeout),
      remaining_timeout_(timeout),
      ready_(runtime) {
  // Without a descriptor, every call fails.
  has_hung_up_ = !watch_descriptor(std::move(socket), EPOLLIN | EPOLLOUT | EPOLLRDHUP | EPOLLET).ok();
  if (tls_context == nullptr || has_hung_up_) return;
  tls_.reset(SSL_new(tls_context));
  check_invariant(tls_ != nullptr && SSL_set_fd(tls_.get(), get_descriptor()) == 1, "SSL_new failed");
  SSL_set_mode(tls_.get(), SSL_MODE_ENABLE_PARTIAL_WRITE);
  SSL_set_accept_state(tls_.get());
  record_guard_.watch_session(*tls_, [](SSL& session) { BIO_set_fd(SSL_get_rbio(&session), -1, BIO_NOCLOSE); });
}

void SocketStream::handle_events(std::uint32_t events) {
  // After an error, both kinds of call return at once.
  ready_events_ |= (events & (EPOLLHUP | EPOLLERR)) != 0 ? EPOLLIN | EPOLLOUT : events;
  if ((events & (EPOLLRDHUP | EPOLLHUP | EPOLLERR)) != 0 && !std::exchange(has_hung_up_, true) && on_hangup_) {
    on_hangup_();
  }
  ready_.notify();
}

void SocketStream::reset_timeout() {
  remaining_timeout_ = timeout_;
  progress_byte_count_ = 0;
}

bool SocketStream::has_input() const {
  char byte = 0;
  return (tls_ && SSL_has_pending(tls_.get()) == 1) || recv(get_descriptor(), &byte, 1, MSG_PEEK) > 0;
}

std::size_t SocketStream::get_unacknowledged_size() const {
  int size = 0;
  // NOLINTNEXTLINE(cppcoreguidelines-pro-type-vararg): there is no other interface.
  return ioctl(get_descriptor(), SIOCOUTQ, &size) == 0 ? static_cast<std::size_t>(size) : 0;
}

// Of the latest packet with data. Without input, that belongs to an earlier request, and the result is kNever.
TimePoint SocketStream::get_input_time() const {
  tcp_info info{};
  socklen_t size = sizeof(info);
  if (!has_input() || getsockopt(get_descriptor(), IPPROTO_TCP, TCP_INFO, &info, &size) != 0) return kNever;
  return runtime_.now() -
         std::max(std::chrono::milliseconds(info.tcpi_last_data_recv) - kMaxKernelTick, Duration::zero());
}

Task<Status> SocketStream::wait_for_input() { return wait_until_ready(EPOLLIN); }

CpuScheduler::Turn SocketStream::wait_for_turn(std::size_t byte_count) {
  return cpu_.wait_for_turn({tenant_, kStepCost + (kCostPerKib * static_cast<int>(byte_count / kKiB))});
}

Task<Result<std::size_t>> SocketStream::read_some(std::span<char> buffer, TimePoint* receive_time) {
  buffer = buffer.first(std::min(buffer.size(), kMaxStepSize));
  for (std::uint32_t event = EPOLLIN;;) {
    if (!is_ready(event)) {
      if (Status status = co_await wait_until_ready(event); !status.ok()) co_return status;
    }
    if (receive_time != nullptr) *receive_time = get_input_time();
    co_await wait_for_turn(buffer.size());
    if (receive_time != nullptr && *receive_time == kNever) *receive_time = get_input_time();
    const Transfer transfer = try_read(buffer);
    record_transfer(transfer);
    if (transfer.byte_count > 0) co_return transfer.byte_count;
    event = transfer.awaited_event;
  }
}

Task<Status> SocketStream::write_all(std::string_view first, std::string_view second) {
  for (std::uint32_t event = EPOLLOUT; !first.empty() || !second.empty();) {
    if (!is_ready(event)) {
      if (Status status = co_await wait_until_ready(event); !status.ok()) co_return status;
    }
    if (first.empty()) std::swap(first, second);
    const std::string_view first_part = first.substr(0, kMaxStepSize);
    // A header does not count, or a body of whole steps would end with a send of a few bytes.
    const std::string_view second_part = second.substr(0, first.size() <= kMaxHeaderSize ? kMaxStepSize : 0);
    co_await wait_for_turn(first_part.size() + second_part.size());
    const Transfer transfer = try_write(first_part, second_part);
    record_transfer(transfer);
    const std::size_t first_count = std::min(first.size(), transfer.byte_count);
    first.remove_prefix(first_count);
    second.remove_prefix(transfer.byte_count - first_count);
    event = transfer.byte_count > 0 ? std::uint32_t{EPOLLOUT} : transfer.awaited_event;
  }
  co_return absl::OkStatus();
}

void SocketStream::shut_down_output() {
  if (tls_) {
    SSL_shutdown(tls_.get());
    ERR_clear_error();
  }
  shutdown(get_descriptor(), SHUT_WR);
}

SocketStream::Transfer SocketStream::try_read(std::span<char> buffer) {
  if (tls_) {
    const int result = SSL_read(tls_.get(), buffer.data(), static_cast<int>(buffer.size()));
    if (result > 0) record_guard_.record_read();
    return make_tls_transfer(result);
  }
  const ssize_t size = recv(get_descriptor(), buffer.data(), buffer.size(), 0);
  if (size <= 0) return {.awaited_event = size < 0 && errno == EAGAIN ? std::uint32_t{EPOLLIN} : 0};
  // A short read has emptied the socket: see epoll(7).
  return {static_cast<std::size_t>(size), std::cmp_less(size, buffer.size()) ? std::uint32_t{EPOLLIN} : 0};
}

SocketStream::Transfer SocketStream::try_write(std::string_view first, std::string_view second) {
  if (tls_) return make_tls_transfer(SSL_write(tls_.get(), first.data(), static_cast<int>(first.size())));
  // NOLINTBEGIN(cppcoreguidelines-pro-type-const-cast): `sendmsg` only reads the buffers.
  std::array vectors{iovec{const_cast<char*>(first.data()), first.size()},
                     iovec{const_cast<char*>(second.data()), second.size()}};
  // NOLINTEND(cppcoreguidelines-pro-type-const-cast)
  const msghdr message{.msg_iov = vectors.data(), .msg_iovlen = vectors.size()};
  const ssize_t size = sendmsg(get_descriptor(), &message, MSG_NOSIGNAL);
  if (size < 0) return {.awaited_event = errno == EAGAIN ? std::uint32_t{EPOLLOUT} : 0};
  return {.byte_count = static_cast<std::size_t>(size)};
}

SocketStream::Transfer SocketStream::make_tls_transfer(int result) {
  if (result > 0) return {.byte_count = static_cast<std::size_t>(result)};
  const int error = SSL_get_error(tls_.get(), result);
  ERR_clear_error();  // An entry left in the thread's queue would fail another connection's next call.
  if (error == SSL_ERROR_WANT_READ) return {.awaited_event = EPOLLIN};
  if (error == SSL_ERROR_WANT_WRITE) return {.awaited_event = EPOLLOUT};
  return {};
}

void SocketStream::record_transfer(const Transfer& transfer) {
  ready_events_ &= ~transfer.awaited_event;
  progress_byte_count_ += transfer.byte_count;
  if (progress_byte_count_ >= kMinBytesPerTimeout) reset_timeout();
}

bool SocketStream::is_ready(std::uint32_t event) const {
  if (get_loop().is_io_context_suspended()) return false;
  return (ready_events_ & event) != 0 || (event == EPOLLIN && has_hung_up_);
}

// The event loop delivers input before it runs timers, so a pause of this process causes no timeout.
Task<Status> SocketStream::wait_until_ready(std::uint32_t event) {
  if (event == 0) co_return absl::CancelledError("the client closed the connection");
  TimePoint deadline = runtime_.now() + remaining_timeout_;
  std::size_t unacknowledged_size = event == EPOLLOUT ? get_unacknowledged_size() : 0;
  while (!is_ready(event)) {
    if (get_loop().is_io_context_suspended()) {
      co_await sleep_for(runtime_, kPartitionPollInterval);
    } else if (!co_await ready_.wait_until(deadline)) {
      // EPOLLOUT comes only after the peer has taken many times `kMinBytesPerTimeout`.
      const std::size_t previous_size = std::exchange(unacknowledged_size, get_unacknowledged_size());
      if (previous_size < unacknowledged_size + kMinBytesPerTimeout)
        co_return absl::DeadlineExceededError("the client timeout expired");
      deadline = runtime_.now() + timeout_;
    }
  }
  remaining_timeout_ = deadline - runtime_.now();
  co_return absl::OkStatus();
}

}  // namespace tierq::http
