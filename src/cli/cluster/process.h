#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "runtime/loop/file_descriptor.h"

namespace tierq {

struct SpawnOptions {
  std::vector<std::string> arguments;  // The first is the program, which is searched in PATH if it has no slash.
  std::filesystem::path log_file;      // Receives stdout and stderr, appended.
  bool die_with_parent = false;        // SIGKILL when the spawning thread ends. Otherwise it gets its own session.
  std::vector<int> cpus;               // Empty for the parent's affinity.
};

// A handle to one process. It holds a pidfd, so it never refers to a later process with the same pid. Destroying the
// handle leaves the process running.
class Process {
 public:
  // The child inherits no descriptor. The signals of test_signals.h start out blocked, so they may be sent at once.
  static Result<Process> spawn(const SpawnOptions& options);

  // Returns the process whose `get_identity` returned `identity`, if it still runs.
  static std::optional<Process> find_by_identity(const std::string& identity);

  // Returns the oldest other process in the session of the one with `identity`, which need not run any more.
  static std::optional<Process> find_session_member(const std::string& identity);

  // The pid, the start time and the kernel's boot id.
  [[nodiscard]] const std::string& get_identity() const { return identity_; }
  [[nodiscard]] pid_t get_pid() const { return pid_; }

  // Has no effect after the process has exited. `value` is the signal's sigqueue value.
  void send_signal(int number, std::int64_t value = 0) const;

  // Returns true once all threads have exited, and reaps the process if it is a child. Blocks for up to `timeout`.
  bool wait_for_exit(Duration timeout);
  bool is_running() { return !wait_for_exit(Duration::zero()); }

  // Sends SIGSTOP, and blocks until every thread has stopped or `timeout` has passed. Returns false in the latter case.
  [[nodiscard]] bool stop_all_threads(Duration timeout) const;
  [[nodiscard]] bool is_stopped() const;

  // Of a child that has been reaped: the exit code, or 128 plus the number of the fatal signal.
  [[nodiscard]] std::optional<int> get_exit_code() const { return exit_code_; }

  // User and kernel time of all threads. After the exit of a child, its final value.
  Duration get_cpu_time();

  [[nodiscard]] std::uint64_t get_resident_bytes() const;

 private:
  explicit Process(pid_t pid);

  pid_t pid_;
  FileDescriptor descriptor_;
  std::string identity_;  // Empty if there was no such process.
  Duration cpu_time_{};
  std::optional<int> exit_code_;
};

}  // namespace tierq
