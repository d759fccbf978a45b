#include "base/config/units.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <span>

namespace tierq::config {
namespace {

struct Unit {
  std::string_view suffix;
  std::uint64_t factor;
};

struct Dimension {
  std::span<const Unit> units;  // By descending factor.
  std::uint64_t maximum;
  std::string_view expected;
};

constexpr std::uint64_t kBillion = 1'000'000'000;
constexpr std::uint64_t kDay = 86'400 * kBillion;
constexpr std::uint64_t kPiB = kGiB * kMiB;

constexpr auto kDurationUnits = std::to_array<Unit>({{"d", kDay},
                                                     {"h", 3600 * kBillion},
                                                     {"m", 60 * kBillion},
                                                     {"s", kBillion},
                                                     {"ms", 1'000'000},
                                                     {"us", 1000},
                                                     {"ns", 1}});
constexpr auto kSizeUnits = std::to_array<Unit>({{"PiB", kPiB},
                                                 {"PB", 1'000'000 * kBillion},
                                                 {"TiB", 1024 * kGiB},
                                                 {"TB", 1000 * kBillion},
                                                 {"GiB", kGiB},
                                                 {"GB", kBillion},
                                                 {"MiB", kMiB},
                                                 {"MB", 1'000'000},
                                                 {"KiB", kKiB},
                                                 {"kB", 1000},
                                                 {"KB", 1000},
                                                 {"B", 1}});
constexpr auto kPercentageUnits = std::to_array<Unit>({{"%", kBillion}});

constexpr Dimension kDuration{kDurationUnits, 3650 * kDay,
                              R"(a duration with a unit (ns, us, ms, s, m, h, d), such as "0.5ms" or "10s")"};
constexpr Dimension kSize{kSizeUnits, 1024 * kPiB,
                          R"(a size with a unit (B, kB, MB, GB, TB, PB, KiB, MiB, GiB, TiB, PiB), such as "4KiB")"};
constexpr Dimension kPercentage{kPercentageUnits, 1'000'000 * kBillion, R"(a percentage such as "30%")"};

std::string format_quantity(std::uint64_t value, const Dimension& dimension) {
  const auto unit = std::ranges::find_if(dimension.units, [&](const Unit& item) { return value % item.factor == 0; });
  return fmt::format("{}{}", value / unit->factor, unit->suffix);
}

// Integer arithmetic keeps "0.1s" exact. The result is rounded to the nearest base unit.
Result<std::uint64_t> parse_quantity(std::string_view text, const Dimension& dimension) {
  constexpr std::size_t kMaxNumberLength = 20;
  const std::string_view number = text.substr(0, text.find_first_not_of("0123456789."));
  std::string_view suffix = text.substr(number.size());
  if (suffix.starts_with(' ')) suffix.remove_prefix(1);
  const auto unit = std::ranges::find(dimension.units, suffix, &Unit::suffix);
  if (unit == dimension.units.end() || number.empty() || number == "." || number.size() > kMaxNumberLength ||
      std::ranges::count(number, '.') > 1) {
    return absl::InvalidArgumentError(fmt::format("expected {}", dimension.expected));
  }
  __uint128_t numerator = 0;
  __uint128_t denominator = 1;
  bool in_fraction = false;
  for (const char character : number) {
    if (character == '.') {
      in_fraction = true;
      continue;
    }
    numerator = (numerator * 10) + (character - '0');
    if (in_fraction) denominator *= 10;
  }
  const __uint128_t value = ((numerator * unit->factor) + (denominator / 2)) / denominator;
  if (value > dimension.maximum) {
    return absl::InvalidArgumentError("expected at most " + format_quantity(dimension.maximum, dimension));
  }
  return static_cast<std::uint64_t>(value);
}

}  // namespace

Result<Duration> parse_duration(std::string_view text) {
  const Result<std::uint64_t> nanoseconds = parse_quantity(text, kDuration);
  if (!nanoseconds.ok()) return nanoseconds.status();
  return Duration(*nanoseconds);
}

Result<Duration> parse_signed_duration(std::string_view text) {
  if (!text.starts_with('-')) return parse_duration(text);
  const Result<Duration> magnitude = parse_duration(text.substr(1));
  return magnitude.ok() ? -*magnitude : magnitude;
}

Result<std::uint64_t> parse_size(std::string_view text) { return parse_quantity(text, kSize); }

Result<std::uint64_t> parse_bandwidth(std::string_view text) {
  if (text.ends_with("/s")) {
    const Result<std::uint64_t> size = parse_size(text.substr(0, text.size() - 2));
    if (size.ok() && *size > 0) return *size;
  }
  return absl::InvalidArgumentError(R"(expected a positive size per second, such as "200MB/s" or "1GiB/s")");
}

Result<double> parse_percentage(std::string_view text) {
  const Result<std::uint64_t> billionths = parse_quantity(text, kPercentage);
  if (!billionths.ok()) return billionths.status();
  return static_cast<double>(*billionths) / (100.0 * kBillion);
}

std::string format_duration(Duration duration) {
  if (duration == Duration::zero()) return "0s";
  return (duration < Duration::zero() ? "-" : "") + format_quantity(std::chrono::abs(duration).count(), kDuration);
}

std::string format_size(std::uint64_t byte_count) {
  return byte_count == 0 ? "0B" : format_quantity(byte_count, kSize);
}

}  // namespace tierq::config
