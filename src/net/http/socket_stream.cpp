#include "net/http/socket_stream.h"

#include <linux/sock_diag.h>
#include <linux/sockios.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <array>
#include <utility>

#include "net/http/exchange.h"

namespace tierq::http {
namespace {

constexpr std::size_t kMaxStepSize = 256 * kKiB;

// A TLS step may have this size although the socket has no space for it.
constexpr std::size_t kMinTlsStepSize = 32 * kKiB;

// A smaller read would take several system calls for one record.
constexpr std::size_t kMinRecordReadSize = SSL3_RT_MAX_PACKET_SIZE;

// With what the caller does with the bytes: parsing and authenticating a header, or checking a body.
constexpr Duration kStepCost = 10us;
constexpr Duration kCostPerKib = 800ns;

// How often a stream checks whether an injected partition has ended.
constexpr Duration kPartitionPollInterval = 10ms;

// The kernel measures the age of a packet in ticks, which are at most this long.
constexpr Duration kMaxKernelTick = 10ms;

Status make_closed_error() { return absl::CancelledError("the client closed the connection"); }

}  // namespace

SocketStream::SocketStream(RealRuntime& runtime, CpuScheduler& cpu, SpareBuffer& spare_output, FileDescriptor socket,
                           SSL_CTX* tls_context, Duration timeout)
    : EventSource(runtime.get_event_loop()),
      runtime_(runtime),
      cpu_(cpu),
      spare_output_(spare_output),
      timeout_(timeout),
      remaining_timeout_(timeout),
      ready_(runtime) {
  // Without a descriptor, every call fails.
  has_hung_up_ = !watch_descriptor(std::move(socket), EPOLLIN | EPOLLOUT | EPOLLRDHUP | EPOLLET).ok();
  if (tls_context == nullptr || has_hung_up_) return;
  tls_ = std::make_unique<TlsStream>(*tls_context, unsent_records_);
  tls_->start_server();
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
  return !received_records_.empty() || (tls_ && tls_->has_buffered_input()) ||
         recv(get_descriptor(), &byte, 1, MSG_PEEK) > 0;
}

std::size_t SocketStream::get_unacknowledged_size() const {
  int size = 0;
  // NOLINTNEXTLINE(cppcoreguidelines-pro-type-vararg): there is no other interface.
  return ioctl(get_descriptor(), SIOCOUTQ, &size) == 0 ? static_cast<std::size_t>(size) : 0;
}

// Records cannot be taken back, and no budget counts those that a stalled peer leaves in this process.
std::size_t SocketStream::get_send_step_size(std::size_t remaining_size) const {
  if (!unsent_records_.empty()) return 0;
  if (!tls_ || remaining_size <= kMinTlsStepSize) return kMaxStepSize;
  std::array<std::uint32_t, SK_MEMINFO_VARS> memory{};
  socklen_t size = sizeof(memory);
  getsockopt(get_descriptor(), SOL_SOCKET, SO_MEMINFO, memory.data(), &size);
  const std::size_t used_size = std::max(memory[SK_MEMINFO_WMEM_QUEUED], memory[SK_MEMINFO_WMEM_ALLOC]);
  const std::size_t free_size = std::max<std::size_t>(memory[SK_MEMINFO_SNDBUF], used_size) - used_size;
  return std::clamp(free_size - (free_size % kMinTlsStepSize), kMinTlsStepSize, kMaxStepSize);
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
    const Transfer transfer = tls_ ? receive_records(buffer) : receive_bytes(buffer);
    record_transfer(transfer);
    if (transfer.byte_count > 0) co_return transfer.byte_count;
    if (transfer.has_ended) co_return make_closed_error();
    event = transfer.awaited_event != 0 ? transfer.awaited_event : std::uint32_t{EPOLLIN};
  }
}

Task<Status> SocketStream::write_all(std::string_view first, std::string_view second) {
  while (!first.empty() || !second.empty() || !unsent_records_.empty()) {
    if (!is_ready(EPOLLOUT)) {
      if (Status status = co_await wait_until_ready(EPOLLOUT); !status.ok()) co_return status;
    }
    if (first.empty()) std::swap(first, second);
    const std::size_t max_size = get_send_step_size(first.size() + second.size());
    const std::string_view first_part = first.substr(0, max_size);
    // A header does not count, or a body of whole steps would end with a send of a few bytes.
    const std::string_view second_part = second.substr(0, first.size() <= kMaxHeaderSize ? max_size : 0);
    const std::size_t step_size = first_part.size() + second_part.size();
    co_await wait_for_turn(step_size);
    if (tls_ && !encrypt_parts(first_part, second_part)) co_return make_closed_error();
    const Transfer transfer = tls_ ? send_records() : send_bytes(first_part, second_part);
    if (transfer.has_ended) co_return make_closed_error();
    record_transfer(transfer);
    const std::size_t consumed_size = tls_ ? step_size : transfer.byte_count;
    const std::size_t first_count = std::min(first.size(), consumed_size);
    first.remove_prefix(first_count);
    second.remove_prefix(consumed_size - first_count);
  }
  co_return absl::OkStatus();
}

bool SocketStream::try_write_all(std::string_view data) {
  if (!tls_) return send_bytes(data, {}).byte_count == data.size();
  return encrypt_parts(data, {}) && !send_records().has_ended && unsent_records_.empty();
}

void SocketStream::shut_down_output() {
  if (tls_ && !has_tls_failed_) {
    tls_->close_output();
    send_records();
  }
  shutdown(get_descriptor(), SHUT_WR);
}

SocketStream::Transfer SocketStream::receive_bytes(std::span<char> buffer) {
  const ssize_t size = recv(get_descriptor(), buffer.data(), buffer.size(), 0);
  if (size < 0 && errno == EAGAIN) return {.awaited_event = EPOLLIN};
  if (size <= 0) return {.has_ended = true};
  // A short read has emptied the socket: see epoll(7).
  return {static_cast<std::size_t>(size), std::cmp_less(size, buffer.size()) ? std::uint32_t{EPOLLIN} : 0};
}

SocketStream::Transfer SocketStream::receive_records(std::span<char> buffer) {
  // Input can cause output, so none is read while the peer takes none.
  if (has_tls_failed_ || send_records().has_ended) return {.has_ended = true};
  if (!unsent_records_.empty()) return {.awaited_event = EPOLLOUT};

  std::array<char, kMaxStepSize> storage;  // NOLINT(cppcoreguidelines-pro-type-member-init): `recv` fills it.
  std::string_view input = std::string_view(received_records_).substr(decrypted_size_);
  Transfer transfer;
  if (input.empty() && !tls_->has_pending_result()) {
    transfer = receive_bytes(std::span(storage).first(std::max(buffer.size(), kMinRecordReadSize)));
    if (transfer.byte_count == 0) return transfer;
    input = {storage.data(), transfer.byte_count};
  }
  // A short record costs about as much as the step has paid for a KiB.
  const std::optional<std::size_t> size = tls_->decrypt(input, buffer, (buffer.size() / kKiB) + 1);
  if (!size) {
    fail_tls();
    return {.has_ended = true};
  }
  if (input.empty()) {
    Bytes().swap(received_records_);
  } else if (received_records_.empty()) {
    received_records_ = input;
  }
  decrypted_size_ = received_records_.size() - input.size();
  transfer.byte_count = *size;
  if (!input.empty() || tls_->has_pending_result()) transfer.awaited_event = 0;
  transfer.has_ended = send_records().has_ended;
  if (!unsent_records_.empty()) transfer.awaited_event = EPOLLOUT;
  return transfer;
}

SocketStream::Transfer SocketStream::send_bytes(std::string_view first, std::string_view second) {
  // NOLINTBEGIN(cppcoreguidelines-pro-type-const-cast): `sendmsg` only reads the buffers.
  std::array vectors{iovec{const_cast<char*>(first.data()), first.size()},
                     iovec{const_cast<char*>(second.data()), second.size()}};
  // NOLINTEND(cppcoreguidelines-pro-type-const-cast)
  const msghdr message{.msg_iov = vectors.data(), .msg_iovlen = vectors.size()};
  const ssize_t size = sendmsg(get_descriptor(), &message, MSG_NOSIGNAL);
  if (size >= 0) return {.byte_count = static_cast<std::size_t>(size)};
  return errno == EAGAIN ? Transfer{.awaited_event = EPOLLOUT} : Transfer{.has_ended = true};
}

SocketStream::Transfer SocketStream::send_records() {
  if (unsent_records_.empty()) return {};
  const Transfer transfer = send_bytes(std::string_view(unsent_records_).substr(sent_size_), {});
  sent_size_ += transfer.byte_count;
  // A peer that stalls does not keep the large buffer.
  if (const std::size_t size = unsent_records_.size() - sent_size_; size <= unsent_records_.capacity() / 2) {
    Bytes remainder = unsent_records_.substr(std::exchange(sent_size_, 0));
    spare_output_.take_from(unsent_records_);
    unsent_records_ = std::move(remainder);
  }
  return transfer;
}

bool SocketStream::encrypt_parts(std::string_view first, std::string_view second) {
  if (has_tls_failed_ || !tls_->is_established()) return false;
  spare_output_.lend_to(unsent_records_, first.size() + second.size());
  if (!tls_->encrypt({first, second})) fail_tls();
  return !has_tls_failed_;
}

// The session's alert tells the peer the reason.
void SocketStream::fail_tls() {
  has_tls_failed_ = true;
  std::ignore = tls_->get_error();  // An entry left in the thread's queue would fail another connection's next call.
  send_records();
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
