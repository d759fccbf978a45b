#pragma once

#include <filesystem>
#include <string>
#include <string_view>

#include "base/result.h"
#include "runtime/runtime.h"

// A generated secret is "tierq_v1_", 256 random bits in hexadecimal, and the CRC-32C of both in 8 hexadecimal digits.
// No process uses any other secret, because a handshake gives its peer a MAC against which to test guesses of it.
namespace tierq::config {

std::string generate_secret_text(Runtime& runtime);
bool is_generated_secret(std::string_view secret);

// Writes a generated secret, durably. Fails with kAlreadyExists if `path` exists.
Status create_secret_file(Runtime& runtime, const std::filesystem::path& path);

// Returns the contents without surrounding whitespace. Fails if other users may access the file.
Result<std::string> read_secret_file(const std::filesystem::path& path);

// The same, but also fails unless the secret is a generated one.
Result<std::string> load_secret_file(const std::filesystem::path& path);

}  // namespace tierq::config
