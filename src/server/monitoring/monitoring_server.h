#pragma once

#include <memory>

#include "net/http/server_config.h"
#include "server/monitoring/route.h"

namespace tierq {
class RealRuntime;
}

namespace tierq::monitoring {

// Serves /healthz and a role's routes on a thread of its own, so that sockets, TLS and formatting cost the role's event
// loop nothing. The thread sleeps while there is no connection.
class MonitoringServer {
 public:
  // Call it, and destroy the result, on the thread of `runtime`, after its signals are configured. A route that needs a
  // token accepts any of `tokens` that is not empty. Returns null if `config` has no address.
  static Result<std::unique_ptr<MonitoringServer>> start(const http::ServerConfig& config, RealRuntime& runtime,
                                                         std::vector<Route> routes,
                                                         std::vector<std::string> tokens = {});

  virtual ~MonitoringServer() = default;

  // The bound "host:port".
  [[nodiscard]] virtual std::string get_address() const = 0;
};

}  // namespace tierq::monitoring
