#pragma once

#include "bench/stream/byte_stream.h"

namespace tierq::stream {

// Adds TLS 1.3 to the streams of `transport`. A server's certificate must be for the host of its address, and issued by
// an authority in `ca_file`. A failed handshake shows as a closed connection. The result outlives its streams.
Result<Connector> make_tls_connector(Connector transport, const std::string& ca_file);

}  // namespace tierq::stream
