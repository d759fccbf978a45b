#include <fmt/core.h>

#include <CLI/CLI.hpp>

#include "bench/check/promises.h"
#include "bench/run/sim_run.h"
#include "bench/scenario/parser.h"
#include "scheduling/baseline/policies.h"
#include "scheduling/campaign/scenario_generator.h"

namespace tierq::campaign {
namespace {

// Prints each broken promise, or the promises that held. Returns whether none is broken.
bool run_seed(std::uint64_t seed, const std::string& text) {
  const Result<scenario::Scenario> scenario = scenario::parse_scenario(text, "generated.toml");
  const Result<history::RunRecord> record =
      scenario.ok() ? bench::run_in_simulator(*scenario, **make_policy("tierq")) : scenario.status();
  if (!record.ok()) {
    fmt::print("seed {}: FAILED to run: {}\n", seed, get_message(record.status()));
    return false;
  }
  std::string held;
  bool has_passed = true;
  for (const check::Verdict& verdict : check::check_promises(*record)) {
    if (verdict.status == check::PromiseStatus::kHeld) held += " " + verdict.promise;
    if (verdict.status != check::PromiseStatus::kBroken) continue;
    has_passed = false;
    fmt::print("seed {}: BROKEN {} at {:.1f} s: {}\n", seed, verdict.promise,
               to_seconds(verdict.worst_window.value_or(history::Interval{}).begin), verdict.message);
  }
  if (has_passed) fmt::print("seed {}: held{}\n", seed, held);
  return has_passed;
}

}  // namespace
}  // namespace tierq::campaign

// NOLINTNEXTLINE(bugprone-exception-escape): an uncaught exception fails the run, as it should.
int main(int argc, char** argv) {
  std::uint64_t first_seed = 1;
  std::uint64_t seed_count = 1;
  bool has_brownout = false;
  bool has_weights = false;
  bool print_only = false;
  CLI::App app("Runs random scenarios in the simulator and checks the promises.");
  app.add_option("--first-seed", first_seed, "The first seed");
  app.add_option("--count", seed_count, "The number of consecutive seeds");
  app.add_flag("--brownout", has_brownout, "Also slow all disks for a while, so that the cluster is degraded");
  app.add_flag("--weights", has_weights, "Draw saturating tenants with weights from 1 to 16")->excludes("--brownout");
  app.add_flag("--print", print_only, "Print the first seed's scenario file for `tierq bench`, and run nothing");
  CLI11_PARSE(app, argc, argv);
  const auto generate_text = [&](std::uint64_t seed) {
    return has_weights ? tierq::campaign::generate_weight_scenario(seed)
                       : tierq::campaign::generate_scenario(seed, has_brownout);
  };
  if (print_only) {
    fmt::print("{}", generate_text(first_seed));
    return 0;
  }

  bool has_failed = false;
  for (std::uint64_t seed = first_seed; seed < first_seed + seed_count; ++seed) {
    has_failed = !tierq::campaign::run_seed(seed, generate_text(seed)) || has_failed;
    std::ignore = std::fflush(stdout);
  }
  return has_failed ? 1 : 0;
}
