#pragma once

#include "runtime/loop/file_descriptor.h"
#include "runtime/tcp/address.h"
#include "runtime/tcp/port_sharing.h"

namespace tierq {

void set_socket_option(const FileDescriptor& socket, int level, int name, int value);

// A non-blocking TCP socket without Nagle's delay. Returns no descriptor on a failure.
FileDescriptor open_socket(const Endpoint& endpoint);

// Stores the bound port in `endpoint`. Accepted sockets inherit the options.
Result<FileDescriptor> open_listening_socket(Endpoint& endpoint, PortSharing sharing = PortSharing::kNone);

}  // namespace tierq
