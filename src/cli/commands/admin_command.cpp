#include "cli/commands/admin_command.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include "base/config/units.h"
#include "cli/cluster/cluster_layout.h"
#include "cli/cluster/pid_file.h"
#include "runtime/real/real_runtime.h"
#include "runtime/tcp/address.h"

namespace tierq::cli {
namespace {

struct AdminOptions {
  std::string directory;
  std::vector<std::string> controller_addresses;
  std::string token_file;
  TlsFiles tls;
  std::string timeout = "10s";
  bool json = false;
};

// Also sets `options.tls` for a local cluster.
Result<ClusterAccess> find_access(AdminOptions& options) {
  if (!options.directory.empty()) {
    const Result<ClusterLayout> layout = ClusterLayout::load(options.directory);
    if (!layout.ok()) return to_input_error(layout.status());
    if (Status status = check_not_running_copy(*layout); !status.ok()) return status;
    options.tls = layout->get_internal_tls_files();
    return layout->get_access();
  }
  if (options.controller_addresses.empty()) {
    return absl::InvalidArgumentError("no cluster is selected: run `. DIR/env`, or pass --directory or --controllers");
  }
  for (const std::string& address : options.controller_addresses) {
    if (const Status status = parse_address(address).status(); !status.ok()) {
      return absl::InvalidArgumentError(fmt::format("--controllers {}: {}", address, get_message(status)));
    }
  }
  if (!options.token_file.empty()) {
    const Result<std::string> token = config::load_secret_file(options.token_file);
    if (!token.ok()) return to_input_error(token.status());
    return ClusterAccess{.controller_addresses = options.controller_addresses, .admin_token = *token};
  }
  const char* token = std::getenv("TIERQ_ADMIN_TOKEN");
  if (token == nullptr) return absl::InvalidArgumentError("no admin token: set TIERQ_ADMIN_TOKEN or pass --token-file");
  if (!config::is_generated_secret(token))
    return absl::InvalidArgumentError("`tierq secret generate` did not write the token in TIERQ_ADMIN_TOKEN");
  return ClusterAccess{.controller_addresses = options.controller_addresses, .admin_token = token};
}

Status run_admin_action(AdminOptions options, const AdminAction& action) {
  const Result<Duration> timeout = config::parse_duration(options.timeout);
  if (!timeout.ok()) {
    return absl::InvalidArgumentError(fmt::format("--timeout {}: {}", options.timeout, get_message(timeout.status())));
  }
  const Result<ClusterAccess> access = find_access(options);
  if (!access.ok()) return access.status();
  RealRuntime runtime;
  if (Status status = runtime.enable_tls(options.tls); !status.ok()) return status;
  AdminClient admin(runtime, *access, *timeout);
  return runtime.run_task(action(admin, options.json));
}

}  // namespace

void set_admin_action(CLI::App& command, AdminAction action) {
  const auto options = std::make_shared<AdminOptions>();
  const std::string group = "Cluster selection";
  command.add_flag("--json", options->json, "Print JSON");
  command.add_option("--directory", options->directory, "The directory of a local cluster")
      ->check([](const std::string& value) { return value.empty() ? "expected a path" : ""; })
      ->group(group);
  command.add_option("--controllers", options->controller_addresses, "Controller addresses, separated by commas")
      ->envname("TIERQ_CONTROLLERS")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->group(group);
  command.add_option("--token-file", options->token_file, "A file with the admin token; overrides TIERQ_ADMIN_TOKEN")
      ->group(group);
  command.add_option("--ca-file", options->tls.ca_file, "Use TLS, and trust the authorities in this PEM file")
      ->envname("TIERQ_CA_FILE")
      ->group(group);
  command.add_option("--timeout", options->timeout, "How long to wait for a leading controller")
      ->capture_default_str()
      ->group(group);
  set_action(command, [options, action = std::move(action)] { return run_admin_action(*options, action); });
}

Result<NodeId> parse_node_id(const std::string& text) {
  constexpr std::string_view kPrefix = "node-";
  std::uint32_t id = 0;
  if (absl::SimpleAtoi(text.substr(text.starts_with(kPrefix) ? kPrefix.size() : 0), &id) && std::in_range<NodeId>(id)) {
    return static_cast<NodeId>(id);
  }
  return absl::InvalidArgumentError(fmt::format("ID {}: expected a node id from `tierq node list`", text));
}

}  // namespace tierq::cli
