#include "cli/commands/backup_encryption.h"

#include <fmt/format.h>

#include "cli/cluster/cluster_layout.h"
#include "cli/commands/command.h"
#include "cli/config/secrets.h"
#include "server/node/startup/sealing.h"

namespace tierq::cli {
namespace {

constexpr std::string_view kHeader = "tierq encrypted backup 1\n";

// As for the cluster's selection, --directory overrides the environment.
Result<std::string> find_key_file(const CLI::App& command) {
  if (command.count("--key-file") > 0) return command["--key-file"]->as<std::string>();
  if (command.count("--directory") > 0)
    return ClusterLayout::get_backup_key_file(command["--directory"]->as<std::string>()).string();
  if (const char* path = std::getenv("TIERQ_BACKUP_KEY_FILE")) return std::string(path);
  return absl::InvalidArgumentError(
      "no backup key: pass --key-file or set TIERQ_BACKUP_KEY_FILE. Before the first backup, create the key with "
      "`tierq secret generate FILE`, and keep a copy outside the cluster");
}

Result<std::string> load_key(const CLI::App& command) {
  const Result<std::string> path = find_key_file(command);
  if (!path.ok()) return path.status();
  Result<std::string> key = config::load_secret_file(*path);
  if (!key.ok()) return to_input_error(key.status());
  return key;
}

}  // namespace

void add_backup_key_option(CLI::App& command) {
  command.add_option("--key-file", "A file with the backup key; overrides TIERQ_BACKUP_KEY_FILE")->type_name("FILE");
}

Result<Bytes> encrypt_backup(const CLI::App& command, const Bytes& backup, Runtime& runtime) {
  const Result<std::string> key = load_key(command);
  if (!key.ok()) return key.status();
  return Bytes(kHeader) + seal_value(*key, backup, runtime);
}

Result<Bytes> decrypt_backup(const CLI::App& command, Bytes file) {
  if (!file.starts_with(kHeader)) return file;
  const Result<std::string> key = load_key(command);
  if (!key.ok()) return key.status();
  if (std::optional<Bytes> backup = unseal_value(*key, std::string_view(file).substr(kHeader.size())))
    return std::move(*backup);
  return absl::InvalidArgumentError(
      fmt::format("the backup is damaged, or the key in {} did not encrypt it", *find_key_file(command)));
}

}  // namespace tierq::cli
