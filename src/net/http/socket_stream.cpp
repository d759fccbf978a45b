#include "net/http/socket_stream.h"

#include <openssl/err.h>
#include <poll.h>

#include <array>

#include "base/check.h"

namespace tierq::http {

SocketStream::SocketStream(Runtime& runtime, boost::asio::ip::tcp::socket socket, SSL_CTX* tls_context,
                           Duration timeout)
    : runtime_(runtime),
      socket_(std::move(socket)),
      tls_(nullptr, &SSL_free),
      timeout_(timeout),
      remaining_timeout_(timeout),
      ready_(std::make_shared<Signal>(runtime)) {
  if (tls_context == nullptr) return;
  tls_.reset(SSL_new(tls_context));
  check_invariant(tls_ != nullptr && SSL_set_fd(tls_.get(), socket_.native_handle()) == 1, "SSL_new failed");
  SSL_set_mode(tls_.get(), SSL_MODE_ENABLE_PARTIAL_WRITE);
  SSL_set_accept_state(tls_.get());
}

void SocketStream::reset_timeout() {
  remaining_timeout_ = timeout_;
  progress_byte_count_ = 0;
}

Task<Status> SocketStream::wait_for_input() {
  if (tls_ && SSL_has_pending(tls_.get()) == 1) co_return absl::OkStatus();
  co_return co_await wait_until_ready(WaitType::wait_read);
}

Task<Result<std::size_t>> SocketStream::read_some(std::span<char> buffer) {
  while (true) {
    const Transfer transfer = try_read(buffer);
    record_progress(transfer.byte_count);
    if (transfer.byte_count > 0) co_return transfer.byte_count;
    if (Status status = co_await wait_until_ready(transfer.wait_type); !status.ok()) co_return status;
  }
}

Task<Status> SocketStream::write_all(std::string_view first, std::string_view second) {
  while (!first.empty() || !second.empty()) {
    if (first.empty()) std::swap(first, second);
    const Transfer transfer = try_write(first, second);
    record_progress(transfer.byte_count);
    const std::size_t first_count = std::min(first.size(), transfer.byte_count);
    first.remove_prefix(first_count);
    second.remove_prefix(transfer.byte_count - first_count);
    if (transfer.byte_count > 0) continue;
    if (Status status = co_await wait_until_ready(transfer.wait_type); !status.ok()) co_return status;
  }
  co_return absl::OkStatus();
}

void SocketStream::shut_down_output() {
  if (tls_) {
    SSL_shutdown(tls_.get());
    ERR_clear_error();
  }
  boost::system::error_code ignored;
  std::ignore = socket_.shutdown(boost::asio::socket_base::shutdown_send, ignored);
}

SocketStream::Transfer SocketStream::try_read(std::span<char> buffer) {
  if (tls_) return make_tls_transfer(SSL_read(tls_.get(), buffer.data(), static_cast<int>(buffer.size())));
  boost::system::error_code error;
  const std::size_t byte_count = socket_.read_some(boost::asio::buffer(buffer.data(), buffer.size()), error);
  if (error == boost::asio::error::would_block) return {.wait_type = WaitType::wait_read};
  return {.byte_count = byte_count};
}

SocketStream::Transfer SocketStream::try_write(std::string_view first, std::string_view second) {
  if (tls_) return make_tls_transfer(SSL_write(tls_.get(), first.data(), static_cast<int>(first.size())));
  boost::system::error_code error;
  const std::array buffers{boost::asio::buffer(first), boost::asio::buffer(second)};
  const std::size_t byte_count = socket_.write_some(buffers, error);
  if (error == boost::asio::error::would_block) return {.wait_type = WaitType::wait_write};
  return {.byte_count = byte_count};
}

SocketStream::Transfer SocketStream::make_tls_transfer(int result) {
  if (result > 0) return {.byte_count = static_cast<std::size_t>(result)};
  const int error = SSL_get_error(tls_.get(), result);
  ERR_clear_error();  // An entry left in the thread's queue would fail another connection's next call.
  if (error == SSL_ERROR_WANT_READ) return {.wait_type = WaitType::wait_read};
  if (error == SSL_ERROR_WANT_WRITE) return {.wait_type = WaitType::wait_write};
  return {};
}

void SocketStream::record_progress(std::size_t byte_count) {
  progress_byte_count_ += byte_count;
  if (progress_byte_count_ >= kMinBytesPerTimeout) reset_timeout();
}

Task<Status> SocketStream::wait_until_ready(std::optional<WaitType> wait_type) {
  if (!wait_type) co_return absl::CancelledError("the client closed the connection");
  socket_.async_wait(*wait_type, [ready = std::weak_ptr(ready_)](const boost::system::error_code& error) {
    const auto signal = ready.lock();
    if (signal && error != boost::asio::error::operation_aborted) signal->notify();
  });
  const TimePoint start = runtime_.now();
  const bool ready = co_await ready_->wait_until(start + remaining_timeout_);
  remaining_timeout_ -= runtime_.now() - start;
  if (ready) co_return absl::OkStatus();
  boost::system::error_code ignored;
  std::ignore = socket_.cancel(ignored);
  // After a pause of this process, the timer can fire before Asio reports what the peer did in time.
  pollfd request{.fd = socket_.native_handle(),
                 .events = *wait_type == WaitType::wait_read ? short{POLLIN} : short{POLLOUT}};
  if (poll(&request, 1, 0) == 1) co_return absl::OkStatus();
  co_return absl::DeadlineExceededError("the client timeout expired");
}

}  // namespace tierq::http
