#pragma once

namespace tierq {

// An OpenSSL provider whose AES-128-GCM and AES-256-GCM call Intel's Multi-Buffer Crypto library. With VAES, that is
// five times as fast as OpenSSL 3.0 (journal/1681). OpenSSL keeps the handshake, the key schedule and the record layer.
inline constexpr const char* kGcmProviderQuery = "provider=tierq";

// Loads the provider into OpenSSL's default library context, once. Returns false if the build lacks the library, the
// CPU lacks VAES or AVX-512, OpenSSL has such code of its own (3.1 and later), or its default provider is turned off.
bool load_gcm_provider();

}  // namespace tierq
