#include <fmt/core.h>

#include <CLI/CLI.hpp>

#include "storage/campaign/configuration_campaign.h"
#include "storage/campaign/congestion_campaign.h"
#include "storage/campaign/key_campaign.h"
#include "storage/campaign/protection_campaign.h"
#include "storage/campaign/quota_campaign.h"
#include "storage/campaign/rack_campaign.h"
#include "storage/campaign/volume_campaign.h"

namespace {

// Returns whether the run has passed.
bool print_result(std::uint64_t seed, std::string_view part, const tierq::campaign::CampaignResult& result) {
  fmt::print(
      "seed {} {}: {} of {} requests succeeded, {} acknowledgements and {} healthy states checked, trace {:016x}: {}\n",
      seed, part, result.success_count, result.attempt_count, result.write_check_count, result.health_check_count,
      result.trace_hash, result.status.ok() ? "passed" : "FAILED: " + tierq::get_message(result.status));
  std::ignore = std::fflush(stdout);
  return result.status.ok();
}

}  // namespace

// NOLINTNEXTLINE(bugprone-exception-escape): an uncaught exception fails the run, as it should.
int main(int argc, char** argv) {
  std::uint64_t first_seed = 1;
  std::uint64_t seed_count = 1;
  std::string part = "all";
  CLI::App app("Runs the randomized storage fault campaign in the simulator. TIERQ_SIM_LOG=info shows the faults.");
  app.add_option("--first-seed", first_seed, "The first seed");
  app.add_option("--count", seed_count, "The number of consecutive seeds");
  app.add_option("--part", part, "The simulation to run for each seed")
      ->check(CLI::IsMember({"all",          "faults",     "devices",        "logs",    "splits",      "outages",
                             "racks",        "zones",      "protection",     "reboots", "races",       "interruptions",
                             "availability", "partitions", "forks",          "quotas",  "quota-races", "parts",
                             "garbage",      "volumes",    "configurations", "keys",    "congestion"}));
  CLI11_PARSE(app, argc, argv);

  bool has_failed = false;
  for (std::uint64_t seed = first_seed; seed < first_seed + seed_count; ++seed) {
    const auto run_part = [&](std::string_view name, auto run_simulation) {
      if (part == "all" || part == name) has_failed |= !print_result(seed, name, run_simulation(seed));
    };
    run_part("faults", tierq::campaign::run_campaign);
    run_part("devices", tierq::campaign::run_device_campaign);
    run_part("logs", tierq::campaign::run_log_campaign);
    run_part("splits", tierq::campaign::run_split_campaign);
    run_part("outages", tierq::campaign::run_outage_campaign);
    run_part("racks", tierq::campaign::run_rack_campaign);
    run_part("zones", tierq::campaign::run_zone_campaign);
    run_part("protection", tierq::campaign::run_protection_campaign);
    run_part("reboots", tierq::campaign::run_reboot_campaign);
    run_part("races", tierq::campaign::run_race_campaign);
    run_part("interruptions", tierq::campaign::run_interruption_campaign);
    run_part("availability", tierq::campaign::run_availability_campaign);
    run_part("congestion", tierq::campaign::run_congestion_campaign);
    run_part("partitions", tierq::campaign::run_partition_campaign);
    run_part("quotas", tierq::campaign::run_quota_campaign);
    run_part("quota-races", tierq::campaign::run_quota_race_campaign);
    run_part("parts", tierq::campaign::run_part_campaign);
    run_part("configurations", tierq::campaign::run_configuration_campaign);
    run_part("keys", tierq::campaign::run_key_campaign);
    run_part("garbage", tierq::campaign::run_garbage_campaign);
    run_part("forks", tierq::campaign::run_fork_campaign);
    run_part("volumes", tierq::campaign::run_volume_campaign);
  }
  return has_failed ? 1 : 0;
}
