#pragma once

#include <functional>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/task.h"
#include "control/metering/usage.h"
#include "storage/protocol/test_messages.h"

namespace tierq {
class Controller;
class Gateway;
class Node;
}  // namespace tierq

namespace tierq::monitoring {

inline constexpr std::string_view kTextType = "text/plain; charset=utf-8";
inline constexpr std::string_view kMetricsType = "text/plain; version=0.0.4; charset=utf-8";

// Of all the logic threads of a gateway process.
struct GatewaySnapshot {
  GatewayStats stats;
  GatewayUsage usage;
};

// Returns a response body. It runs on the monitoring thread, so it owns everything that it reads.
using Renderer = std::function<std::string()>;

// One path that answers GET and HEAD.
struct Route {
  std::string_view path;
  std::string_view content_type;

  // Runs on the role's thread, and only copies. kInvalidArgument becomes status 400, and any other error 503.
  std::function<Task<Result<Renderer>>(std::string query)> collect;

  bool needs_token = false;
};

// `body` has static storage.
inline Route make_constant_route(std::string_view path, std::string_view content_type, std::string_view body) {
  return {path, content_type,
          [body](std::string /*query*/) -> Task<Result<Renderer>> { co_return [body] { return std::string(body); }; }};
}

// The body of a successful /readyz.
inline Result<Renderer> render_readiness(const Status& status) {
  if (!status.ok()) return status;
  return [] { return "ok\n"; };
}

// The paths of docs/operators/monitoring.md, except /healthz. The role outlives the routes.
std::vector<Route> make_routes(Node& node);
std::vector<Route> make_routes(Gateway& gateway, std::function<Task<GatewaySnapshot>()> collect_snapshot);
std::vector<Route> make_routes(Controller& controller);

}  // namespace tierq::monitoring
