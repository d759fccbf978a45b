#include <fmt/core.h>

#include <CLI/CLI.hpp>

#include "storage/campaign/campaign.h"

// NOLINTNEXTLINE(bugprone-exception-escape): an uncaught exception fails the run, as it should.
int main(int argc, char** argv) {
  std::uint64_t first_seed = 1;
  std::uint64_t seed_count = 1;
  CLI::App app("Runs the randomized storage fault campaign in the simulator. TIERQ_SIM_LOG=info shows the faults.");
  app.add_option("--first-seed", first_seed, "The first seed");
  app.add_option("--count", seed_count, "The number of consecutive seeds");
  CLI11_PARSE(app, argc, argv);

  bool has_failed = false;
  for (std::uint64_t seed = first_seed; seed < first_seed + seed_count; ++seed) {
    const tierq::campaign::CampaignResult result = tierq::campaign::run_campaign(seed);
    fmt::print("seed {}: {} of {} requests succeeded, trace {:016x}: {}\n", seed, result.success_count,
               result.attempt_count, result.trace_hash,
               result.status.ok() ? "passed" : "FAILED: " + tierq::get_message(result.status));
    std::ignore = std::fflush(stdout);
    has_failed = has_failed || !result.status.ok();
  }
  return has_failed ? 1 : 0;
}
