#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>

#include "base/random.h"
#include "bench/scenario/parser.h"
#include "bench/scenario/workload.h"
#include "control/placement/price.h"
#include "scheduling/campaign/scenario_generator.h"

namespace tierq::campaign {

std::string hide_client_timeouts(std::string text) {
  const std::size_t position = text.find("protocol = ");
  return text.replace(position, text.find('\n', position) - position, "protocol = \"s3\"\nannounce_timeouts = false");
}

std::string add_transfer_tenant(std::string text, std::uint64_t seed) {
  constexpr std::array<std::uint64_t, 4> kSizes = {3 * kMiB, 6 * kMiB, 16 * kMiB, 40 * kMiB};
  const scenario::Scenario scenario = scenario::parse_scenario(text, "generated.toml").value();
  Random random(mix_bits(seed) + 1);
  const double capacity = scenario.get_capacity();
  double free_rate = 0.795 * capacity;
  Duration start_time = scenario.duration;
  for (const scenario::TenantGroup& group : scenario.groups) {
    free_rate -= group.owner_index ? 0 : group.policy.reservation;
    if (group.name != "solo") start_time = std::min(start_time, group.start);
  }
  const double reservation = std::clamp(free_rate, 0.005 * capacity, 0.1 * capacity);
  const bool is_write = random.draw_bool(0.5);
  const auto get_seconds = [&](std::uint64_t size) {
    const Cost price = scenario::get_object_price(scenario.disk_profile, Layout::for_size(size), is_write);
    return to_io_units(scenario.disk_profile, price) / reservation;
  };
  std::size_t size_index = random.draw_below(kSizes.size());
  while (size_index > 0 && get_seconds(kSizes.at(size_index)) > 1) --size_index;
  const std::uint64_t size = kSizes.at(size_index);
  const double timeout_seconds = std::max(std::ceil(4 * get_seconds(size)), random.draw_bool(0.5) ? 3.0 : 7.0);
  text += fmt::format(
      "\n[[tenants]]\nname = \"{}\"\ntier = \"gold\"\nreservation = \"{:.3f} units/s\"\nload = \"{:.3f} units/s\"\n"
      "read_fraction = {}\nsizes = {{ \"{}MiB\" = 1 }}\nkeys = 50\nkey_skew = 0.0\nstart = \"{}ms\"\n"
      "timeout = \"{}s\"\nretry = \"none\"\n",
      kTransferTenantName, reservation, 3 * reservation, is_write ? 0 : 1, size / kMiB, start_time / 1ms,
      timeout_seconds);
  if (random.draw_bool(0.7)) text += fmt::format("limit = \"{:.3f} units/s\"\n", 1.4 * reservation);
  return text;
}

}  // namespace tierq::campaign
