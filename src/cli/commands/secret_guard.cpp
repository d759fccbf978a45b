#include "cli/commands/secret_guard.h"

#include <fmt/format.h>

#include "cli/config/secrets.h"
#include "control/client/upgrade_messages.h"
#include "net/rpc/call.h"
#include "runtime/signal.h"

namespace tierq::cli {

Status check_secrets_generated(const std::string& process, const std::map<std::string, std::string>& secrets) {
  std::vector<std::string> keys;
  for (const auto& [key, secret] : secrets) {
    if (!secret.empty() && !config::is_generated_secret(secret)) keys.push_back(key);
  }
  if (keys.empty()) return absl::OkStatus();
  return absl::PermissionDeniedError(
      fmt::format("`tierq secret generate` did not write the {} of {}", fmt::join(keys, " and "), process));
}

SecretGuard::SecretGuard(RealRuntime& runtime, const Status& secret_status, const std::string& cluster_secret,
                         ControllerLister list_controllers)
    : runtime_(runtime), client_(runtime, cluster_secret) {
  if (!secret_status.ok())
    scope_.spawn(report_until_finalized(get_message(secret_status), std::move(list_controllers)));
}

SecretGuard::SecretGuard(RealRuntime& runtime, const std::string& process, const ClusterAccess& access)
    : SecretGuard(runtime,
                  check_secrets_generated(process, {{"secret_file", access.cluster_secret},
                                                    {"alternate_secret_file", access.alternate_secret}}),
                  access.cluster_secret, [addresses = access.controller_addresses] { return addresses; }) {}

Task<> SecretGuard::report_until_finalized(std::string description, ControllerLister list_controllers) {
  const std::string message = description + ". Only a cluster whose upgrade from 0.6.0 is not finalized allows that";
  runtime_.get_logger().warn("{}", message);
  while (fatal_error_.ok()) {
    const TimePoint deadline = runtime_.now() + control::kUpgradeBlockerInterval;
    rpc::CallSet<control::ReportUpgradeBlocker> calls(client_);
    for (std::uint32_t index = 0; const std::string& address : list_controllers())
      calls.start_call(index++, client_.get_peer(address), {description});
    while (const auto outcome = co_await calls.wait_for_outcome(deadline)) {
      if (outcome->result.ok() && outcome->result->is_finalized) fatal_error_ = absl::InvalidArgumentError(message);
    }
    if (fatal_error_.ok()) co_await sleep_until(runtime_, deadline);
  }
  runtime_.stop();
}

}  // namespace tierq::cli
