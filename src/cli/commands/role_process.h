#pragma once

#include <sys/stat.h>

#include <csignal>

#include "runtime/real/real_runtime.h"
#include "server/monitoring/monitoring_config.h"
#include "server/monitoring/monitoring_server.h"

// What the processes of all roles do.
namespace tierq::cli {

Status configure_network(RealRuntime& runtime, const auto& file) {
  runtime.set_encryption_mode(file.encryption);
  return runtime.enable_tls(file.tls);
}

// Call before starting threads.
Status configure_process(RealRuntime& runtime, bool test_mode, const auto& file) {
  umask(S_IRWXG | S_IRWXO);             // The store holds the tenants' objects.
  (void)std::signal(SIGPIPE, SIG_IGN);  // For a log reader that goes away, and for `sendfile`.
  runtime.catch_termination_signals();
  if (test_mode) runtime.catch_test_signals();
  return configure_network(runtime, file);
}

// `admin_token` is needed only if a route needs a token.
inline Status serve_until_stopped(RealRuntime& runtime, std::vector<monitoring::Route> routes,
                                  const MonitoringConfig& config, const std::string& addresses,
                                  const std::string& admin_token = {}) {
  const auto server =
      monitoring::MonitoringServer::start(config.http, runtime, std::move(routes), {admin_token, config.token});
  if (!server.ok()) return server.status();
  runtime.get_logger().info("tierq {} is listening on {}", TIERQ_VERSION, addresses);
  StallDetector stall_detector(runtime.get_logger());
  runtime.run(&stall_detector);
  runtime.get_logger().info("stopping");
  return absl::OkStatus();
}

}  // namespace tierq::cli
