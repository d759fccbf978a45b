#pragma once

#include <optional>
#include <string_view>

#include "runtime/runtime.h"

// Authenticated encryption of stored values: a random nonce, the AES-256-GCM ciphertext and its tag.
namespace tierq {

Bytes seal_value(std::string_view secret, std::string_view plaintext, Runtime& runtime);

// Returns no value if `sealed` was changed, or sealed with another secret.
std::optional<Bytes> unseal_value(std::string_view secret, std::string_view sealed);

}  // namespace tierq
