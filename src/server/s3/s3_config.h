#pragma once

#include "net/http/server_config.h"

namespace tierq {

using S3Config = http::ServerConfig;

}  // namespace tierq
