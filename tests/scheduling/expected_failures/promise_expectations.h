#pragma once

#include <string_view>
#include <vector>

#include "bench/check/verdict.h"

// GoogleTest expectations against the list of expected failures. The case name is that of the running test.
namespace tierq {

// Checks every promise on `record`, and expects exactly the listed ones to be broken. A test's second and later calls
// are the cases NAME#2, NAME#3 and so on.
std::vector<check::Verdict> expect_listed_verdicts(const history::RunRecord& record);

// Expects that `promises` were put to the test, so that a scenario cannot pass by missing its purpose.
void expect_exercised(const std::vector<check::Verdict>& verdicts, const std::vector<std::string_view>& promises);

// Expects `value` to be at most `bound`, or above it if the list has the line "NAME:target `target` MARGIN".
void expect_listed_target(std::string_view target, double value, double bound);

}  // namespace tierq
