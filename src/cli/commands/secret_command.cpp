#include <fmt/format.h>

#include "cli/commands/command.h"
#include "cli/commands/output.h"
#include "cli/config/secrets.h"
#include "runtime/real/real_runtime.h"

namespace tierq::cli {

void add_secret_commands(CLI::App& program) {
  const auto path = std::make_shared<std::string>();
  const auto json = std::make_shared<bool>();
  CLI::App& generate = *program.add_subcommand("secret", "Work with secrets")
                            ->require_subcommand(1)
                            ->add_subcommand("generate", "Write a new cluster secret, token or backup key");
  generate.add_option("FILE", *path, "Must not exist. Only its owner can read it")->required();
  generate.add_flag("--json", *json, "Print JSON");
  set_action(generate, [path, json] {
    RealRuntime runtime;
    if (const Status status = config::create_secret_file(runtime, *path); !status.ok()) return to_input_error(status);
    *json ? print_json({{"file", *path}}) : fmt::print("Wrote {}.\n", *path);
    return absl::OkStatus();
  });
}

}  // namespace tierq::cli
