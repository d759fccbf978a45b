#pragma once

#include <array>
#include <memory>

#include "base/spare_buffer.h"
#include "runtime/loop/event_loop.h"
#include "runtime/runtime.h"
#include "runtime/tcp/encryption_mode.h"
#include "runtime/tcp/send_pacer.h"
#include "runtime/tcp/test_signals.h"
#include "runtime/tls/tls_files.h"

struct ssl_ctx_st;

namespace tierq {

class NameResolver;

// Frames over TCP: a 32-bit little-endian length, then that many bytes. Outlives its connections and listeners.
class TcpNetwork {
 public:
  TcpNetwork(EventLoop& loop, spdlog::logger& logger);
  ~TcpNetwork();

  Result<std::unique_ptr<Listener>> listen(const std::string& address, Runtime::AcceptHandler on_accept);
  std::unique_ptr<Connection> connect(const std::string& address);

  Status enable_tls(const TlsFiles& files);
  void set_encryption_mode(EncryptionMode mode) { encryption_mode_ = mode; }
  void set_request_read_limit(std::size_t byte_count) { request_read_limit_ = byte_count; }
  void set_partition(Partition partition) { partition_ = partition; }

 private:
  friend class TcpConnection;
  class TcpListener;

  using ReceiveBuffer = std::array<char, 512 * kKiB>;

  ssl_ctx_st& get_shared_key_context();

  EventLoop& loop_;
  spdlog::logger& logger_;
  SendPacer pacer_;
  Partition partition_ = Partition::kNone;
  std::optional<std::size_t> request_read_limit_;
  std::unique_ptr<ReceiveBuffer> receive_buffer_;  // Shared, so that an idle connection holds no input buffer.
  std::unique_ptr<ReceiveBuffer> plaintext_buffer_;
  SpareBuffer spare_output_;
  EncryptionMode encryption_mode_ = EncryptionMode::kRemote;
  std::shared_ptr<ssl_ctx_st> certificate_context_;  // If set, every connection uses TLS from its first byte.
  std::shared_ptr<ssl_ctx_st> shared_key_context_;
  TimePoint next_tls_warning_time_ = TimePoint::min();
  std::unique_ptr<NameResolver> resolver_;  // Started for the first host name.
};

}  // namespace tierq
