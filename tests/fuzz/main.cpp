// libFuzzer's entry points. libFuzzer ignores flags with two hyphens, which are: --target=NAME selects the target, and
// --seeds=DIRECTORY writes its seeds there.
#include <fmt/format.h>

#include <fstream>
#include <map>
#include <span>

#include "base/check.h"
#include "fuzz/fuzz_target.h"

namespace tierq::fuzz {
namespace {

Target make_target(std::string_view name) {
  const std::map<std::string_view, Target (*)()> factories = {{"codec", make_codec_target},
                                                              {"stored_formats", make_stored_formats_target},
                                                              {"frames", make_frames_target},
                                                              {"tls_records", make_tls_records_target},
                                                              {"native_protocol", make_native_protocol_target},
                                                              {"admin_protocol", make_admin_protocol_target},
                                                              {"signatures", make_signatures_target},
                                                              {"s3_request", make_s3_request_target},
                                                              {"units", make_units_target},
                                                              {"scenario_file", make_scenario_file_target},
                                                              {"tenant_file", make_tenant_file_target}};
  check_invariant(factories.contains(name), "expected --target=NAME with a name from docs/operators/security.md");
  return factories.at(name)();
}

// The entry points have no context parameter. The target is never destroyed, because libFuzzer exits from its loop.
Target*& get_selected_target() {
  static Target* target = nullptr;  // NOLINT(cppcoreguidelines-avoid-non-const-global-variables)
  return target;
}

std::string_view find_flag(std::span<char*> arguments, std::string_view prefix) {
  for (const std::string_view argument : arguments) {
    if (argument.starts_with(prefix)) return argument.substr(prefix.size());
  }
  return {};
}

void select_target(std::span<char*> arguments) {
  const Target* target = get_selected_target() = new Target(make_target(find_flag(arguments, "--target=")));
  const std::string_view seed_directory = find_flag(arguments, "--seeds=");
  for (std::size_t index = 0; !seed_directory.empty() && index < target->seeds.size(); ++index) {
    std::ofstream(fmt::format("{}/seed-{}", seed_directory, index)) << target->seeds[index];
  }
}

}  // namespace
}  // namespace tierq::fuzz

// NOLINTBEGIN(readability-identifier-naming, readability-non-const-parameter)
extern "C" int LLVMFuzzerInitialize(int* argument_count, char*** arguments) {
  tierq::fuzz::select_target({*arguments, static_cast<std::size_t>(*argument_count)});
  return 0;
}

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  tierq::fuzz::get_selected_target()->run_input({reinterpret_cast<const char*>(data), size});
  return 0;
}
// NOLINTEND(readability-identifier-naming, readability-non-const-parameter)
