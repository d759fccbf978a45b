#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>

#include "base/config/files.h"
#include "base/config/units.h"
#include "cli/cluster/process.h"
#include "cli/commands/admin_command.h"
#include "cli/commands/output.h"
#include "control/client/rollout.h"
#include "runtime/signal.h"
#include "server/monitoring/status_view.h"

namespace tierq::cli {
namespace {

constexpr Duration kExitPollInterval = 50ms;

struct RolloutFlags {
  std::string domain_kind = "rack";
  std::string command;
  std::optional<std::string> max_downtime;
  std::optional<std::string> wait_timeout;
  std::string directory = "tierq-rollout";
  bool resumes = false;
};

// A node without the label is a domain of its own.
std::string get_domain(const std::string& kind, const NodeStatus& node) {
  const std::string& label = kind == "zone" ? node.info.zone : node.info.rack;
  return kind == "node" || label.empty() ? fmt::format("node {}", node.id) : fmt::format("{} {:?}", kind, label);
}

// The directory of one rollout: its state, and each command's output and process.
class RolloutDirectory {
 public:
  RolloutDirectory(const std::filesystem::path& path, std::uint64_t cluster_id)
      : path_(path), state_path_(path / "state.json"), cluster_id_(fmt::format("{:016x}", cluster_id)) {}

  // Also locks the directory until this object is destroyed.
  Result<RolloutState> load_state(bool resumes, std::uint64_t new_owner_id) {
    std::error_code error;
    if (!resumes) std::filesystem::create_directories(path_, error);
    if (!error) lock_ = FileDescriptor(open(path_.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
    if (!error && !lock_.is_open()) error.assign(errno, std::generic_category());
    if (error) return make_input_error(error.message());
    if (flock(lock_.get(), LOCK_EX | LOCK_NB) != 0)
      return absl::FailedPreconditionError(fmt::format("another rollout is using {}", path_.string()));
    const Result<std::string> text = config::read_file(state_path_, 16 * kMiB);
    if (absl::IsNotFound(text.status()))
      return resumes ? Result<RolloutState>(make_input_error("it has no unfinished rollout to resume"))
                     : RolloutState{.owner_id = new_owner_id};
    if (!text.ok()) return to_input_error(text.status());
    if (!resumes) return make_input_error("it has an unfinished rollout: pass --resume, or delete state.json in it");
    try {
      const Json state = Json::parse(*text);
      if (state.at("cluster_id") != cluster_id_) return make_input_error("its rollout is of another cluster");
      return RolloutState{state.at("finished_nodes").get<std::set<NodeId>>(),
                          state.at("restarting_nodes").get<std::map<NodeId, Epoch>>(),
                          state.at("maintenance_nodes").get<std::set<NodeId>>(),
                          state.value("running_nodes", Json::array()).get<std::map<NodeId, Epoch>>(),
                          state.value("failed_nodes", std::set<NodeId>()),
                          state.value("owner_id", std::uint64_t{0})};
    } catch (const Json::exception& exception) {
      return make_input_error(fmt::format("its state.json is malformed: {}", exception.what()));
    }
  }

  [[nodiscard]] Status save_state(const RolloutState& state) const {
    const Json json = {{"cluster_id", cluster_id_},
                       {"finished_nodes", state.finished_nodes},
                       {"restarting_nodes", state.restarting_nodes},
                       {"maintenance_nodes", state.maintenance_nodes},
                       {"running_nodes", state.running_nodes},
                       {"failed_nodes", state.failed_nodes},
                       {"owner_id", state.owner_id}};
    return config::write_private_file(state_path_, json.dump() + "\n", /*sync=*/true);
  }

  [[nodiscard]] Status remove_state() const {
    std::error_code error;
    std::filesystem::remove(state_path_, error);
    return error ? absl::ErrnoToStatus(error.value(), "cannot remove " + state_path_.string()) : absl::OkStatus();
  }

  [[nodiscard]] std::filesystem::path get_node_file(NodeId node, std::string_view extension) const {
    return path_ / fmt::format("node-{}.{}", node, extension);
  }

 private:
  [[nodiscard]] Status make_input_error(std::string_view cause) const {
    return absl::InvalidArgumentError(fmt::format("--state-directory {}: {}", path_.string(), cause));
  }

  std::filesystem::path path_;
  std::filesystem::path state_path_;
  std::string cluster_id_;
  FileDescriptor lock_;
};

// The node's labels reach the shell as values of variables, so no part of them is parsed as code. An outer shell
// writes the node's `boot_epoch` and the exit code to `result_file`, because the rollout may have been interrupted.
std::vector<std::string> make_arguments(const std::string& command, const NodeStatus& node,
                                        const std::filesystem::path& result_file) {
  std::string host = node.info.address.substr(0, node.info.address.rfind(':'));
  if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);
  return {"/usr/bin/env",
          fmt::format("TIERQ_NODE_ID={}", node.id),
          "TIERQ_NODE_ADDRESS=" + node.info.address,
          "TIERQ_NODE_HOST=" + host,
          "TIERQ_NODE_RACK=" + node.info.rack,
          "TIERQ_NODE_ZONE=" + node.info.zone,
          "/bin/sh",
          "-c",
          R"(/bin/sh -c -- "$1"; echo "$2 $?" > "$3")",
          "sh",
          command,
          std::to_string(node.info.boot_epoch),
          result_file.string()};
}

// Waits for the node's last command. It has ended once its outer shell has written the result. If that shell was
// killed, any process of its session may be the command.
Task<Status> wait_for_command(Runtime& runtime, const RolloutDirectory& directory, NodeId node, Epoch boot_epoch,
                              TimePoint deadline) {
  const auto read_node_file = [&](std::string_view extension) {
    return config::read_file(directory.get_node_file(node, extension), kKiB).value_or("");
  };
  const std::string identity = read_node_file("process");
  const std::string log_file = directory.get_node_file(node, "log").string();
  for (;; co_await sleep_for(runtime, kExitPollInterval)) {
    std::optional<Process> process = Process::find_by_identity(identity);
    const bool is_late = runtime.now() >= deadline;
    if (process ? is_late : read_node_file("result").empty()) {
      if (std::optional<Process> member = Process::find_session_member(identity)) process = std::move(member);
    }
    if (!process) break;
    if (is_late) {
      co_return absl::DeadlineExceededError(fmt::format(
          "the command for node {} still runs as process {}; its output is in {}", node, process->get_pid(), log_file));
    }
  }
  const std::pair<std::string, std::string> result = absl::StrSplit(read_node_file("result"), absl::ByAnyChar(" \n"));
  const bool has_result = result.first == std::to_string(boot_epoch);
  if (has_result && result.second == "0") co_return absl::OkStatus();
  co_return absl::AbortedError(fmt::format("the command for node {} {}; its output is in {}", node,
                                           has_result ? "exited with code " + result.second : "has left no exit code",
                                           log_file));
}

// A command has its own session, so that an interrupted rollout leaves no installation half done.
Task<Status> run_command(Runtime& runtime, const RolloutDirectory& directory, std::string command, NodeStatus node,
                         TimePoint deadline) {
  // The operator may have deleted the state of the rollout that started an earlier one.
  Status status = co_await wait_for_command(runtime, directory, node.id, node.info.boot_epoch, deadline);
  if (absl::IsDeadlineExceeded(status)) co_return status;
  const std::filesystem::path result_file = directory.get_node_file(node.id, "result");
  if (status = config::write_private_file(result_file, ""); !status.ok()) co_return status;
  Result<Process> process = Process::spawn(
      {.arguments = make_arguments(command, node, result_file), .log_file = directory.get_node_file(node.id, "log")});
  if (!process.ok()) co_return process.status();
  status = config::write_private_file(directory.get_node_file(node.id, "process"), process->get_identity());
  while (process->is_running() && runtime.now() < deadline) co_await sleep_for(runtime, kExitPollInterval);
  co_return status.ok() ? co_await wait_for_command(runtime, directory, node.id, node.info.boot_epoch, deadline)
                        : status;
}

void print_progress(const RolloutProgress& progress, Duration elapsed, bool json) {
  if (json) {
    fmt::print("{}\n", monitoring::describe_rollout(progress).dump(-1, ' ', false, Json::error_handler_t::replace));
  } else {
    const auto seconds = std::chrono::floor<std::chrono::seconds>(elapsed).count();
    fmt::print("{}:{:02}:{:02}  {}\n", seconds / 3600, seconds / 60 % 60, seconds % 60,
               monitoring::format_rollout(progress));
  }
  std::ignore = std::fflush(stdout);
}

Result<Duration> parse_timeout(const std::string& text) {
  const Result<Duration> timeout = config::parse_duration(text);
  return timeout.ok() && *timeout <= 0s ? absl::InvalidArgumentError("expected more than 0s") : timeout;
}

Task<Status> run_rollout(AdminClient& admin, bool json, RolloutFlags flags) {
  Rollout::Options options{.get_domain = std::bind_front(get_domain, flags.domain_kind)};
  Status status = parse_flag("--max-downtime", flags.max_downtime, options.max_downtime, parse_timeout);
  status.Update(parse_flag("--wait-timeout", flags.wait_timeout, options.wait_timeout, parse_timeout));
  if (flags.command.empty()) status.Update(absl::InvalidArgumentError("--exec: expected a shell command"));
  if (!status.ok()) co_return status;
  const Result<ClusterStatus> cluster = co_await admin.get_status();
  if (!cluster.ok()) co_return cluster.status();
  RolloutDirectory directory(flags.directory, cluster->cluster_id);
  const Result<ClusterMap> map = co_await admin.fetch_map();
  if (!map.ok()) co_return map.status();
  const bool stores_owners = cluster->get_upgrade().knows_format6 && map->has_format4();
  const Result<RolloutState> state =
      directory.load_state(flags.resumes, stores_owners ? admin.get_runtime().get_random().draw_bits() | 1U : 0);
  if (!state.ok()) co_return state.status();
  if (status = directory.save_state(*state); !status.ok()) co_return status;

  Runtime& runtime = admin.get_runtime();
  const TimePoint start_time = runtime.now();
  options.restart_node = std::bind_front(run_command, std::ref(runtime), std::cref(directory), flags.command);
  options.wait_for_command = std::bind_front(wait_for_command, std::ref(runtime), std::cref(directory));
  options.save_state = std::bind_front(&RolloutDirectory::save_state, &directory);
  options.on_progress = [&](const RolloutProgress& progress) {
    print_progress(progress, runtime.now() - start_time, json);
  };
  Rollout rollout(admin, std::move(options), *state);
  const Result<std::vector<NodeId>> skipped_nodes = co_await rollout.restart_all_nodes();
  if (!skipped_nodes.ok()) {
    co_return absl::AbortedError(
        fmt::format("{}. To go on, repeat the command with --resume. To skip a node that stays down, drain it first",
                    get_message(skipped_nodes.status())));
  }
  if (json) {
    fmt::print("{}\n", Json{{"skipped_nodes", *skipped_nodes}}.dump());
  } else if (!skipped_nodes->empty()) {
    fmt::print("Skipped because they are down: {}.\n", fmt::join(*skipped_nodes, ", "));
  }
  co_return directory.remove_state();
}

}  // namespace

void add_rollout_command(CLI::App& program) {
  const auto flags = std::make_shared<RolloutFlags>();
  CLI::App& command = *program.add_subcommand("rollout", "Restart every node, as many at a time as is safe");
  command.add_option("--by", flags->domain_kind, "Which nodes restart together")
      ->check(CLI::IsMember({"node", "rack", "zone"}))
      ->capture_default_str();
  command
      .add_option("--exec", flags->command,
                  "A shell command that restarts one node. It gets TIERQ_NODE_ID, TIERQ_NODE_HOST, TIERQ_NODE_ADDRESS, "
                  "TIERQ_NODE_RACK and TIERQ_NODE_ZONE")
      ->type_name("COMMAND")
      ->required();
  command.add_option("--max-downtime", flags->max_downtime, "Stop if a node takes longer to restart [30m]")
      ->type_name("DURATION");
  command.add_option("--wait-timeout", flags->wait_timeout, "Stop if the next nodes stay unsafe for this long [30m]")
      ->type_name("DURATION");
  command.add_option("--state-directory", flags->directory, "Holds the progress and the commands' output")
      ->capture_default_str();
  command.add_flag("--resume", flags->resumes, "Go on with a rollout that has stopped or was interrupted");
  set_admin_action(command, [flags](AdminClient& admin, bool json) { return run_rollout(admin, json, *flags); });
}

}  // namespace tierq::cli
