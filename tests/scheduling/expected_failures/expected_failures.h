#pragma once

#include <string>
#include <vector>

#include "base/result.h"

namespace tierq {

struct BrokenPromise {
  std::string promise;
  double margin = -1;  // As `check::Verdict::margin`.
};

// Succeeds if `actual` and `expected` name the same promises, and no actual margin is below the expected one by more
// than a tenth of it plus 0.005. A promise that holds unexpectedly is an error too, so that the list shrinks with every
// fix.
Status compare_failures(const std::vector<BrokenPromise>& actual, const std::vector<BrokenPromise>& expected);

// Compares `actual` with the lines that list.txt, beside this file, has for `case_name`. A line is a case name, a
// promise and a margin, separated by spaces.
//
// If the environment variable TIERQ_FAILURE_LOG names a file, appends such lines to it instead, and succeeds.
// scripts/update-expected-failures.sh rewrites the list in this way.
Status compare_with_expected_failures(const std::string& case_name, const std::vector<BrokenPromise>& actual);

}  // namespace tierq
