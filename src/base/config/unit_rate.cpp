#include "base/config/unit_rate.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <cmath>
#include <string>

namespace tierq::config {

std::optional<double> parse_unit_rate(std::string_view text) {
  constexpr std::string_view kUnit = "units/s";
  if (!text.ends_with(kUnit)) return std::nullopt;
  text.remove_suffix(kUnit.size());
  double rate = 0;
  const bool is_valid = absl::SimpleAtod(std::string(text), &rate) && std::isfinite(rate) && rate >= 0;
  return is_valid ? std::optional(rate) : std::nullopt;
}

Status check_plain_rate(double rate) {
  if (rate <= 0 || rate >= 1) return absl::OkStatus();
  return absl::InvalidArgumentError(fmt::format(
      R"(a rate below 1 needs a unit: write "{:g}%" for a share of the capacity, or "{} units/s")", 100 * rate, rate));
}

bool read_plain_rate(const Field& field, double& rate) {
  if (!field.read_number(rate)) return false;
  const Status status = check_plain_rate(rate);
  return status.ok() || field.reject(get_message(status));
}

}  // namespace tierq::config
