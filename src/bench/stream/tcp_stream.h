#pragma once

#include "bench/stream/byte_stream.h"

namespace tierq {
class RealRuntime;
}

namespace tierq::stream {

// The streams obey the runtime's injected partition. `runtime` outlives the connector, which outlives its streams.
Connector make_tcp_connector(RealRuntime& runtime);

}  // namespace tierq::stream
