#include "runtime/real/real_runtime.h"

#include <fcntl.h>
#include <openssl/rand.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <sys/prctl.h>
#include <sys/random.h>
#include <sys/resource.h>
#include <sys/signalfd.h>

#include "base/check.h"
#include "runtime/tcp/delayed_connection.h"

namespace tierq {
namespace {

// The kernel's table takes 8 bytes for each.
constexpr rlim_t kReservedDescriptorCount = 16'384;

std::uint64_t draw_seed() {
  std::uint64_t seed = 0;
  check_invariant(getentropy(&seed, sizeof(seed)) == 0, "getentropy failed");
  return seed;
}

// The kernel doubles the descriptor table on demand. Once a process has a second thread, each doubling blocks `socket`
// or `accept` for an RCU grace period of 20-30 ms (journal/033-saturation-after-a-stall.md). The table never shrinks.
void reserve_descriptors() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
  const auto highest = static_cast<int>(std::min(limit.rlim_cur, kReservedDescriptorCount) - 1);
  const FileDescriptor duplicate(fcntl(STDERR_FILENO, F_DUPFD_CLOEXEC, highest));
}

}  // namespace

// Delivers signals as events. They stay blocked afterwards, so that one more does not end the process during shutdown.
class RealRuntime::SignalReader final : private EventSource {
 public:
  using Handler = absl::AnyInvocable<void(const signalfd_siginfo&)>;

  SignalReader(EventLoop& loop, std::initializer_list<int> numbers, Handler handler)
      : EventSource(loop), handler_(std::move(handler)) {
    sigset_t signals;
    sigemptyset(&signals);
    for (const int number : numbers) sigaddset(&signals, number);
    pthread_sigmask(SIG_BLOCK, &signals, nullptr);
    const Status status = watch_descriptor(FileDescriptor(signalfd(-1, &signals, SFD_CLOEXEC | SFD_NONBLOCK)), EPOLLIN);
    check_invariant(status.ok(), get_message(status));
  }

 private:
  void handle_events(std::uint32_t /*events*/) override {
    signalfd_siginfo signal{};
    if (read(get_descriptor(), &signal, sizeof(signal)) == sizeof(signal)) handler_(signal);
  }

  Handler handler_;
};

RealRuntime::RealRuntime(const std::string& logger_name)
    : logger_(logger_name, std::make_shared<spdlog::sinks::stderr_sink_st>()),
      random_(draw_seed()),
      network_(loop_, logger_) {
  prctl(PR_SET_TIMERSLACK, 1);
  reserve_descriptors();
}

RealRuntime::~RealRuntime() = default;

Bytes RealRuntime::generate_secret(std::size_t byte_count) {
  Bytes secret(byte_count, '\0');
  check_invariant(RAND_bytes(reinterpret_cast<unsigned char*>(secret.data()), static_cast<int>(byte_count)) == 1,
                  "RAND_bytes failed");
  return secret;
}

Result<std::unique_ptr<Listener>> RealRuntime::listen(const std::string& address, AcceptHandler on_accept) {
  return network_.listen(address, [this, on_accept = std::move(on_accept)](auto connection) mutable {
    on_accept(wrap_for_faults(std::move(connection)));
  });
}

std::unique_ptr<Connection> RealRuntime::connect(const std::string& address) {
  return wrap_for_faults(network_.connect(address));
}

std::unique_ptr<Connection> RealRuntime::wrap_for_faults(std::unique_ptr<Connection> connection) {
  return test_signals_ ? make_delayed_connection(std::move(connection), *this, link_fault_) : std::move(connection);
}

void RealRuntime::run(StallDetector* stall_detector) {
  catch_termination_signals();
  while (!stop_requested_) {
    const Duration duration = loop_.run_pass();
    if (stall_detector != nullptr) stall_detector->record_pass(duration);
  }
  stop_requested_ = false;
}

void RealRuntime::catch_termination_signals() {
  if (termination_signals_) return;
  termination_signals_ = std::make_unique<SignalReader>(loop_, std::initializer_list<int>{SIGTERM, SIGINT},
                                                        [this](const signalfd_siginfo& /*signal*/) { stop(); });
}

void RealRuntime::catch_test_signals() {
  const auto apply_fault = [this](const signalfd_siginfo& signal) {
    const auto value = static_cast<std::int64_t>(signal.ssi_ptr);
    if (std::cmp_equal(signal.ssi_signo, get_clock_offset_signal())) {
      wall_offset_ = Duration(value);
    } else if (std::cmp_equal(signal.ssi_signo, get_link_fault_signal())) {
      link_fault_ = decode_link_fault(value);
    } else {
      set_partition(static_cast<Partition>(value));
    }
  };
  test_signals_ = std::make_unique<SignalReader>(
      loop_, std::initializer_list<int>{get_partition_signal(), get_clock_offset_signal(), get_link_fault_signal()},
      apply_fault);
}

void RealRuntime::set_partition(Partition partition) {
  logger_.info("injected partition {}", partition == Partition::kNone ? "ends" : "begins");
  partition_ = partition;
  network_.set_partition(partition);
  loop_.set_io_context_suspended(partition != Partition::kNone);
}

std::size_t RealRuntime::get_descriptor_limit() const {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  return limit.rlim_cur;
}

}  // namespace tierq
