#include "scheduling/expected_failures/promise_expectations.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "bench/check/promises.h"
#include "scheduling/expected_failures/expected_failures.h"

namespace tierq {
namespace {

const testing::TestInfo& get_test_info() { return *testing::UnitTest::GetInstance()->current_test_info(); }

std::string get_test_name() { return fmt::format("{}.{}", get_test_info().test_suite_name(), get_test_info().name()); }

}  // namespace

std::vector<check::Verdict> expect_listed_verdicts(const history::RunRecord& record) {
  // Each run adds one property to the test's result, so their count numbers the runs.
  const int run_number = get_test_info().result()->test_property_count() + 1;
  const std::string case_name = get_test_name() + (run_number > 1 ? fmt::format("#{}", run_number) : "");
  std::vector<check::Verdict> verdicts = check::check_promises(record);
  std::vector<BrokenPromise> broken;
  std::string details;
  for (const check::Verdict& verdict : verdicts) {
    if (verdict.status != check::PromiseStatus::kBroken) continue;
    broken.push_back({verdict.promise, verdict.margin.value_or(-1)});
    details += fmt::format("{} at {:.1f} s: {}\n", verdict.promise,
                           to_seconds(verdict.worst_window.value_or(history::Interval{}).begin), verdict.message);
  }
  testing::Test::RecordProperty(fmt::format("broken_in_run_{}", run_number), details);
  EXPECT_EQ(compare_with_expected_failures(case_name, broken), absl::OkStatus()) << details;
  return verdicts;
}

void expect_exercised(const std::vector<check::Verdict>& verdicts, const std::vector<std::string_view>& promises) {
  for (const std::string_view promise : promises) {
    const auto verdict = std::ranges::find(verdicts, promise, &check::Verdict::promise);
    ASSERT_NE(verdict, verdicts.end()) << promise;
    EXPECT_NE(verdict->status, check::PromiseStatus::kNotExercised) << promise << ": " << verdict->message;
  }
}

void expect_listed_target(std::string_view target, double value, double bound) {
  const std::vector<BrokenPromise> missed(value <= bound ? 0 : 1, {std::string(target), 1 - (value / bound)});
  EXPECT_EQ(compare_with_expected_failures(get_test_name() + ":target", missed), absl::OkStatus())
      << target << " is " << value << ", and its bound is " << bound;
}

}  // namespace tierq
