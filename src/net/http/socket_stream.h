#pragma once

#include <openssl/ssl.h>

#include <boost/asio/ip/tcp.hpp>
#include <memory>
#include <span>
#include <string>
#include <string_view>

#include "runtime/signal.h"

namespace tierq::http {

// A TCP or TLS byte stream for coroutines. Asio only reports readiness and never holds a buffer, so a suspended call
// can be cancelled by destroying it. One call at a time.
class SocketStream {
 public:
  // The peer must move this many bytes per `timeout` spent waiting for it.
  static constexpr std::size_t kMinBytesPerTimeout = 16 * kKiB;

  // `tls_context` is null for plain TCP. `socket` is non-blocking.
  SocketStream(Runtime& runtime, boost::asio::ip::tcp::socket socket, SSL_CTX* tls_context, Duration timeout);

  // Gives the peer a full timeout again.
  void reset_timeout();

  // Waits until `read_some` is likely to succeed. Saves a failing system call where data is not expected yet.
  Task<Status> wait_for_input();

  // Reads at least one byte. The end of the stream is a kCancelled error.
  Task<Result<std::size_t>> read_some(std::span<char> buffer);

  Task<Status> write_all(std::string_view first, std::string_view second = {});

  // Signals the end of the stream to the peer. Reading stays possible.
  void shut_down_output();

 private:
  using WaitType = boost::asio::socket_base::wait_type;

  // The result of one non-blocking call. Without bytes and without `wait_type`, the stream has ended.
  struct Transfer {
    std::size_t byte_count = 0;
    std::optional<WaitType> wait_type;
  };

  Transfer try_read(std::span<char> buffer);
  Transfer try_write(std::string_view first, std::string_view second);
  Transfer make_tls_transfer(int result);
  void record_progress(std::size_t byte_count);
  Task<Status> wait_until_ready(std::optional<WaitType> wait_type);

  Runtime& runtime_;
  boost::asio::ip::tcp::socket socket_;
  std::unique_ptr<SSL, decltype(&SSL_free)> tls_;
  Duration timeout_;
  Duration remaining_timeout_;
  std::size_t progress_byte_count_ = 0;
  std::shared_ptr<Signal> ready_;  // Asio handlers hold weak references, because they may run after destruction.
};

}  // namespace tierq::http
