#include "scheduling/registry/policies.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <set>
#include <vector>

#include "base/config/units.h"
#include "control/client/map_client.h"
#include "control/client/settings.h"
#include "scheduling/baseline/dmclock.h"
#include "scheduling/baseline/fifo.h"
#include "scheduling/policy/conversions.h"
#include "scheduling/tierq_policy/tierq_policy.h"

namespace tierq {
namespace {

constexpr std::uint64_t kMinSliceSize = 4 * kKiB;
constexpr std::uint64_t kMaxSliceSize = kGiB;
constexpr double kMinFraction = 0.001;

// dmClock's slice in default slices: the highest repair rate whose p99 is within 10% of its best
// (journal/083-dmclock-tags-per-gateway.md).
constexpr double kDmClockSliceFactor = 2;

// The shortest slice that reaches tierq's repair rate, and the longest credit that leaves the floor in every window
// (journal/281-strongest-baseline.md).
constexpr double kSelectSliceFactor = 1.5;
constexpr Duration kSelectCredit = 500ms;

enum class Kind : std::uint8_t { kTierq, kFifo, kThrottle, kDmClock, kDmClockSelect };

// In the order of `Kind`.
constexpr std::array<std::string_view, 5> kNames{"tierq", "fifo", "throttle", "dmclock", "dmclock-select"};

struct Parameters {
  TierqOptions options;

  // Above the 15% floor by what a window's edges and gaps in a disk's repair queue cut off, so that a baseline can
  // keep that promise.
  double share = 0.16;

  std::optional<double> ceiling;
  std::uint32_t gateway_count = 1;
};

class BaselinePolicy final : public Policy {
 public:
  BaselinePolicy(Kind kind, const Parameters& parameters) : kind_(kind), parameters_(parameters) {}

  [[nodiscard]] std::unique_ptr<IoScheduler> make_io_scheduler(const DiskProfile& profile,
                                                               Runtime& /*runtime*/) const override {
    const bool is_select = kind_ == Kind::kDmClockSelect;
    const double slice_factor = is_select ? kSelectSliceFactor : kind_ == Kind::kDmClock ? kDmClockSliceFactor : 1;
    const std::uint64_t slice_size = parameters_.options.slice_size.value_or(
        static_cast<std::uint64_t>(static_cast<double>(get_default_slice_size(profile)) * slice_factor));
    if (is_dmclock()) {
      return std::make_unique<baseline::DmClockScheduler>(baseline::DmClockScheduler::BackgroundClass{
          .slice_size = slice_size,
          .share = parameters_.share,
          .ceiling = parameters_.ceiling.value_or(is_select ? 1 : parameters_.share),
          .max_credit = is_select ? kSelectCredit : Duration::zero()});
    }
    return std::make_unique<baseline::FifoScheduler>(
        slice_size, kind_ == Kind::kThrottle ? std::optional(parameters_.share) : std::nullopt);
  }

  [[nodiscard]] std::unique_ptr<Admission> make_admission(MapClient& maps, Runtime& runtime) const override {
    if (!is_dmclock()) return std::make_unique<baseline::OpenAdmission>();
    return std::make_unique<baseline::DmClockAdmission>(
        runtime, maps.get_map().disk_profile, runtime.get_random().draw_bits(),
        kind_ == Kind::kDmClockSelect ? std::optional(parameters_.gateway_count) : std::nullopt);
  }

  [[nodiscard]] ShardSelection get_shard_selection() const override {
    return kind_ == Kind::kDmClockSelect ? ShardSelection::kLeastLoaded : ShardSelection::kDataFirst;
  }

 private:
  [[nodiscard]] bool is_dmclock() const { return kind_ == Kind::kDmClock || kind_ == Kind::kDmClockSelect; }

  Kind kind_;
  Parameters parameters_;
};

Status parse_slice_size(const std::string& text, std::optional<std::uint64_t>& slice_size) {
  const Result<std::uint64_t> size = config::parse_size(text);
  if (!size.ok()) return size.status();
  if (*size < kMinSliceSize || *size > kMaxSliceSize) {
    return absl::InvalidArgumentError(fmt::format("expected a size from {} to {}", config::format_size(kMinSliceSize),
                                                  config::format_size(kMaxSliceSize)));
  }
  slice_size = *size;
  return absl::OkStatus();
}

Status parse_fraction(const std::string& text, double& fraction) {
  if (absl::SimpleAtod(text, &fraction) && fraction >= kMinFraction && fraction <= 1) return absl::OkStatus();
  return absl::InvalidArgumentError(fmt::format("expected a number from {} to 1", kMinFraction));
}

Status set_parameter(Kind kind, const std::string& key, const std::string& value, Parameters& parameters) {
  if (key == "slice") return parse_slice_size(value, parameters.options.slice_size);
  if (kind == Kind::kFifo) return absl::InvalidArgumentError("unknown parameter; expected slice");
  if (kind != Kind::kTierq) {
    if (key == "share") return parse_fraction(value, parameters.share);
    if (kind == Kind::kThrottle) return absl::InvalidArgumentError("unknown parameter; expected slice or share");
    if (key == "ceiling") return parse_fraction(value, parameters.ceiling.emplace());
    if (kind == Kind::kDmClock)
      return absl::InvalidArgumentError("unknown parameter; expected slice, share or ceiling");
    if (key != "gateways")
      return absl::InvalidArgumentError("unknown parameter; expected slice, share, ceiling or gateways");
    if (absl::SimpleAtoi(value, &parameters.gateway_count) && parameters.gateway_count > 0) return absl::OkStatus();
    return absl::InvalidArgumentError("expected a positive integer");
  }
  if (key == "repair_ceiling") return parse_fraction(value, parameters.options.repair_ceiling);
  if (key == "repair_rate") return parse_fraction(value, parameters.options.repair_rate);
  return absl::InvalidArgumentError("unknown parameter; expected slice, repair_ceiling or repair_rate");
}

}  // namespace

Result<std::unique_ptr<Policy>> make_policy(std::string_view name) {
  const std::size_t colon = name.find(':');
  const auto* const position = std::ranges::find(kNames, name.substr(0, colon));
  if (position == kNames.end()) {
    return absl::InvalidArgumentError(
        fmt::format("unknown policy \"{}\"; expected one of {}", name.substr(0, colon), fmt::join(kNames, ", ")));
  }
  const auto kind = static_cast<Kind>(position - kNames.begin());

  Parameters parameters;
  std::vector<std::string> assignments;
  if (colon != std::string_view::npos) assignments = absl::StrSplit(std::string(name.substr(colon + 1)), ',');
  std::set<std::string> keys;
  for (const std::string& assignment : assignments) {
    const std::pair<std::string, std::string> parts = absl::StrSplit(assignment, absl::MaxSplits('=', 1));
    const Status status = keys.insert(parts.first).second ? set_parameter(kind, parts.first, parts.second, parameters)
                                                          : absl::InvalidArgumentError("the parameter is repeated");
    if (!status.ok()) {
      return absl::InvalidArgumentError(
          fmt::format("policy {}, parameter \"{}\": {}", *position, assignment, get_message(status)));
    }
  }
  if (const TierqOptions& options = parameters.options;
      options.repair_ceiling < std::max(kRepairFloor, options.repair_rate)) {
    return absl::InvalidArgumentError(
        fmt::format("policy {}: repair_ceiling = {} is below the repair floor of {} or repair_rate = {}", *position,
                    options.repair_ceiling, kRepairFloor, options.repair_rate));
  }
  if (kind == Kind::kTierq) return std::make_unique<TierqPolicy>(parameters.options);
  return std::make_unique<BaselinePolicy>(kind, parameters);
}

std::string add_gateway_count(const std::string& name, std::uint32_t gateway_count) {
  if (!name.starts_with("dmclock-select") || name.find("gateways=") != std::string::npos) return name;
  return fmt::format("{}{}gateways={}", name, name.find(':') == std::string::npos ? ':' : ',', gateway_count);
}

}  // namespace tierq
