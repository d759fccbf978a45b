#include "cli/commands/import_command.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include "cli/commands/output.h"
#include "cli/commands/role_command.h"
#include "cli/commands/role_process.h"
#include "cli/config/role_config.h"
#include "server/node/startup/volume_importer.h"

namespace tierq::cli {
namespace {

struct ImportArguments {
  std::string directory;
  std::vector<std::string> disk_paths;
  std::string config_file;
  ImportOptions options;
  bool json = false;
};

void print_result(const ImportResult& result, bool json) {
  if (json) {
    print_json({{"records", result.record_count},
                {"shards", result.shard_count},
                {"restored_groups", result.restored_group_count},
                {"superseded_groups", result.superseded_group_count},
                {"unconfirmed_records", result.unconfirmed_record_count},
                {"old_keys", result.old_key_count},
                {"abandoned_keys", result.abandoned_key_count},
                {"unreadable", result.unreadable_count},
                {"foreign", result.is_foreign},
                {"ambiguous_tenants", result.ambiguous_tenant_ids},
                {"unavailable_groups", result.unavailable_group_count},
                {"failed", result.failed_count}});
    return;
  }
  fmt::print("Imported {} records and {} shards.\n", result.record_count, result.shard_count);
  if (result.restored_group_count > 0)
    fmt::print("Restored the volume's slot in {} groups.\n", result.restored_group_count);
  if (result.superseded_group_count > 0) {
    fmt::print(
        "Did not restore its slot in {} groups, because another volume, or a later state of this one, has held "
        "that slot since.\n",
        result.superseded_group_count);
  }
  if (result.old_key_count > 0) {
    fmt::print("Skipped {} keys that the cluster lacks, and that are too old to tell from deleted ones.\n",
               result.old_key_count);
  }
  if (result.unconfirmed_record_count > 0) {
    fmt::print("Skipped {} unconfirmed records, which may be of interrupted writes. --latest imports them.\n",
               result.unconfirmed_record_count);
  }
}

Status check_result(const ImportResult& result) {
  if (!result.ambiguous_tenant_ids.empty()) {
    return absl::FailedPreconditionError(fmt::format(
        "the records of the tenant ids {} were skipped, because those may name other tenants on the volume. "
        "Repeat this import with --tenant-id for each id that exists and names the same tenant, and with "
        "--skip-tenant-id for the others",
        fmt::join(result.ambiguous_tenant_ids, ", ")));
  }
  if (result.unavailable_group_count > 0) {
    return absl::UnavailableError(
        fmt::format("{} groups had no quorum. Start their nodes, or import their volumes with --latest, and then "
                    "repeat this import",
                    result.unavailable_group_count));
  }
  if (result.failed_count > 0) {
    return absl::UnavailableError(fmt::format("{} records or shards were not imported, so repeat this import: {}",
                                              result.failed_count, get_message(result.first_error)));
  }
  if (result.is_foreign) {
    return absl::FailedPreconditionError(
        "no record was imported, because the volume has a map epoch that is not of the cluster's history");
  }
  if (result.abandoned_key_count > 0) {
    return absl::DataLossError(fmt::format(
        "{} of the skipped keys are of abandoned groups, and so may be lost. Only an import of their last volume with "
        "--latest, within write_timeout of the abandonment, restores them",
        result.abandoned_key_count));
  }
  if (result.unreadable_count == 0) return absl::OkStatus();
  return absl::DataLossError(
      fmt::format("{} shards or key ranges of the volume are unreadable", result.unreadable_count));
}

Status run_import(const ImportArguments& arguments) {
  const Result<config::NodeFile> file = config::load_node_file(arguments.config_file);
  if (!file.ok()) return to_input_error(file.status());
  // Opening any other directory would create a store in it.
  if (std::error_code error; !std::filesystem::exists(std::filesystem::path(arguments.directory) / "CURRENT", error))
    return absl::InvalidArgumentError(
        fmt::format("{} is not a readable data directory of a node", arguments.directory));
  umask(S_IRWXG | S_IRWXO);
  RealRuntime runtime("import");
  if (Status status = configure_network(runtime, *file); !status.ok()) return status;
  StorageLayout layout{.is_read_only = true};
  for (const std::string& path : arguments.disk_paths) layout.volumes.push_back({path});
  const auto volume = open_node_storage(runtime, arguments.directory, std::move(layout));
  if (!volume.ok()) return volume.status();
  const auto result = runtime.run_task(import_volume(runtime, file->node.access, **volume, arguments.options));
  if (!result.ok()) return result.status();
  print_result(*result, arguments.json);
  return check_result(*result);
}

}  // namespace

void add_import_command(CLI::App& group) {
  const auto arguments = std::make_shared<ImportArguments>();
  CLI::App& command = *group.add_subcommand("import", "Add the data of an old volume to the running cluster");
  command.add_option("DIRECTORY", arguments->directory, "A data or index directory that no node is using")->required();
  command.add_option("--disk", arguments->disk_paths, "For an index directory, the path of each disk, in their order")
      ->allow_extra_args(false);
  command.add_option("--config", arguments->config_file, "The TOML file of any node of the cluster")->required();
  command.add_flag("--latest", arguments->options.is_latest,
                   "No later state of this volume exists: also import its unconfirmed records, and restore the groups "
                   "that have no quorum");
  command
      .add_option("--tenant-id", arguments->options.tenant_ids,
                  "This id names the same tenant on the volume and in the cluster; can be repeated")
      ->allow_extra_args(false);
  command
      .add_option("--skip-tenant-id", arguments->options.skipped_tenant_ids,
                  "Leave out the records of this id; can be repeated")
      ->allow_extra_args(false);
  command.add_flag("--json", arguments->json, "Print JSON");
  set_action(command, [arguments] { return run_import(*arguments); });
}

}  // namespace tierq::cli
