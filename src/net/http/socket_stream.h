#pragma once

#include <memory>
#include <span>
#include <string_view>

#include "base/spare_buffer.h"
#include "runtime/real/real_runtime.h"
#include "runtime/signal.h"
#include "runtime/tls/tls_stream.h"
#include "scheduling/resources/cpu_scheduler.h"

namespace tierq::http {

// A TCP or TLS byte stream for coroutines. Each system call is a step of the tenant's CPU time, and moves a bounded
// number of bytes. With TLS, it holds at most one step of received records, and about 32 KiB of unsent ones. A
// suspended call can be cancelled by destroying it. One call at a time.
class SocketStream : private EventSource {
 public:
  // The peer must move this many bytes per `timeout` spent waiting for it.
  static constexpr std::size_t kMinBytesPerTimeout = 16 * kKiB;

  // `tls_context` is null for plain TCP. `socket` is non-blocking. The streams of a thread share `spare_output`.
  SocketStream(RealRuntime& runtime, CpuScheduler& cpu, SpareBuffer& spare_output, FileDescriptor socket,
               SSL_CTX* tls_context, Duration timeout);

  void set_tenant(TenantId tenant) { tenant_ = tenant; }

  // `handler` is called from the event loop when the peer has ended its stream. It must not destroy this object.
  void set_hangup_handler(absl::AnyInvocable<void()> handler) { on_hangup_ = std::move(handler); }
  [[nodiscard]] bool has_hung_up() const { return has_hung_up_; }

  // Gives the peer a full timeout again.
  void reset_timeout();

  // Whether bytes have arrived, even if the event loop has not reported them yet.
  [[nodiscard]] bool has_input() const;

  [[nodiscard]] bool is_encrypted() const { return tls_ != nullptr; }

  // Waits until `read_some` is likely to succeed.
  Task<Status> wait_for_input();

  // Reads at least one byte. The end of the stream is a kCancelled error. A non-null `receive_time` gets a time by
  // which the kernel had received the first byte, or kNever. That costs two system calls.
  Task<Result<std::size_t>> read_some(std::span<char> buffer, TimePoint* receive_time = nullptr);

  Task<Status> write_all(std::string_view first, std::string_view second = {});

  // Writes a few bytes without waiting, while no other call is in progress. Returns false unless it wrote them all.
  // It does not run a TLS handshake, which needs a turn.
  bool try_write_all(std::string_view data);

  // The memory that holds records which the kernel has not taken.
  [[nodiscard]] std::size_t get_output_capacity() const { return unsent_records_.capacity(); }

  // Signals the end of the stream to the peer. Reading stays possible.
  void shut_down_output();

 private:
  // The result of one non-blocking step.
  struct Transfer {
    std::size_t byte_count = 0;
    std::uint32_t awaited_event = 0;  // EPOLLIN or EPOLLOUT, if the next step would block without it.
    bool has_ended = false;
  };

  void handle_events(std::uint32_t events) override;

  CpuScheduler::Turn wait_for_turn(std::size_t byte_count);
  Transfer receive_bytes(std::span<char> buffer);
  Transfer receive_records(std::span<char> buffer);
  Transfer send_bytes(std::string_view first, std::string_view second);
  Transfer send_records();
  bool encrypt_parts(std::string_view first, std::string_view second);
  void fail_tls();
  void record_transfer(const Transfer& transfer);
  [[nodiscard]] bool is_ready(std::uint32_t event) const;
  [[nodiscard]] std::size_t get_unacknowledged_size() const;
  [[nodiscard]] std::size_t get_send_step_size(std::size_t remaining_size) const;
  [[nodiscard]] TimePoint get_input_time() const;
  Task<Status> wait_until_ready(std::uint32_t event);

  Runtime& runtime_;
  CpuScheduler& cpu_;
  SpareBuffer& spare_output_;
  TenantId tenant_ = kAnonymousTenant;
  Bytes received_records_;          // That have not been decrypted.
  std::size_t decrypted_size_ = 0;  // A prefix of `received_records_`.
  Bytes unsent_records_;
  std::size_t sent_size_ = 0;  // A prefix of `unsent_records_`.
  std::unique_ptr<TlsStream> tls_;
  bool has_tls_failed_ = false;
  Duration timeout_;
  Duration remaining_timeout_;
  std::size_t progress_byte_count_ = 0;
  std::uint32_t ready_events_ = EPOLLOUT;  // Epoll is edge-triggered, so an event holds until a call would block.
  bool has_hung_up_ = false;
  absl::AnyInvocable<void()> on_hangup_;
  Signal ready_;
};

}  // namespace tierq::http
