#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "scheduling/registry/policies.h"

namespace tierq {
namespace {

// The floor of 15% overrides the first ceiling, and the second ceiling overrides the rate.
TEST(KnownIssuePolicy, ParametersThatCannotApplyAreRefused) {
  for (const char* name : {"tierq:repair_ceiling=0.05", "tierq:repair_ceiling=0.2,repair_rate=0.5"})
    EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(make_policy(name).ok()), "make_policy");
}

}  // namespace
}  // namespace tierq
