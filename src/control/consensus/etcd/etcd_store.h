#pragma once

#include <boost/asio/io_context.hpp>
#include <memory>
#include <string>
#include <vector>

#include "control/consensus/consensus_store.h"
#include "runtime/runtime.h"
#include "runtime/tls/tls_files.h"

namespace tierq {

// Returns a client of etcd 3.4 or later. `endpoints` are client addresses, as "host:port" or "http://host:port"; after
// a failure the client uses the next one. `context` is the event loop of `runtime`, and both outlive the client.
// With `tls.ca_file` it uses HTTPS. Connects on first use, and fails only if `endpoints` or `tls` is invalid.
Result<std::unique_ptr<ConsensusStore>> make_etcd_store(Runtime& runtime, boost::asio::io_context& context,
                                                        const std::vector<std::string>& endpoints,
                                                        const TlsFiles& tls = {});

}  // namespace tierq
