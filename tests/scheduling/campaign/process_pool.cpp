#include "scheduling/campaign/process_pool.h"

#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cstdio>
#include <map>

#include "base/check.h"

namespace tierq::campaign {
namespace {

struct Child {
  std::uint64_t job_index = 0;
  int result_descriptor = -1;  // A file in memory, which unlike a pipe never blocks its writer.
};

std::string read_result(int descriptor) {
  std::string result(lseek(descriptor, 0, SEEK_END), '\0');
  check_invariant(pread(descriptor, result.data(), result.size(), 0) == std::ssize(result), "pread failed");
  return result;
}

}  // namespace

void run_in_processes(std::uint64_t job_count, std::size_t process_count,
                      absl::FunctionRef<std::string(std::uint64_t)> run_job,
                      absl::FunctionRef<void(std::uint64_t, const std::optional<std::string>&)> on_finished) {
  std::map<pid_t, Child> children;
  for (std::uint64_t next_index = 0; next_index < job_count || !children.empty();) {
    if (next_index < job_count && children.size() < process_count) {
      std::ignore = std::fflush(nullptr);
      const Child child{.job_index = next_index++, .result_descriptor = memfd_create("result", 0)};
      const pid_t pid = fork();
      check_invariant(child.result_descriptor >= 0 && pid >= 0, "memfd_create or fork failed");
      if (pid == 0) {
        const std::string result = run_job(child.job_index);
        _exit(write(child.result_descriptor, result.data(), result.size()) == std::ssize(result) ? 0 : 1);
      }
      children[pid] = child;
      continue;
    }
    int wait_status = 0;
    const auto entry = children.extract(wait(&wait_status));
    check_invariant(!entry.empty(), "wait returned no child of the pool");
    const Child& child = entry.mapped();
    on_finished(child.job_index, wait_status == 0 ? std::optional(read_result(child.result_descriptor)) : std::nullopt);
    close(child.result_descriptor);
  }
}

}  // namespace tierq::campaign
