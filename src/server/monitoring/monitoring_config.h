#pragma once

#include "net/http/server_config.h"

namespace tierq {

struct MonitoringConfig {
  http::ServerConfig http{.listen_address = "", .max_connection_count = 64};  // No address means no listener.

  // A controller's optional second token, which can read the dashboard and the tenants' metrics and nothing else.
  std::string token_file;
  std::string token;
};

}  // namespace tierq
