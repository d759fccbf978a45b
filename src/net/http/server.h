#pragma once

#include <memory>
#include <string>

#include "net/http/exchange.h"
#include "net/http/server_config.h"

namespace tierq {
class RealRuntime;
}

namespace tierq::http {

// An HTTP/1.1 server. Destroying it closes its connections and cancels their handlers.
class Server {
 public:
  // `runtime` and `handler` outlive the server.
  static Result<std::unique_ptr<Server>> start(const ServerConfig& config, RealRuntime& runtime, Handler& handler);

  virtual ~Server() = default;

  // The bound "host:port".
  [[nodiscard]] virtual std::string get_address() const = 0;
};

}  // namespace tierq::http
