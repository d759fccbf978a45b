#pragma once

#include <cstddef>
#include <string>

#include "base/types.h"
#include "runtime/tcp/port_sharing.h"

namespace tierq::http {

struct ServerConfig {
  std::string listen_address = "127.0.0.1:0";

  // PEM files. With both set the listener serves HTTPS only; setting one alone is an error.
  std::string tls_certificate_file;
  std::string tls_key_file;

  // A further connection closes an idle one: see `ConnectionTable`.
  std::size_t max_connection_count = 8192;

  // How long the server waits for a request to start, for its header, and for each 16 KiB of a body in either
  // direction.
  Duration client_timeout = 20s;

  // While the server delays a request with "Expect: 100-continue", it repeats "100 Continue" at this interval. AWS
  // clients time out 60 s after their last byte, when megabytes of a throttled upload may still be in the sockets.
  Duration interim_interval = 50s;

  PortSharing port_sharing = PortSharing::kNone;
};

}  // namespace tierq::http
