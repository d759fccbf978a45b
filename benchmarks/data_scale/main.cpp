// The steps of measure.py that need the product's code or more speed than Python has.
#include <CLI/CLI.hpp>
#include <fstream>
#include <iostream>

#include "base/codec.h"
#include "control/client/admin_client.h"
#include "data_scale/read_load.h"
#include "data_scale/store_filler.h"
#include "runtime/real/real_runtime.h"

namespace tierq::data_scale {
namespace {

void save_placement(const ClusterAccess& access, const std::string& path) {
  RealRuntime runtime;
  AdminClient admin(runtime, access);
  const ClusterMap map = runtime.run_task(admin.fetch_map()).value();
  const TenantId tenant = runtime.run_task(admin.get_tenant("default")).value().id;
  std::ofstream(path, std::ios::binary) << wire::encode(Placement{tenant, map.creation_epoch, map.groups});
}

void fill_from_file(const std::string& path, const FillSettings& settings) {
  std::ifstream file(path, std::ios::binary);
  const std::optional<Placement> placement = wire::decode<Placement>(Bytes(std::istreambuf_iterator(file), {}));
  if (!placement) throw std::runtime_error(path + " holds no placement");
  if (const Status status = fill_store(*placement, settings); !status.ok())
    throw std::runtime_error(get_message(status));
}

int run_program(int argument_count, char** arguments) {
  CLI::App program("Fills the stores of a cluster with objects, and reads them");
  program.require_subcommand(1);
  std::string placement_path;

  ClusterAccess access;
  CLI::App& save = *program.add_subcommand("save-placement", "Saves the groups of a running cluster");
  save.add_option("file", placement_path)->required();
  save.add_option("controllers", access.controller_addresses)->required();
  save.add_option("--secret", access.cluster_secret)->envname("CLUSTER_SECRET")->required();
  save.add_option("--token", access.admin_token)->envname("ADMIN_TOKEN")->required();
  save.callback([&] { save_placement(access, placement_path); });

  FillSettings fill_settings;
  CLI::App& fill = *program.add_subcommand("fill", "Fills the store of a stopped node");
  fill.add_option("placement-file", placement_path)->required();
  fill.add_option("node", fill_settings.node)->required();
  fill.add_option("data-directory", fill_settings.data_directory)->required();
  fill.add_option("object-count", fill_settings.object_count)->required();
  fill.add_flag("--format1", fill_settings.uses_format1, "Writes the shards of version 0.3.0");
  fill.callback([&] { fill_from_file(placement_path, fill_settings); });

  LoadSettings load_settings;
  CLI::App& load = *program.add_subcommand("load", "Reads and overwrites the objects, and prints the GETs' latencies");
  load.add_option("address", load_settings.address)->required();
  load.add_option("object-count", load_settings.object_count)->required()->check(CLI::Range(2.0, 4e9));
  load.add_option("rate", load_settings.rate)->required()->check(CLI::PositiveNumber);
  load.add_option("seconds", load_settings.seconds)->required()->check(CLI::PositiveNumber);
  load.add_option("--access-key", load_settings.credentials.access_key)->envname("AWS_ACCESS_KEY_ID")->required();
  load.add_option("--secret-key", load_settings.credentials.secret_key)->envname("AWS_SECRET_ACCESS_KEY")->required();
  load.callback([&] { run_load(load_settings); });
  CLI11_PARSE(program, argument_count, arguments);
  return 0;
}

}  // namespace
}  // namespace tierq::data_scale

int main(int argument_count, char** arguments) {
  try {
    return tierq::data_scale::run_program(argument_count, arguments);
  } catch (const std::exception& error) {
    std::cerr << error.what() << '\n';
    return 1;
  }
}
