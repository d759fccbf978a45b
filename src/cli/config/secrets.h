#pragma once

#include <filesystem>
#include <string>
#include <string_view>

#include "base/result.h"
#include "runtime/runtime.h"

// A generated secret is "tierq_v1_", 256 random bits in hexadecimal, and the CRC-32C of both in 8 hexadecimal digits.
// Any other secret counts as chosen by a person. A handshake gives its peer a MAC against which to test guesses of it.
namespace tierq::config {

std::string generate_secret_text(Runtime& runtime);
bool is_generated_secret(std::string_view secret);

// Writes a generated secret, durably. Fails with kAlreadyExists if `path` exists.
Status create_secret_file(Runtime& runtime, const std::filesystem::path& path);

// Returns the contents without surrounding whitespace. Fails if other users may access the file, if the secret is
// shorter than 16 characters, or if it is a damaged copy of a generated one.
Result<std::string> load_secret_file(const std::filesystem::path& path);

}  // namespace tierq::config
