#include "cli/commands/argument_checks.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <cstdint>
#include <string>

namespace tierq::cli {
namespace {

std::string check_not_empty(const std::string& text) {
  return text.empty() ? "expected a value that is not empty" : "";
}

std::string normalize_integer(std::string& text) {
  std::int64_t value = 0;
  if (!absl::SimpleAtoi(text, &value)) return fmt::format("expected a decimal integer, but got {:?}", text);
  text = std::to_string(value);
  return "";
}

}  // namespace

void add_argument_checks(CLI::App& command) {
  for (CLI::Option* option : command.get_options()) {
    // An empty filter selects everything, as no filter does.
    if (option->get_expected_min() == 0 || option->check_lname("filter")) continue;
    const std::string type_name = option->get_type_name();
    const bool is_integer = type_name.starts_with("INT") || type_name.starts_with("UINT");
    if (is_integer) option->transform(CLI::Validator(normalize_integer, ""));
    option->transform(CLI::Validator(check_not_empty, ""));
  }
  for (CLI::App* subcommand : command.get_subcommands({})) add_argument_checks(*subcommand);
}

void check_attached_values(std::span<char* const> arguments) {
  for (const std::string argument : arguments) {
    if (argument.starts_with("--") && argument.find('=') == argument.size() - 1)
      throw CLI::ValidationError(argument.substr(0, argument.size() - 1), check_not_empty(""));
  }
}

}  // namespace tierq::cli
