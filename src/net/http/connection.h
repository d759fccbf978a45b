#pragma once

#include "net/http/exchange.h"
#include "net/http/socket_stream.h"
#include "scheduling/resources/cancellation.h"
#include "scheduling/resources/connection_table.h"

namespace tierq::http {

// What the server and the task of one connection share.
struct ConnectionState {
  SocketStream stream;
  ConnectionTable::Entry entry;
  Cancellation cancellation;
  Duration interim_interval;
  bool is_between_requests = false;  // It has answered a request, and nothing of another has arrived.
  bool is_reading_head = false;      // Any input belongs to a request that has no response.
  bool owes_response = false;        // It has read some of a request, and sent nothing for it.
  bool is_draining = false;          // The next response is the last.
};

// Passes the requests of one client connection to `handler`, one at a time, until the connection has to close.
Task<> serve_connection(Runtime& runtime, ConnectionState& state, Handler& handler);

}  // namespace tierq::http
