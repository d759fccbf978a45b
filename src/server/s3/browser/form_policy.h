#pragma once

#include <map>
#include <string>

#include "base/result.h"

namespace tierq::s3 {

// The fields before a form's file, by their names in lower case.
using FormFields = std::map<std::string, std::string>;

// Empty if the form lacks the field.
std::string_view get_form_field(const FormFields& fields, const std::string& name);

struct SizeRange {
  std::uint64_t min = 0;
  std::uint64_t max = UINT64_MAX;
};

// Checks that the field "policy" has not expired, that its conditions hold, and that it has one for every field that
// has an effect, except checksums. Returns the sizes that it allows for the file.
Result<SizeRange> check_form_policy(const FormFields& fields, WallTime now);

}  // namespace tierq::s3
