#pragma once

#include <openssl/ssl.h>

#include <memory>

#include "base/result.h"
#include "runtime/tls/tls_files.h"

namespace tierq {

using TlsContext = std::unique_ptr<SSL_CTX, decltype(&SSL_CTX_free)>;

// Returns a context for clients and servers of TLS 1.2 or later. The error names the file.
Result<TlsContext> load_tls_context(const TlsFiles& files);

// Fails unless the first certificate of `file` is valid now. Any later one may be an expired alternative path.
Status check_certificate_period(const std::string& file);

// Makes a client's handshake fail unless a trusted authority issued the server's certificate for `host`, which is a
// name or an IP address.
void expect_tls_host(SSL& session, const std::string& host);

// Returns the reason of this thread's oldest OpenSSL error, and clears all.
std::string take_tls_error();

}  // namespace tierq
