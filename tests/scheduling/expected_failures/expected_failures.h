#pragma once

#include <string>
#include <vector>

#include "base/result.h"

namespace tierq {

// Succeeds if `broken_promises` are exactly those that list.txt, beside this file, has for `case_name`. A promise that
// holds unexpectedly is an error too, so that the list shrinks with every fix. A line of the list is a case name, a
// space and a promise.
//
// If the environment variable TIERQ_FAILURE_LOG names a file, appends such lines to it instead, and succeeds.
// scripts/update-expected-failures.sh rewrites the list in this way.
Status compare_with_expected_failures(const std::string& case_name, const std::vector<std::string>& broken_promises);

}  // namespace tierq
