#pragma once

#include "net/http/exchange.h"
#include "net/http/socket_stream.h"

namespace tierq::http {

// Passes the requests of one client connection to `handler`, one at a time, until the connection has to close.
Task<> serve_connection(Runtime& runtime, SocketStream& stream, Handler& handler);

}  // namespace tierq::http
