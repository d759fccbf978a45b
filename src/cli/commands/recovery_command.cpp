#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <filesystem>

#include "base/config/files.h"
#include "cli/commands/admin_command.h"
#include "cli/commands/backup_encryption.h"
#include "cli/commands/output.h"
#include "cli/config/secrets.h"
#include "control/client/recovery_messages.h"

namespace tierq::cli {
namespace {

struct RecoveryOptions {
  std::string backup_file;
  bool allow_missing_nodes = false;
  bool replace_keys = false;
  std::vector<std::string> lost_nodes;
  std::optional<std::string> incarnation;
  std::optional<std::string> volumes;
};

// The file is replaced by a rename, which would replace a symbolic link itself. Its target need not exist yet.
Result<std::filesystem::path> resolve_links(const std::string& path) {
  constexpr int kMaxLinkCount = 40;
  std::filesystem::path resolved = path;
  for (int count = 0; count <= kMaxLinkCount; ++count) {
    std::error_code error;
    const std::filesystem::path target = std::filesystem::read_symlink(resolved, error);
    if (error) return resolved;
    resolved = resolved.parent_path() / target;
  }
  return absl::InvalidArgumentError(fmt::format("{} leads through more than {} symbolic links", path, kMaxLinkCount));
}

Task<Status> write_backup(AdminClient& admin, bool json, std::string path, const CLI::App* command) {
  const Result<std::filesystem::path> target = resolve_links(path);
  if (!target.ok()) co_return target.status();
  std::error_code error;  // The write reports a path that is inaccessible.
  if (const std::filesystem::file_status file = std::filesystem::status(path, error);
      std::filesystem::exists(file) && !std::filesystem::is_regular_file(file)) {
    co_return absl::InvalidArgumentError(fmt::format("{} is not a regular file, so a backup cannot replace it", path));
  }
  if (config::load_secret_file(*target).ok()) {
    co_return absl::InvalidArgumentError(
        fmt::format("{} holds a secret or a key, so a backup cannot replace it", path));
  }
  Result<Bytes> backup = co_await admin.fetch_backup();
  if (backup.ok()) backup = encrypt_backup(*command, *backup, admin.get_runtime());
  const Status status = backup.ok() ? config::write_private_file(*target, *backup, /*sync=*/true) : backup.status();
  if (!status.ok()) co_return status;
  json
      ? print_json({{"file", path}, {"bytes", backup->size()}})
      : fmt::print("Wrote {}. It holds the tenants' keys, and no objects. Only the backup key can restore it.\n", path);
  co_return absl::OkStatus();
}

Task<Status> recover_state(AdminClient& admin, bool json, RecoveryOptions options, const CLI::App* command) {
  RecoveryScope scope;
  for (const std::string& text : options.lost_nodes) {
    const Result<NodeId> id = parse_node_id(text);
    if (!id.ok()) co_return id.status();
    scope.lost_nodes.push_back(*id);
  }
  if (options.incarnation && !absl::SimpleHexAtoi(*options.incarnation, &scope.incarnation_id.emplace())) {
    co_return absl::InvalidArgumentError(fmt::format(
        "--incarnation {}: expected a hexadecimal id that `tierq recover` has listed", *options.incarnation));
  }
  if (options.volumes) scope.are_volumes_restored = *options.volumes == "restored";
  Result<Bytes> backup = Bytes();
  if (!options.backup_file.empty()) {
    backup = config::read_file(options.backup_file, control::kMaxBackupSize);
    if (backup.ok()) backup = decrypt_backup(*command, std::move(*backup));
    if (!backup.ok()) co_return to_input_error(backup.status());
    if (backup->empty()) co_return absl::InvalidArgumentError(fmt::format("--backup {} is empty", options.backup_file));
  }
  const Result<RecoveryResult> result = co_await admin.recover_state(std::move(*backup), options.allow_missing_nodes,
                                                                     options.replace_keys, std::move(scope));
  if (!result.ok()) co_return result.status();
  if (json) {
    print_json({{"recovered", result->was_needed},
                {"epoch", result->epoch},
                {"incarnation", fmt::format("{:016x}", result->incarnation_id)},
                {"refused_nodes", result->refused_nodes},
                {"nodes", result->node_count},
                {"tenants", result->tenant_count},
                {"unknown_tenants", result->unknown_tenants},
                {"rekeyed_tenants", result->rekeyed_tenants},
                {"kept_tenants", result->kept_tenants},
                {"disabled_bucket_configurations", result->has_restored_groups}});
    co_return absl::OkStatus();
  }
  fmt::print("{}: nodes {}, tenants {}, epoch {}.\n",
             result->was_needed ? "Recovered" : "Nothing to recover; the controllers' state is current",
             result->node_count, result->tenant_count, result->epoch);
  fmt::print("The incarnation is {:016x}.\n", result->incarnation_id);
  if (result->has_restored_groups)
    fmt::print(
        "The volumes may be snapshots, so the tenants must store their lifecycle rules, ACLs and CORS rules again.\n");
  for (const NodeId node : result->refused_nodes)
    fmt::print("Node {} has a volume of another history; `tierq status` says what to do.\n", node);
  for (const std::string& name : result->unknown_tenants) {
    fmt::print("Tenant {} has new keys and the objects of an id whose owner is unknown.\n", name);
  }
  for (const std::string& name : result->kept_tenants)
    fmt::print("Tenant {} is kept, because the volumes are from before its removal.\n", name);
  for (const std::string& name : result->rekeyed_tenants) {
    fmt::print("Tenant {} has new keys, because its earlier ones may have been revoked.\n", name);
  }
  co_return absl::OkStatus();
}

}  // namespace

void add_recovery_commands(CLI::App& program) {
  const auto path = std::make_shared<std::string>();
  CLI::App& backup = *program.add_subcommand("backup", "Write the controllers' state to a file");
  backup.add_option("FILE", *path, "Replaced atomically, and readable by its owner alone")->required();
  add_backup_key_option(backup);
  set_admin_action(
      backup, [path, &backup](AdminClient& admin, bool json) { return write_backup(admin, json, *path, &backup); });

  const auto options = std::make_shared<RecoveryOptions>();
  CLI::App& recover =
      *program.add_subcommand("recover", "Rebuild the controllers' state after etcd was restored or lost");
  recover.add_option("--backup", options->backup_file, "A file from `tierq backup`, of any age")->type_name("FILE");
  recover.add_flag("--allow-missing-nodes", options->allow_missing_nodes, "Wait only for a majority of each group");
  recover.add_option("--lost", options->lost_nodes, "Nodes that are lost for good, if the others are no majority")
      ->type_name("ID,...")
      ->delimiter(',');
  recover.add_option("--incarnation", options->incarnation, "The history to keep, if the volumes have several")
      ->type_name("ID");
  recover
      .add_option("--volumes", options->volumes,
                  "Whether the volumes are snapshots, whose buckets' rules and ACLs may have been revoked since")
      ->check(CLI::IsMember({"current", "restored"}));
  recover.add_flag("--replace-keys", options->replace_keys,
                   "If the newest tenant table is unreadable, use an older one with new keys");
  add_backup_key_option(recover);
  set_admin_action(recover, [options, &recover](AdminClient& admin, bool json) {
    return recover_state(admin, json, *options, &recover);
  });
}

}  // namespace tierq::cli
