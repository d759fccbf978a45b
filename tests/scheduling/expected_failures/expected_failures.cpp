#include "scheduling/expected_failures/expected_failures.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstdlib>
#include <fstream>
#include <sstream>

namespace tierq {
namespace {

constexpr double kRelativeTolerance = 0.1;
constexpr double kAbsoluteTolerance = 0.005;

}  // namespace

Status compare_failures(const std::vector<BrokenPromise>& actual, const std::vector<BrokenPromise>& expected) {
  std::vector<std::string> errors;
  for (const auto& [promise, margin] : actual) {
    const auto listed = std::ranges::find(expected, promise, &BrokenPromise::promise);
    if (listed == expected.end()) {
      errors.push_back(fmt::format("{} broke with margin {:.3f}, and is not listed", promise, margin));
    } else if (margin < (listed->margin * (1 + kRelativeTolerance)) - kAbsoluteTolerance) {
      errors.push_back(fmt::format("the margin of {} fell from {:.3f} to {:.3f}", promise, listed->margin, margin));
    }
  }
  for (const BrokenPromise& listed : expected) {
    if (std::ranges::count(actual, listed.promise, &BrokenPromise::promise) == 0)
      errors.push_back(fmt::format("{} is listed, but did not break", listed.promise));
  }
  return errors.empty() ? absl::OkStatus() : absl::FailedPreconditionError(fmt::format("{}", fmt::join(errors, "; ")));
}

Status compare_with_expected_failures(const std::string& case_name, const std::vector<BrokenPromise>& actual) {
  // NOLINTNEXTLINE(concurrency-mt-unsafe): nothing changes the environment.
  if (const char* log_path = std::getenv("TIERQ_FAILURE_LOG")) {
    std::ofstream log(log_path, std::ios::app);
    for (const auto& [promise, margin] : actual) log << fmt::format("{} {} {:.3f}\n", case_name, promise, margin);
    return log.flush() ? absl::OkStatus() : absl::UnavailableError(fmt::format("cannot append to {}", log_path));
  }
  std::ifstream list(LIST_PATH);
  if (!list) return absl::NotFoundError("cannot read " LIST_PATH);
  std::vector<BrokenPromise> expected;
  for (std::string line; std::getline(list, line);) {
    std::string name;
    BrokenPromise listed;
    if (!(std::istringstream(line) >> name >> listed.promise >> listed.margin))
      return absl::InvalidArgumentError(fmt::format("{}: \"{}\" is not CASE PROMISE MARGIN", LIST_PATH, line));
    if (name == case_name) expected.push_back(listed);
  }
  const Status status = compare_failures(actual, expected);
  if (status.ok()) return absl::OkStatus();
  return absl::FailedPreconditionError(
      fmt::format("{} differs from {}: {}", case_name, LIST_PATH, get_message(status)));
}

}  // namespace tierq
