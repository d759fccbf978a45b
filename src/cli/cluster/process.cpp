#include "cli/cluster/process.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <bit>
#include <thread>

#include "base/config/files.h"
#include "cli/cluster/cpu_affinity.h"
#include "runtime/tcp/test_signals.h"

namespace tierq {
namespace {

// Field numbers of /proc/PID/stat, from proc(5).
constexpr std::size_t kStateField = 3;
constexpr std::size_t kSessionField = 6;
constexpr std::size_t kStartTimeField = 22;
constexpr std::size_t kResidentPagesField = 24;

// Returns an empty string if the process or thread is gone.
std::string read_stat_field(const std::filesystem::path& directory, std::size_t field_number) {
  const std::string text = config::read_file(directory / "stat", 4 * kKiB).value_or("");
  const std::size_t name_end = text.rfind(") ");  // The name may contain spaces and parentheses.
  if (name_end == std::string::npos) return "";
  const std::vector<std::string> fields = absl::StrSplit(text.substr(name_end + 2), ' ');
  return fields.at(field_number - kStateField);
}

std::filesystem::path get_proc_directory(pid_t pid) { return fmt::format("/proc/{}", pid); }

// Everything that the child needs, because it must not allocate between vfork and exec.
struct ChildSetup {
  std::vector<char*> arguments;
  FileDescriptor input;
  FileDescriptor log;
  pid_t parent_pid = 0;  // Nonzero to die with it.
  std::optional<cpu_set_t> cpus;
  sigset_t blocked_signals{};
  volatile int error = 0;  // Written by the child, which shares the parent's memory.
};

[[noreturn]] void execute_child(ChildSetup& setup) {
  // A parent that died before prctl would send no signal.
  const bool attached = setup.parent_pid == 0 ? setsid() >= 0
                                              : setpgid(0, 0) == 0 && prctl(PR_SET_PDEATHSIG, SIGKILL) == 0 &&
                                                    getppid() == setup.parent_pid;
  if (attached && (!setup.cpus || sched_setaffinity(0, sizeof(cpu_set_t), &*setup.cpus) == 0) &&
      dup2(setup.input.get(), STDIN_FILENO) >= 0 && dup2(setup.log.get(), STDOUT_FILENO) >= 0 &&
      dup2(setup.log.get(), STDERR_FILENO) >= 0 && sigprocmask(SIG_SETMASK, &setup.blocked_signals, nullptr) == 0) {
    closefrom(STDERR_FILENO + 1);
    execvp(setup.arguments[0], setup.arguments.data());
  }
  setup.error = errno;
  _exit(127);
}

// posix_spawn cannot set the parent-death signal, and fork would copy a large parent's page tables 1,000 times.
[[gnu::noinline, clang::no_sanitize("address")]] pid_t start_child(ChildSetup& setup) {
  const pid_t pid = vfork();  // NOLINT(bugprone-unsafe-functions)
  if (pid == 0) execute_child(setup);
  return pid;
}

}  // namespace

// The identity is read after the pidfd is open, so a match proves that the pidfd refers to that process.
Process::Process(pid_t pid) : pid_(pid), descriptor_(static_cast<int>(syscall(SYS_pidfd_open, pid, 0))) {
  const std::string start_time = read_stat_field(get_proc_directory(pid), kStartTimeField);
  if (!descriptor_.is_open() || start_time.empty()) return;
  identity_ = fmt::format("{} {} {}", pid, start_time,
                          config::read_file("/proc/sys/kernel/random/boot_id", kKiB).value_or("\n"));
}

Result<Process> Process::spawn(const SpawnOptions& options) {
  ChildSetup setup{
      .input = FileDescriptor(open("/dev/null", O_RDONLY | O_CLOEXEC)),
      .log = FileDescriptor(open(options.log_file.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600))};
  if (!setup.log.is_open()) return absl::ErrnoToStatus(errno, "cannot write " + options.log_file.string());
  std::vector<std::string> arguments = options.arguments;
  for (std::string& argument : arguments) setup.arguments.push_back(argument.data());
  setup.arguments.push_back(nullptr);
  if (options.die_with_parent) setup.parent_pid = getpid();
  if (!options.cpus.empty()) setup.cpus = make_cpu_set(options.cpus);
  sigemptyset(&setup.blocked_signals);
  sigaddset(&setup.blocked_signals, get_partition_signal());
  sigaddset(&setup.blocked_signals, get_clock_offset_signal());
  sigaddset(&setup.blocked_signals, get_link_fault_signal());

  const pid_t pid = start_child(setup);
  if (pid < 0) return absl::ErrnoToStatus(errno, "cannot start " + arguments[0]);
  Process process(pid);
  if (setup.error == 0 && !process.identity_.empty()) return process;
  const int error = setup.error != 0 ? setup.error : errno;
  kill(pid, SIGKILL);  // The pid of an unreaped child cannot have been reused.
  waitpid(pid, nullptr, 0);
  return absl::ErrnoToStatus(error, "cannot start " + arguments[0]);
}

std::optional<Process> Process::find_by_identity(const std::string& identity) {
  pid_t pid = 0;
  if (!absl::SimpleAtoi(identity.substr(0, identity.find(' ')), &pid)) return std::nullopt;
  Process process(pid);
  if (process.identity_ != identity || !process.is_running()) return std::nullopt;
  return process;
}

// The kernel reuses no pid while a session has it as its id. A later leader with that pid is in a session of its own.
std::optional<Process> Process::find_session_member(const std::string& identity) {
  const std::vector<std::string> fields = absl::StrSplit(identity, ' ');
  if (fields.size() != 3 || !Process(getpid()).identity_.ends_with(fields[2])) return std::nullopt;
  const std::string leader_start_time = read_stat_field("/proc/" + fields[0], kStartTimeField);
  if (!leader_start_time.empty() && leader_start_time != fields[1]) return std::nullopt;
  std::optional<Process> oldest;
  std::uint64_t oldest_start_time = 0;
  std::error_code error;
  for (const std::filesystem::path& directory : std::filesystem::directory_iterator("/proc", error)) {
    pid_t pid = 0;
    std::uint64_t start_time = 0;
    if (directory.filename() == fields[0] || !absl::SimpleAtoi(directory.filename().string(), &pid) ||
        read_stat_field(directory, kSessionField) != fields[0] ||
        !absl::SimpleAtoi(read_stat_field(directory, kStartTimeField), &start_time) ||
        (oldest && start_time >= oldest_start_time)) {
      continue;
    }
    if (Process process(pid); !process.identity_.empty() && process.is_running()) {
      oldest = std::move(process);
      oldest_start_time = start_time;
    }
  }
  return oldest;
}

void Process::send_signal(int number, std::int64_t value) const {
  siginfo_t information{};
  information.si_signo = number;
  information.si_code = SI_QUEUE;
  information.si_value = std::bit_cast<sigval>(value);
  syscall(SYS_pidfd_send_signal, descriptor_.get(), number, &information, 0);
}

bool Process::wait_for_exit(Duration timeout) {
  pollfd request{.fd = descriptor_.get(), .events = POLLIN};
  const auto milliseconds = std::chrono::ceil<std::chrono::milliseconds>(std::max(timeout, Duration::zero()));
  if (TEMP_FAILURE_RETRY(poll(&request, 1, static_cast<int>(milliseconds.count()))) <= 0) return false;
  siginfo_t information{};
  rusage usage{};
  // Only the system call has the rusage parameter.
  if (syscall(SYS_waitid, P_PIDFD, descriptor_.get(), &information, WEXITED | WNOHANG, &usage) == 0 &&
      information.si_pid != 0) {
    exit_code_ = information.si_status + (information.si_code == CLD_EXITED ? 0 : 128);
    cpu_time_ = std::max<Duration>(cpu_time_, (usage.ru_utime.tv_sec + usage.ru_stime.tv_sec) * 1s +
                                                  (usage.ru_utime.tv_usec + usage.ru_stime.tv_usec) * 1us);
  }
  return true;
}

bool Process::stop_all_threads(Duration timeout) const {
  send_signal(SIGSTOP);
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  while (!is_stopped()) {
    if (std::chrono::steady_clock::now() > deadline) return false;
    std::this_thread::sleep_for(200us);
  }
  return true;
}

bool Process::is_stopped() const {
  std::error_code error;
  for (const auto& thread : std::filesystem::directory_iterator(get_proc_directory(pid_) / "task", error)) {
    const std::string state = read_stat_field(thread, kStateField);
    if (!state.empty() && state != "T") return false;
  }
  return !error;
}

Duration Process::get_cpu_time() {
  clockid_t clock = 0;
  timespec time{};
  const bool measured = clock_getcpuclockid(pid_, &clock) == 0 && clock_gettime(clock, &time) == 0;
  if (is_running() && measured) cpu_time_ = time.tv_sec * 1s + time.tv_nsec * 1ns;
  return cpu_time_;
}

std::uint64_t Process::get_resident_bytes() const {
  std::uint64_t page_count = 0;
  const bool valid = absl::SimpleAtoi(read_stat_field(get_proc_directory(pid_), kResidentPagesField), &page_count);
  return valid ? page_count * getpagesize() : 0;
}

}  // namespace tierq
