#pragma once

#include <memory>
#include <optional>
#include <string>

#include "base/task.h"
#include "runtime/loop/event_loop.h"
#include "runtime/loop/stall_detector.h"
#include "runtime/real/boot_clock.h"
#include "runtime/runtime.h"
#include "runtime/tcp/tcp_network.h"
#include "runtime/tls/tls_files.h"

namespace tierq {

// The runtime of a real process. All its methods are called on one thread. It logs to stderr. Construction raises the
// process's limit of open files to the hard limit.
class RealRuntime final : public Runtime {
 public:
  explicit RealRuntime(const std::string& logger_name = "tierq");
  ~RealRuntime() override;

  [[nodiscard]] TimePoint now() const override { return loop_.get_clock().read_time(); }
  [[nodiscard]] TimePoint get_recent_time() const override { return loop_.get_clock().get_recent_time(); }
  [[nodiscard]] WallTime get_wall_time() const override { return std::chrono::system_clock::now() + wall_offset_; }
  [[nodiscard]] std::size_t get_descriptor_limit() const override;
  TimerQueue& get_timers() override { return loop_.get_timers(); }
  [[nodiscard]] const LoopMeter& get_loop_meter() const override { return loop_.get_meter(); }
  void set_io_time(Duration io_time) override { loop_.set_io_time(io_time); }
  void suspend_batching() override { loop_.suspend_batching(); }
  void resume_batching() override { loop_.resume_batching(); }
  void announce_reply(TimePoint time, Duration latency) override { loop_.announce_reply(time, latency); }
  Random& get_random() override { return random_; }
  Bytes generate_secret(std::size_t byte_count) override;
  spdlog::logger& get_logger() override { return logger_; }
  Result<std::unique_ptr<Listener>> listen(const std::string& address, AcceptHandler on_accept) override;
  std::unique_ptr<Connection> connect(const std::string& address) override;

  // Makes `listen` and `connect` use TLS only. Does nothing without a `ca_file`, or after an earlier success.
  Status enable_tls(const TlsFiles& files) { return network_.enable_tls(files); }

  void set_encryption_mode(EncryptionMode mode) { network_.set_encryption_mode(mode); }

  // For Asio and Beast objects. Their handlers run on this thread as part of the event loop, and may start timers and
  // send frames. Never run or stop the io_context directly. Handlers still pending at the end are destroyed unrun.
  boost::asio::io_context& get_io_context() { return loop_.get_io_context(); }

  // Bounds the input that one pass takes from each accepted connection. Replies on outgoing connections have no such
  // bound, so an overloaded process finishes what it has started and leaves new requests in the sockets.
  void set_request_read_limit(std::size_t byte_count) { network_.set_request_read_limit(byte_count); }

  EventLoop& get_event_loop() { return loop_; }

  // Runs the event loop until `stop` is called, or SIGTERM or SIGINT arrives.
  void run(StallDetector* stall_detector = nullptr);
  void stop() { stop_requested_ = true; }
  [[nodiscard]] bool is_stop_requested() const { return stop_requested_; }

  // Runs the event loop until `task` finishes, regardless of `stop`. Not reentrant.
  template <typename T>
  T run_task(Task<T> task) {
    detail::TaskResult<T> result;
    TaskScope scope;
    scope.spawn(store_result(std::move(task), result));
    while (!scope.is_empty()) loop_.run_pass();
    return result.take_value();
  }

  // Makes SIGTERM and SIGINT call `stop` instead of ending the process. `run` does so itself, but a program with
  // threads must call this before it starts them, because they inherit the signal mask.
  void catch_termination_signals();

  // Obeys the signals of test_signals.h. For test clusters only. Call it before starting threads.
  void catch_test_signals();

  // A partition also suspends the io_context, which cuts off HTTP clients and etcd.
  void set_partition(Partition partition);
  [[nodiscard]] Partition get_partition() const { return partition_; }

 private:
  class SignalReader;

  // Subjects `connection` to `link_fault_` if this process obeys the test signals.
  std::unique_ptr<Connection> wrap_for_faults(std::unique_ptr<Connection> connection);

  template <typename T>
  static Task<> store_result(Task<T> task, detail::TaskResult<T>& result) {
    if constexpr (std::is_void_v<T>) {
      co_await task;
    } else {
      result.return_value(co_await task);
    }
  }

  spdlog::logger logger_;
  Random random_;
  EventLoop loop_;
  TcpNetwork network_;
  std::unique_ptr<SignalReader> termination_signals_;
  std::unique_ptr<SignalReader> test_signals_;
  Duration wall_offset_{};
  Partition partition_ = Partition::kNone;
  LinkFault link_fault_;
  bool stop_requested_ = false;
};

}  // namespace tierq
