#pragma once

#include <memory>
#include <string>

#include "net/http/exchange.h"
#include "net/http/server_config.h"

namespace tierq {
class RealRuntime;
struct ResourceScheduler;
}  // namespace tierq

namespace tierq::http {

// An HTTP/1.1 server. Destroying it closes its connections and cancels their handlers.
class Server {
 public:
  // `runtime`, `handler` and `resources` outlive the server. Without `resources`, it has a scheduler of its own.
  static Result<std::unique_ptr<Server>> start(const ServerConfig& config, RealRuntime& runtime, Handler& handler,
                                               ResourceScheduler* resources = nullptr);

  virtual ~Server() = default;

  // The bound "host:port".
  [[nodiscard]] virtual std::string get_address() const = 0;

  // Stops accepting, and closes each connection after its current request.
  virtual void start_drain() = 0;
  [[nodiscard]] virtual bool has_connections() const = 0;
};

}  // namespace tierq::http
