#include "cli/config/policy_values.h"

#include <absl/strings/numbers.h>

#include <boost/algorithm/string/predicate.hpp>
#include <cmath>

#include "base/config/unit_rate.h"
#include "base/config/units.h"
#include "control/placement/price.h"

namespace tierq::config {
namespace {

bool is_none(std::string_view text) { return boost::algorithm::iequals(text, "none"); }

std::optional<double> parse_number(std::string_view text) {
  double number = 0;
  const bool is_valid = absl::SimpleAtod(std::string(text), &number) && std::isfinite(number) && number >= 0;
  return is_valid ? std::optional(number) : std::nullopt;
}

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
  if (const std::optional<double> units = parse_unit_rate(text)) return *units;
  if (const std::optional<double> units = parse_number(text)) {
    if (Status status = check_plain_rate(*units); !status.ok()) return status;
    return *units;
  }
  const std::string complete_text = get_rate_text(text);
  const std::size_t separator = complete_text.find('@');
  const Result<std::uint64_t> size = parse_size(complete_text.substr(separator + 1));
  if (separator != std::string::npos && size.ok() && Layout::for_size(*size).is_valid()) {
    const std::string_view rate = std::string_view(complete_text).substr(0, separator);
    const double read_units = get_object_read_units(cluster.disk_profile, *size);
    if (const auto read_count = parse_number(rate.substr(0, rate.size() - (rate.ends_with("/s") ? 2 : 0)))) {
      return *read_count * read_units;
    }
    if (const Result<std::uint64_t> bandwidth = parse_bandwidth(rate); bandwidth.ok() && *size > 0) {
      return static_cast<double>(*bandwidth) / static_cast<double>(*size) * read_units;
    }
  }
  return absl::InvalidArgumentError(
      "expected I/O units per second (5000), a share of the capacity (10%), or reads (100/s, 50MB/s), optionally of a "
      "size (100/s@512KiB)");
}

std::string get_rate_text(std::string_view text) {
  if (parse_number(text) || parse_unit_rate(text) || is_none(text)) return {};
  if (!text.ends_with("/s")) return std::string(text);
  return std::string(text) + (parse_bandwidth(text).ok() ? "@1MiB" : "@4KiB");
}

Result<std::optional<std::uint64_t>> parse_quota(std::string_view text) {
  if (is_none(text)) return std::nullopt;
  return parse_size(text);
}

Result<std::optional<double>> parse_limit(std::string_view text, const ClusterStatus& cluster) {
  if (is_none(text)) return std::nullopt;
  return parse_rate(text, cluster);
}

Result<ClassRate> parse_class_rate(std::string_view text, const ClusterStatus& cluster) {
  if (const Result<double> fraction = parse_percentage(text); fraction.ok()) return ClassRate{*fraction, true};
  const Result<double> units = parse_rate(text, cluster);
  return units.ok() ? Result<ClassRate>(ClassRate{*units}) : units.status();
}

Result<std::optional<ClassRate>> parse_class_limit(std::string_view text, const ClusterStatus& cluster) {
  if (is_none(text)) return std::nullopt;
  return parse_class_rate(text, cluster);
}

}  // namespace tierq::config
