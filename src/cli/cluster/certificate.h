#pragma once

#include "base/result.h"
#include "runtime/tls/tls_files.h"

namespace tierq {

// Writes a new key, and then a self-signed certificate for 127.0.0.1 that never expires, to owner-only files.
Status write_loopback_certificate(const TlsFiles& files);

}  // namespace tierq
