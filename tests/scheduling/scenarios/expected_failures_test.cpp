#include "scheduling/expected_failures/expected_failures.h"

#include <gtest/gtest.h>

namespace tierq {
namespace {

TEST(ExpectedFailures, AcceptsASimilarOrBetterMargin) {
  EXPECT_EQ(compare_failures({{"limit", -0.43}}, {{"limit", -0.42}}), absl::OkStatus());
  EXPECT_EQ(compare_failures({{"limit", -0.01}}, {{"limit", -0.42}}), absl::OkStatus());
}

TEST(ExpectedFailures, RejectsAWorseMargin) {
  EXPECT_EQ(get_message(compare_failures({{"limit", -0.5}}, {{"limit", -0.42}})),
            "the margin of limit fell from -0.420 to -0.500");
}

TEST(ExpectedFailures, RejectsAnUnlistedFailureAndAListedPromiseThatHolds) {
  EXPECT_EQ(get_message(compare_failures({{"limit", -0.5}}, {{"weight", -0.5}})),
            "limit broke with margin -0.500, and is not listed; weight is listed, but did not break");
}

}  // namespace
}  // namespace tierq
