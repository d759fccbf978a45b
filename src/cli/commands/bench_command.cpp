#include "cli/commands/bench_command.h"

#include <fmt/format.h>

#include "base/config/files.h"
#include "base/config/units.h"
#include "bench/load/load_generator.h"
#include "bench/run/demo_scenario.h"
#include "bench/scenario/parser.h"
#include "bench/scenario/workload.h"
#include "bench/stream/encrypted_stream.h"
#include "bench/stream/tcp_stream.h"
#include "cli/commands/bench_session.h"
#include "cli/config/role_config.h"
#include "cli/testbed/cpu_probe.h"
#include "cli/testbed/device_server.h"
#include "cli/testbed/host.h"
#include "cli/testbed/remote_run.h"
#include "runtime/real/real_runtime.h"

namespace tierq::cli {
namespace {

constexpr const char* kExitCodeHelp =
    "Exit codes: 0 if no promise is broken, 1 if one is, 2 if the run could not be made.";
constexpr int kMaxSimThreadCount = 256;
constexpr Duration kDemoSettleTimeout = 30s;

// `action` returns whether a promise is broken. Every failure to run gets the exit code of invalid input.
void set_checked_action(CLI::App& command, std::function<Result<bool>()> action) {
  set_action(command, [action = std::move(action)] {
    const Result<bool> broken = action();
    if (!broken.ok()) return to_input_error(broken.status());
    if (*broken) throw CLI::RuntimeError(kExitFailure);
    return absl::OkStatus();
  });
}

void add_report_options(CLI::App& command, BenchSettings& settings) {
  command.add_option("--out", settings.output_directory, "Directory for report.html and report.json")
      ->type_name("DIR")
      ->required();
  command.add_flag("--history", settings.write_history, "Also write history.csv and tenants.csv");
  const auto set_settle_timeout = [&settings](const std::string& text) {
    const Result<Duration> timeout = config::parse_duration(text);
    if (!timeout.ok()) throw CLI::ValidationError("--settle-timeout " + text, get_message(timeout.status()));
    settings.options.run.settle_timeout = *timeout;
  };
  command
      .add_option_function<std::string>("--settle-timeout", set_settle_timeout,
                                        "Longest wait for repair after the measured time")
      ->type_name("DURATION")
      ->default_str(config::format_duration(settings.options.run.settle_timeout));
  command.footer(kExitCodeHelp);
}

void add_bench_command(CLI::App& program) {
  struct Arguments {
    std::filesystem::path scenario_file;
    std::string runtime = "real";
    std::optional<std::int64_t> seed;
    bool uses_devices = false;
    BenchSettings settings;
  };
  const auto arguments = std::make_shared<Arguments>();
  BenchSettings& settings = arguments->settings;
  CLI::App& command = *program.add_subcommand("bench", "Run a scenario, check the promises and write a report");
  command.add_option("scenario", arguments->scenario_file, "Scenario file")->type_name("FILE")->required();
  add_report_options(command, settings);
  command
      .add_option("--policy", settings.policies,
                  "tierq, dmclock-select, dmclock, fifo or throttle, with optional parameters; repeat it to compare")
      ->type_name("NAME")
      ->allow_extra_args(false)
      ->default_str("tierq");
  command.add_option("--runtime", arguments->runtime, "Real processes or the simulator")
      ->check(CLI::IsMember({"real", "sim"}))
      ->capture_default_str();
  command
      .add_option("--threads", settings.sim_thread_count, "Threads of the simulator; default by the scenario's load")
      ->check(CLI::Range(1, kMaxSimThreadCount));
  command.add_option("--seed", arguments->seed, "Replaces the scenario's seed")
      ->check(CLI::Range(std::int64_t{0}, INT64_MAX).description(""));
  command
      .add_option("--data-directory", settings.options.data_directory,
                  "Where real processes keep data; default /dev/shm")
      ->type_name("DIR");
  command.add_flag("--devices", arguments->uses_devices,
                   "Use devices instead of modeled disks, as with a [device] table");
  command.add_flag_callback(
      "--no-pin-cpus", [&settings] { settings.options.pin_cpus = false; },
      "Give gateways and clients no CPUs of their own");
  set_checked_action(command, [arguments]() -> Result<bool> {
    Result<scenario::Scenario> scenario = scenario::read_scenario_file(arguments->scenario_file);
    if (!scenario.ok()) return scenario.status();
    scenario->seed = arguments->seed.value_or(scenario->seed);
    if (arguments->uses_devices && !scenario->device) scenario->device = {.speed = scenario->disk_profile};
    arguments->settings.simulate = arguments->runtime == "sim";
    const auto reports = run_policies(*scenario, arguments->settings);
    if (!reports.ok()) return reports.status();
    return std::ranges::any_of(*reports, &report::RunReport::has_broken_promise);
  });
}

// All policies run the same scenario, so it is sized only once.
Result<bool> run_demo(const BenchSettings& settings) {
  const bench::CpuAvailability cpus = bench::measure_cpu_availability();
  const std::string text = bench::make_demo_scenario(cpus.get_available_core_count());
  const std::filesystem::path path = settings.output_directory / "demo.toml";
  std::error_code error;
  std::filesystem::create_directories(settings.output_directory, error);
  if (Status status = config::write_private_file(path, text); !status.ok()) return status;
  const Result<scenario::Scenario> scenario = scenario::parse_scenario(text, path.string());
  if (!scenario.ok()) return scenario.status();
  fmt::print(stderr,
             "One of {} nodes is lost under load, on real processes, once for each of: {}.\n"
             "{:.1f} of {:g} cores are available, so {} has {:.0f} requests/s, on disks with {} per I/O.\n"
             "The tenant `capped` sends the large reads at twice its limit, so they wait for seconds.\n\n",
             scenario->node_count, fmt::join(settings.policies, ", "), cpus.get_available_core_count(),
             cpus.usable_core_count, path.string(), estimate_stripe_rate(*scenario),
             config::format_duration(scenario->disk_profile.io_time));
  const auto reports = run_policies(*scenario, settings);
  if (!reports.ok()) return reports.status();
  if (!reports->front().has_broken_promise()) return false;
  fmt::print(
      stderr,
      "tierq broke a promise. That can happen if less than one core is available, or if other programs take more CPU "
      "time during the run. {:.1f} cores were available at the start, and {:.1f} are now.\n",
      cpus.get_available_core_count(), bench::measure_cpu_availability().get_available_core_count());
  return true;
}

void add_demo_command(CLI::App& program) {
  // A pinned process could not leave a CPU that another program keeps busy.
  const auto settings = std::make_shared<BenchSettings>(
      BenchSettings{.output_directory = "demo-report",
                    .policies = {"tierq", "dmclock", "fifo", "throttle"},
                    .options = {.run = {.settle_timeout = kDemoSettleTimeout}, .pin_cpus = false}});
  CLI::App& command = *program.add_subcommand("demo", "Lose a node under load, with tierq and with each baseline");
  command.add_option("--out", settings->output_directory, "Directory for the reports")
      ->type_name("DIR")
      ->capture_default_str();
  command.footer("Exit codes: 0 if tierq breaks no promise, 1 if it does, 2 if a run could not be made.");
  set_checked_action(command, [settings] { return run_demo(*settings); });
}

void add_load_command(CLI::App& program) {
  struct Arguments {
    std::filesystem::path config_file;
    BenchSettings settings;
  };
  const auto arguments = std::make_shared<Arguments>();
  CLI::App& command =
      *program.add_subcommand("load", "Run a scenario's load against a running cluster and write a report");
  command.add_option("--config", arguments->config_file, "Names the scenario and the cluster")
      ->type_name("FILE")
      ->required();
  add_report_options(command, arguments->settings);
  set_checked_action(command, [arguments]() -> Result<bool> {
    const Result<bench::RemoteRun> remote = bench::read_remote_run_file(arguments->config_file);
    if (!remote.ok()) return remote.status();
    const auto run = [&](const bench::RunOptions& options) { return run_on_remote_cluster(*remote, options); };
    const auto report = run_and_report(run, "remote", arguments->settings.output_directory, arguments->settings);
    if (!report.ok()) return report.status();
    return report->has_broken_promise();
  });
}

void add_load_generator_command(CLI::App& program) {
  struct Arguments {
    std::string listen_address;
    std::filesystem::path secret_file;
    std::string s3_ca_file;
    bool busy_poll = false;
  };
  const auto arguments = std::make_shared<Arguments>();
  CLI::App& command = *program.add_subcommand("load-generator", "Generate a part of the load of `tierq load`");
  command.add_option("--listen", arguments->listen_address, "Address for the runner's connection")->required();
  command.add_option("--secret-file", arguments->secret_file, "The cluster secret")->required();
  command.add_option("--s3-ca-file", arguments->s3_ca_file, "Use HTTPS, and trust the authorities in this PEM file");
  command.add_flag("--busy-poll", arguments->busy_poll, "Never sleep; for a process with a CPU to itself");
  set_action(command, [arguments] {
    const Result<std::string> secret = config::load_secret_file(arguments->secret_file);
    if (!secret.ok()) return to_input_error(secret.status());
    RealRuntime runtime("client");
    runtime.catch_test_signals();
    runtime.get_event_loop().set_busy_polling(arguments->busy_poll);
    Result<stream::Connector> connector = stream::make_tcp_connector(runtime);
    if (!arguments->s3_ca_file.empty()) connector = stream::make_tls_connector(*connector, arguments->s3_ca_file);
    if (!connector.ok()) return to_input_error(connector.status());
    const auto generator = load::LoadGenerator::start(runtime, arguments->listen_address, *secret, *connector);
    if (generator.ok()) runtime.run();
    return generator.status();
  });
}

void add_device_server_command(CLI::App& program) {
  const auto directory = std::make_shared<std::filesystem::path>();
  CLI::App& command = *program.add_subcommand("device-server", "Serve the block devices of `tierq bench`")->group("");
  command.add_option("directory", *directory, "Holds the devices' settings")->required();
  set_action(command, [directory] { return bench::serve_device_images(*directory); });
}

}  // namespace

void add_bench_commands(CLI::App& program) {
  add_device_server_command(program);
  add_bench_command(program);
  add_demo_command(program);
  add_load_command(program);
  add_load_generator_command(program);
}

}  // namespace tierq::cli
