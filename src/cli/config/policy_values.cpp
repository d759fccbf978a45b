#include "cli/config/policy_values.h"

#include <absl/strings/numbers.h>

#include <boost/algorithm/string/predicate.hpp>
#include <cmath>

#include "base/config/units.h"
#include "control/placement/price.h"

namespace tierq::config {
namespace {

// The I/O units of reading one object. All stripes but the last have the same price.
double get_object_read_units(const DiskProfile& profile, std::uint64_t size) {
  const Layout layout = Layout::for_size(size);
  const std::uint32_t last_stripe = layout.get_stripe_count() - 1;
  return (last_stripe * to_io_units(profile, get_read_price(profile, layout, 0))) +
         to_io_units(profile, get_read_price(profile, layout, last_stripe));
}

}  // namespace

Result<Tier> parse_tier(std::string_view text) {
  for (std::size_t index = 0; index < kTierNames.size(); ++index) {
    if (boost::algorithm::iequals(kTierNames.at(index), text)) return static_cast<Tier>(index);
  }
  return absl::InvalidArgumentError("expected gold, silver or bronze");
}

Result<double> parse_rate(std::string_view text, const ClusterStatus& cluster) {
  if (const Result<double> fraction = parse_percentage(text); fraction.ok()) {
    if (cluster.capacity > 0) return *fraction * cluster.capacity;
    return absl::InvalidArgumentError("a percentage needs a capacity, and no node is up");
  }
  const std::size_t separator = text.find('@');
  double number = 0;
  if (absl::SimpleAtod(std::string(text.substr(0, separator)), &number) && std::isfinite(number) && number >= 0) {
    if (separator == std::string::npos) return number;
    const Result<std::uint64_t> size = parse_size(text.substr(separator + 1));
    if (size.ok() && Layout::for_size(*size).is_valid())
      return number * get_object_read_units(cluster.disk_profile, *size);
  }
  return absl::InvalidArgumentError(
      "expected I/O units per second (5000), a share of the capacity (10%) or reads per second at a size (200@512KiB)");
}

Result<std::optional<double>> parse_limit(std::string_view text, const ClusterStatus& cluster) {
  if (boost::algorithm::iequals(text, "none")) return std::nullopt;
  return parse_rate(text, cluster);
}

}  // namespace tierq::config
