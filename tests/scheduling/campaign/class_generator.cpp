#include <fmt/format.h>

#include <algorithm>

#include "base/random.h"
#include "bench/scenario/parser.h"
#include "scheduling/campaign/scenario_generator.h"

namespace tierq::campaign {
namespace {

// `base_rate` is the group's typical rate in I/O units per second. A class reserves at most a third of the group's.
std::string draw_class_table(Random& random, std::uint64_t index, double base_rate, bool may_reserve) {
  std::string text =
      fmt::format("\n[[tenants.classes]]\nname = \"class{}\"\nweight = {}\n", index, 1 + random.draw_below(8));
  const bool has_limit = random.draw_bool(0.3);
  if (has_limit) text += fmt::format("limit = \"{:.3f} units/s\"\n", base_rate * (0.2 + random.draw_fraction()));
  if (!has_limit && may_reserve && random.draw_bool(0.7))
    text += fmt::format("reservation = \"{}%\"\n", 10 + random.draw_below(24));
  text += random.draw_bool(0.4) ? "load = \"saturate\"\nkey_skew = 0.0\n"
                                : fmt::format("load = \"{:.3f} units/s\"\n", base_rate * 0.4 * random.draw_fraction());
  if (random.draw_bool(0.5)) text += "read_fraction = 1.0\nsizes = { \"4KiB\" = 1 }\n";
  if (random.draw_bool(0.3)) text += "gateways = 1\n";
  if (random.draw_bool(0.2)) text += "on_off = [\"3s\", \"4s\"]\n";
  return text;
}

}  // namespace

std::string add_random_classes(std::string text, std::uint64_t seed) {
  const scenario::Scenario scenario = scenario::parse_scenario(text, "generated.toml").value();
  Random random(mix_bits(seed));
  std::size_t position = 0;
  for (std::uint32_t index = 0; index < scenario.groups.size(); ++index) {
    position = std::min(text.find("\n[", text.find("[[tenants]]", position)), text.size());
    const scenario::TenantGroup& group = scenario.groups[index];
    if (group.list_fraction > 0 || !random.draw_bool(0.6)) continue;
    const bool may_reserve = std::ranges::all_of(list_group_policies(scenario, index),
                                                 [](const auto& change) { return change.policy.reservation > 0; });
    const double base_rate = std::max(group.policy.reservation, 0.02 * scenario.get_capacity());
    for (std::uint64_t count = 1 + random.draw_below(3); count > 0; --count)
      text.insert(position, draw_class_table(random, count, base_rate, may_reserve));
  }
  return text;
}

}  // namespace tierq::campaign
