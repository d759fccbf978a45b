#include "scheduling/expected_failures/expected_failures.h"

#include <fmt/format.h>

#include <cstdlib>
#include <fstream>
#include <set>

namespace tierq {

Status compare_with_expected_failures(const std::string& case_name, const std::vector<std::string>& broken_promises) {
  // NOLINTNEXTLINE(concurrency-mt-unsafe): nothing changes the environment.
  if (const char* log_path = std::getenv("TIERQ_FAILURE_LOG")) {
    std::ofstream log(log_path, std::ios::app);
    for (const std::string& promise : broken_promises) log << case_name << ' ' << promise << '\n';
    return log.flush() ? absl::OkStatus() : absl::UnavailableError(fmt::format("cannot append to {}", log_path));
  }
  std::ifstream list(LIST_PATH);
  if (!list) return absl::NotFoundError("cannot read " LIST_PATH);
  std::set<std::string> expected;
  for (std::string name, promise; list >> name >> promise;) {
    if (name == case_name) expected.insert(promise);
  }
  const std::set<std::string> actual(broken_promises.begin(), broken_promises.end());
  if (actual == expected) return absl::OkStatus();
  return absl::FailedPreconditionError(fmt::format("{} broke [{}], but {} expects [{}]", case_name,
                                                   fmt::join(actual, ", "), LIST_PATH, fmt::join(expected, ", ")));
}

}  // namespace tierq
