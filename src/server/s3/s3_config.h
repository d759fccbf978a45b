#pragma once

#include <string>
#include <vector>

#include "net/http/server_config.h"

namespace tierq {

struct S3Config : http::ServerConfig {
  std::vector<std::string> domains;  // The DNS names of the service. BUCKET.DOMAIN addresses a bucket.
};

}  // namespace tierq
