#pragma once

#include <filesystem>

#include "base/result.h"
#include "bench/scenario/scenario.h"

namespace tierq::scenario {

// An error names the file, line, key and value. Percentages and defaults are resolved in the result.
Result<Scenario> read_scenario_file(const std::filesystem::path& path);
Result<Scenario> parse_scenario(std::string_view text, const std::string& file_name);

}  // namespace tierq::scenario
