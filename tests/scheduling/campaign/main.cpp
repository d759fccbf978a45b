#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <ctime>
#include <map>
#include <numeric>
#include <set>
#include <utility>

#include "base/codec.h"
#include "bench/check/promises.h"
#include "bench/run/sim_run.h"
#include "bench/scenario/parser.h"
#include "scheduling/campaign/process_pool.h"
#include "scheduling/campaign/scenario_generator.h"
#include "scheduling/campaign/timeline.h"
#include "scheduling/expected_failures/expected_failures.h"
#include "scheduling/registry/policies.h"

namespace tierq::campaign {
namespace {

struct Options {
  std::string policy = "tierq";
  std::string profile = "stress";
  std::vector<std::uint64_t> seeds;  // If empty, `seed_count` seeds from `first_seed`.
  std::uint64_t first_seed = 1;
  std::uint64_t seed_count = 1;
  std::size_t job_count = 1;
  std::string scenario_path;  // If set, this file replaces the generated scenario.
  int timeline_tick_count = 0;
  bool skips_large_seeds = false;
  bool uses_devices = false;
  bool draws_classes = false;
  bool hides_timeouts = false;
  bool adds_transfers = false;
  bool is_verbose = false;
  bool uses_expected_failures = false;
};

struct SeedResult {
  std::vector<std::string> held;
  std::vector<BrokenPromise> broken;  // Promises, or "run" for a run that did not finish.
  bool is_refused = false;            // The cluster did not accept the tenants.
  std::string description;
  double missed_request_count = 0;  // The largest miss of any promise.
  std::string missed_promise;
  double cpu_seconds = 0;
  std::string timeline;
};

// The scenario's rates may be absolute, so the devices stay near its disks' speed.
std::string generate_device_table(const std::string& scenario_text, std::uint64_t seed) {
  const scenario::Scenario scenario = scenario::parse_scenario(scenario_text, "generated.toml").value();
  const DiskProfile& profile = scenario.disk_profile;
  double reservation = 0;
  for (const scenario::TenantGroup& group : scenario.groups) reservation += group.policy.reservation;
  Random random(~seed);
  const double speed_factor = 1 + (0.25 * random.draw_fraction());
  const double io_microseconds = 1e6 * to_seconds(profile.io_time) / speed_factor;
  // Reserved syncs lower the capacity, which the checker does not know. So they must not decide whether it suffices.
  const double sync_fraction = (reservation <= 0.6 * scenario.get_capacity() ? 0.1 : 0) * random.draw_fraction();
  return fmt::format(
      "\n[device]\nio_time = \"{:.0f}us\"\nbandwidth = \"{:.0f}B/s\"\nsync_time = \"{:.0f}us\"\njitter = {:.2f}\n",
      io_microseconds, speed_factor * static_cast<double>(profile.bytes_per_second), io_microseconds * sync_fraction,
      0.9 * random.draw_fraction());
}

std::string generate_scenario(const Options& options, std::uint64_t seed) {
  std::string text = options.profile == "stress" ? generate_stress_scenario(seed) : generate_realistic_scenario(seed);
  if (options.hides_timeouts) text = hide_client_timeouts(std::move(text));
  if (options.adds_transfers) text = add_transfer_tenant(std::move(text), seed);
  return (options.draws_classes ? add_random_classes(text, seed) : text) +
         (options.uses_devices ? generate_device_table(text, seed) : "");
}

std::vector<std::uint64_t> list_seeds(const Options& options) {
  std::vector<std::uint64_t> seeds = options.seeds;
  if (seeds.empty()) {
    seeds.resize(options.seed_count);
    std::iota(seeds.begin(), seeds.end(), options.first_seed);
  }
  if (options.skips_large_seeds) std::erase_if(seeds, is_large_seed);
  return seeds;
}

// The reservation of the tenant with transfers, without the stripes of its failed attempts, which its client cannot
// use.
check::Verdict check_whole_transfers(history::RunRecord record) {
  const auto tenant = static_cast<std::uint32_t>(
      std::ranges::find_if(record.tenants,
                           [](const auto& item) { return item.name.starts_with(kTransferTenantName); }) -
      record.tenants.begin());
  std::erase_if(record.clients.attempts, [&](const history::Attempt& attempt) { return attempt.tenant != tenant; });
  for (std::uint32_t index = 0; index < record.tenants.size(); ++index) {
    if (index != tenant) record.tenants[index].saturated.clear();
  }
  std::set<std::uint32_t> failed_requests;
  for (const history::Attempt& attempt : record.clients.attempts) {
    if (!attempt.is_success() && attempt.outcome != history::Outcome::kCancelled)
      failed_requests.insert(attempt.request);
  }
  std::erase_if(record.clients.stripes, [&](const history::StripeCompletion& stripe) {
    return stripe.tenant != tenant || failed_requests.contains(stripe.request);
  });
  check::Verdict verdict = check::check_reservation(check::RunView(record));
  verdict.promise = "transfers";
  return verdict;
}

SeedResult run_seed(const Options& options, std::uint64_t seed, const Policy& policy) {
  const Result<scenario::Scenario> scenario =
      options.scenario_path.empty() ? scenario::parse_scenario(generate_scenario(options, seed), "generated.toml")
                                    : scenario::read_scenario_file(options.scenario_path);
  const Result<history::RunRecord> record =
      scenario.ok() ? bench::run_in_simulator(*scenario, policy) : scenario.status();
  if (!record.ok()) {
    const std::string message = get_message(record.status());
    if (absl::IsFailedPrecondition(record.status()) && message.starts_with("the cluster refused")) {
      return {.is_refused = true, .description = " REFUSED: " + message};
    }
    return {.broken = {{.promise = "run"}}, .description = " FAILED to run: " + message};
  }
  SeedResult result;
  if (options.timeline_tick_count > 0)
    result.timeline = format_timeline(*record, options.timeline_tick_count * check::kTick);
  std::vector<check::Verdict> verdicts = check::check_promises(*record);
  if (options.adds_transfers) verdicts.push_back(check_whole_transfers(*record));
  for (const check::Verdict& verdict : verdicts) {
    if (verdict.status == check::PromiseStatus::kHeld) result.held.push_back(verdict.promise);
    if (verdict.status != check::PromiseStatus::kBroken) continue;
    result.broken.push_back({verdict.promise, verdict.margin.value_or(-1)});
    result.description +=
        fmt::format(" BROKEN {} margin {:.3f} at {:.1f} s: {};", verdict.promise, verdict.margin.value_or(-1),
                    to_seconds(verdict.worst_window.value_or(history::Interval{}).begin), verdict.message);
    const check::Miss& miss = verdict.largest_miss;
    if (miss.request_count <= 0) continue;
    result.description += fmt::format(" largest miss {:.1f} requests ({} at {:.1f} s);", miss.request_count,
                                      miss.subject, to_seconds(miss.window.begin));
    if (miss.request_count <= result.missed_request_count) continue;
    result.missed_request_count = miss.request_count;
    result.missed_promise = verdict.promise;
  }
  return result;
}

// Returns whether every seed had the expected result.
bool run_campaign(const Options& options, const Policy& policy) {
  struct PromiseCounts {
    int exercised = 0;
    int broken = 0;
  };
  std::map<std::string, PromiseCounts> counts;
  int broken_seed_count = 0;
  int refused_seed_count = 0;
  bool has_passed = true;
  double cpu_seconds = 0;
  std::multimap<double, std::string, std::greater<>> ranking;
  const std::vector<std::uint64_t> seeds = list_seeds(options);
  const std::string_view case_prefix = options.profile == "stress" ? "seed" : "realistic-seed";
  const auto run_job = [&](std::uint64_t index) {
    SeedResult result = run_seed(options, seeds[index], policy);
    result.cpu_seconds = static_cast<double>(std::clock()) / CLOCKS_PER_SEC;
    return wire::encode(result);
  };
  const auto report_job = [&](std::uint64_t index, const std::optional<std::string>& output) {
    const std::uint64_t seed = seeds[index];
    const SeedResult result = output ? wire::decode<SeedResult>(*output).value()
                                     : SeedResult{.broken = {{.promise = "run"}}, .description = " CRASHED"};
    for (const std::string& promise : result.held) ++counts[promise].exercised;
    for (const auto& [promise, margin] : result.broken) {
      ++counts[promise].exercised;
      ++counts[promise].broken;
    }
    broken_seed_count += result.broken.empty() ? 0 : 1;
    refused_seed_count += result.is_refused ? 1 : 0;
    fmt::print("{}", result.timeline);
    cpu_seconds += result.cpu_seconds;
    if (result.missed_request_count > 0)
      ranking.emplace(result.missed_request_count, fmt::format("seed {} ({})", seed, result.missed_promise));
    if (options.is_verbose || !result.description.empty()) {
      fmt::print("seed {}:{} held: {}; {:.0f} s of CPU time\n", seed, result.description, fmt::join(result.held, " "),
                 result.cpu_seconds);
    }
    if (!options.uses_expected_failures) {
      has_passed = has_passed && result.broken.empty();
    } else if (const Status status =
                   compare_with_expected_failures(fmt::format("{}-{}", case_prefix, seed), result.broken);
               !status.ok()) {
      fmt::print("{}\n", get_message(status));
      has_passed = false;
    }
    std::ignore = std::fflush(stdout);
  };
  run_in_processes(seeds.size(), options.job_count, run_job, report_job);
  for (const auto& [request_count, name] : ranking) fmt::print("{:>9.1f} requests missed in {}\n", request_count, name);
  for (const auto& [promise, count] : counts) {
    fmt::print("{:<13} broken in {} of {} seeds that exercised it\n", promise, count.broken, count.exercised);
  }
  fmt::print("{}: {} of {} seeds broke a promise, {} refused; {:.0f} s of CPU time\n", options.policy,
             broken_seed_count, seeds.size(), refused_seed_count, cpu_seconds);
  return has_passed;
}

}  // namespace
}  // namespace tierq::campaign

// NOLINTNEXTLINE(bugprone-exception-escape): an uncaught exception fails the run, as it should.
int main(int argc, char** argv) {
  tierq::campaign::Options options;
  bool print_only = false;
  CLI::App app(
      "Runs random scenarios in the simulator, prints each seed that breaks a promise, and ranks them by their largest "
      "miss.");
  app.add_option("--policy", options.policy, "The scheduling policy, as for `tierq bench`");
  app.add_option("--profile", options.profile, "The distribution of the scenarios")
      ->check(CLI::IsMember({"realistic", "stress"}))
      ->capture_default_str();
  app.add_option("--first-seed", options.first_seed, "The first seed");
  app.add_option("--count", options.seed_count, "The number of consecutive seeds");
  app.add_option("--seeds", options.seeds, "Seeds separated by commas")
      ->delimiter(',')
      ->excludes("--first-seed", "--count");
  app.add_flag("--skip-large", options.skips_large_seeds,
               "Skip the multiples of 10, whose realistic scenarios have 200-500 disks");
  app.add_flag("--devices", options.uses_devices,
               "Replace the modeled disks by devices with a random jitter and sync time");
  app.add_flag("--classes", options.draws_classes,
               "Divide the load of some tenant groups among random traffic classes");
  app.add_flag("--unannounced-timeouts", options.hides_timeouts,
               "Use S3 clients that close their connections at timeouts that they do not announce");
  app.add_flag("--transfers", options.adds_transfers,
               "Add a throttled tenant with requests of several stripes, and check its reservation in whole requests");
  app.add_option("--scenario", options.scenario_path, "Run this scenario file instead of a seed")
      ->excludes("--devices", "--classes", "--unannounced-timeouts", "--transfers", "--profile", "--first-seed",
                 "--count", "--seeds");
  app.add_option("--timeline", options.timeline_tick_count,
                 "Print each run's service by tenant group, in steps of this many times 100 ms")
      ->check(CLI::PositiveNumber);
  app.add_option("--jobs", options.job_count, "The number of seeds that run at once")->check(CLI::PositiveNumber);
  app.add_flag("--verbose", options.is_verbose, "Also print the seeds that break no promise");
  app.add_flag("--expected-failures", options.uses_expected_failures,
               "Pass only if the broken promises and margins match tests/scheduling/expected_failures/list.txt")
      ->excludes("--devices", "--classes", "--unannounced-timeouts", "--transfers");
  app.add_flag("--print", print_only, "Print the first seed's scenario file for `tierq bench`, and run nothing");
  CLI11_PARSE(app, argc, argv);
  if (print_only) {
    fmt::print("{}", tierq::campaign::generate_scenario(options,
                                                        options.seeds.empty() ? options.first_seed : options.seeds[0]));
    return 0;
  }
  const auto policy = tierq::make_policy(options.policy);
  if (!policy.ok()) {
    fmt::print(stderr, "{}\n", tierq::get_message(policy.status()));
    return 2;
  }
  return tierq::campaign::run_campaign(options, **policy) ? 0 : 1;
}
