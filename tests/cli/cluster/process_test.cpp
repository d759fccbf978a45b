#include "cli/cluster/process.h"

#include <gmock/gmock.h>

#include <csignal>
#include <thread>

#include "base/config/files.h"
#include "support/temporary_directory.h"

namespace tierq {
namespace {

class ProcessTest : public testing::Test {
 protected:
  Result<Process> spawn_program(std::vector<std::string> arguments, std::vector<int> cpus = {}) {
    return Process::spawn({std::move(arguments), log_file, /*die_with_parent=*/true, std::move(cpus)});
  }

  TemporaryDirectory directory;
  std::filesystem::path log_file = directory.get_path() / "log";
};

TEST_F(ProcessTest, CapturesOutputAndExitCode) {
  Process process = *spawn_program({"sh", "-c", "echo out; echo error >&2; exit 3"});
  ASSERT_TRUE(process.wait_for_exit(60s));
  EXPECT_EQ(process.get_exit_code(), 3);
  EXPECT_EQ(*config::read_file(log_file, kKiB), "out\nerror\n");
  EXPECT_GT(process.get_cpu_time(), 0s);
}

TEST_F(ProcessTest, ReportsAMissingProgram) {
  EXPECT_THAT(get_message(spawn_program({"tierq-no-such-program"}).status()),
              testing::HasSubstr("cannot start tierq-no-such-program: No such file"));
}

TEST_F(ProcessTest, PinsToCpus) {
  const int cpu = sched_getcpu();
  ASSERT_TRUE(spawn_program({"grep", "Cpus_allowed_list", "/proc/self/status"}, {cpu})->wait_for_exit(60s));
  EXPECT_EQ(*config::read_file(log_file, kKiB), "Cpus_allowed_list:\t" + std::to_string(cpu) + "\n");
}

TEST_F(ProcessTest, IdentityMatchesOnlyTheSameRunningProcess) {
  Process process = *spawn_program({"sleep", "infinity"});
  EXPECT_TRUE(Process::find_by_identity(process.get_identity()));
  std::string earlier_process_with_same_pid = process.get_identity();
  earlier_process_with_same_pid.insert(earlier_process_with_same_pid.find(' ') + 1, "1");
  EXPECT_FALSE(Process::find_by_identity(earlier_process_with_same_pid));
  EXPECT_FALSE(Process::find_by_identity(""));

  EXPECT_FALSE(process.is_stopped());
  EXPECT_TRUE(process.stop_all_threads(60s));
  process.send_signal(SIGKILL);
  ASSERT_TRUE(process.wait_for_exit(60s));
  EXPECT_FALSE(Process::find_by_identity(process.get_identity()));
}

TEST_F(ProcessTest, ChildDiesWithItsParent) {
  Result<Process> process;
  std::thread([&] { process = spawn_program({"sleep", "infinity"}); }).join();
  ASSERT_TRUE(process->wait_for_exit(60s));
  EXPECT_EQ(process->get_exit_code(), 128 + SIGKILL);
}

}  // namespace
}  // namespace tierq
