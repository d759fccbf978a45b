// The parsers of what operators write.
#include <filesystem>

#include "base/check.h"
#include "base/config/files.h"
#include "base/config/units.h"
#include "bench/scenario/parser.h"
#include "cli/config/policy_values.h"
#include "cli/config/tenant_file.h"
#include "control/client/tenant_change.h"
#include "fuzz/fuzz_target.h"
#include "runtime/tcp/address.h"

namespace tierq::fuzz {
namespace {

void check_round_trip(std::string_view input, auto parse, auto format) {
  const auto value = parse(input);
  check_invariant(!value.ok() || parse(format(*value)) == value, "a formatted value parses to another");
}

void check_error_names_file(const Status& status) {
  check_invariant(status.ok() || get_message(status).starts_with("input.toml:"), get_message(status));
}

}  // namespace

Target make_units_target() {
  return {{"0.5ms", "-10s", "7d", "256MiB", "1.5 kB", "200MB/s", "30%", "5e3", "200@512KiB", "[fd00::1]:7000", "a:1"},
          [](std::string_view input) {
            check_round_trip(input, config::parse_signed_duration, config::format_duration);
            check_round_trip(input, config::parse_size, config::format_size);
            check_invariant(config::parse_bandwidth(input).value_or(1) > 0, "a bandwidth is 0");
            check_invariant(config::parse_rate(input, {.capacity = 1000}).value_or(0) >= 0,
                            "a rate is negative or NaN");
            if (const Result<HostAndPort> address = parse_address(input); address.ok()) to_numeric_endpoint(*address);
          }};
}

Target make_scenario_file_target() {
  Target target{.run_input = [](std::string_view input) {
    check_error_names_file(scenario::parse_scenario(input, "input.toml").status());
  }};
  std::vector<std::filesystem::path> paths(std::filesystem::directory_iterator(SCENARIO_DIRECTORY), {});
  std::ranges::sort(paths);
  for (const auto& path : paths) target.seeds.push_back(config::read_file(path, kMiB).value_or(""));
  return target;
}

Target make_tenant_file_target() {
  return {{"[defaults]\ntier = 'gold'\nlimit = 500\n[[tenant]]\nname = 'a'\nreservation = '10%'\nweight = 2.5\n"
           "[[tenant]]\nname = 'b'\nreservation = 1\nlimit = '30@4KiB'\nburst = '5s'\n",
           R"(tenant = [{name = "a", limit = "none"}])"},
          [](std::string_view input) {
            const auto tenants = config::parse_tenant_file(input, "input.toml", {.capacity = 1000});
            check_error_names_file(tenants.status());
            for (const auto& tenant : tenants.value_or(std::vector<config::TenantDefinition>())) {
              check_invariant(validate_tenant_name(tenant.name).ok() && !find_policy_error(tenant.policy),
                              "an invalid tenant was accepted");
            }
          }};
}

}  // namespace tierq::fuzz
