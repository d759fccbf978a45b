#include "cli/config/secrets.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include "base/checksum.h"
#include "base/config/files.h"

namespace tierq::config {
namespace {

constexpr std::string_view kSecretPrefix = "tierq_v1_";
constexpr std::size_t kRandomByteCount = 32;

std::string append_checksum(std::string_view text) { return fmt::format("{}{:08x}", text, compute_crc32c(text)); }

}  // namespace

std::string generate_secret_text(Runtime& runtime) {
  return append_checksum(std::string(kSecretPrefix) +
                         absl::BytesToHexString(runtime.generate_secret(kRandomByteCount)));
}

bool is_generated_secret(std::string_view secret) {
  return secret.starts_with(kSecretPrefix) &&
         secret == append_checksum(secret.substr(0, kSecretPrefix.size() + (2 * kRandomByteCount)));
}

Status create_secret_file(Runtime& runtime, const std::filesystem::path& path) {
  std::error_code error;  // The write reports a path that is inaccessible.
  if (std::filesystem::exists(std::filesystem::symlink_status(path, error)))
    return absl::AlreadyExistsError(fmt::format("{} exists, and may hold a secret that is in use", path.string()));
  return write_private_file(path, generate_secret_text(runtime) + "\n", /*sync=*/true);
}

Result<std::string> read_secret_file(const std::filesystem::path& path) {
  constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
  Result<std::string> secret = read_file(path, 4 * kKiB);
  if (!secret.ok()) return secret;
  if (Status status = check_private_file(path); !status.ok()) return status;
  if (secret->starts_with(kByteOrderMark)) secret->erase(0, kByteOrderMark.size());
  absl::StripAsciiWhitespace(&*secret);
  return secret;
}

Result<std::string> load_secret_file(const std::filesystem::path& path) {
  Result<std::string> secret = read_secret_file(path);
  if (!secret.ok() || is_generated_secret(*secret)) return secret;
  if (secret->find(kSecretPrefix) != std::string::npos) {
    return absl::InvalidArgumentError(
        fmt::format("the secret in {} fails its checksum: expected the one line that `tierq secret generate` wrote",
                    path.string()));
  }
  return absl::InvalidArgumentError(
      fmt::format("`tierq secret generate` did not write the secret in {}. In a cluster of 0.6.0, replace it before "
                  "the upgrade",
                  path.string()));
}

}  // namespace tierq::config
