#include "bench/report/format.h"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <array>
#include <cmath>

namespace tierq::report {
namespace {

// Three significant digits, without an exponent.
std::string format_significant(double value) {
  return fmt::format("{:.{}f}", value, value >= 99.95 || value == 0 ? 0 : value >= 9.995 ? 1 : 2);
}

}  // namespace

std::string_view get_status_name(check::PromiseStatus status) {
  constexpr std::array kNames = {"not_exercised", "held", "broken"};
  return kNames[static_cast<std::size_t>(status)];
}

std::string_view get_outcome_name(history::Outcome outcome) {
  using enum history::Outcome;
  switch (outcome) {
    case kOk:
      return "ok";
    case kNotFound:
      return "not_found";
    case kBusy:
    case kBusyWithoutDelay:
      return "busy";
    case kTimeout:
    case kCancelled:
      return "timeout";
    case kError:
    case kDisconnected:
    case kCorrupt:
      break;
  }
  return "error";
}

std::string describe_fault(const history::Fault& fault) {
  using enum history::Action;
  constexpr std::array kActions = {"kill", "pause",       "partition",     "slow",
                                   "fail", "corrupt",     "drop feedback", "clock skew",
                                   "add",  "set tenants", "scrub",         "slow network of"};
  constexpr std::array kRoles = {"node", "gateway", "controller", "client"};
  static_assert(kActions.size() == static_cast<std::size_t>(kMaxValue) + 1);
  const std::string_view action = kActions[static_cast<std::size_t>(fault.action)];
  const std::string_view role = kRoles[static_cast<std::size_t>(fault.role)];
  if (fault.disks.size() == 1) return fmt::format("{} disk {}/{}", action, fault.disks[0].node, fault.disks[0].index);
  if (!fault.disks.empty()) return fmt::format("{} {} disks", action, fault.disks.size());
  if (fault.targets.empty() || fault.action == kDropFeedback || fault.action == kSetTenants) return std::string(action);
  if (fault.targets.size() == 1) return fmt::format("{} {} {}", action, role, fault.targets[0]);
  return fmt::format("{} {} {}s", action, fault.targets.size(), role);
}

std::string format_milliseconds(double milliseconds) {
  if (std::isnan(milliseconds)) return "-";
  return std::isinf(milliseconds) ? "infinite" : format_significant(milliseconds) + " ms";
}

std::string format_seconds(std::optional<double> seconds) {
  if (!seconds) return "-";
  return *seconds < 3600 ? fmt::format("{:.1f} s", *seconds) : fmt::format("{:.1f} h", *seconds / 3600);
}

std::string format_percentage(double fraction) { return fmt::format("{:.1f}%", 100 * fraction); }

std::string format_bytes(double byte_count) {
  constexpr std::array kUnits = {"B", "kB", "MB", "GB", "TB", "PB"};
  std::size_t unit = 0;
  for (; byte_count >= 999.5 && unit + 1 < kUnits.size(); ++unit) byte_count /= 1000;
  return fmt::format("{} {}", format_significant(byte_count), kUnits[unit]);
}

std::string format_count(double count) { return fmt::format("{}", fmt::group_digits(std::llround(count))); }

std::string format_window(std::optional<history::Interval> window) {
  if (!window) return "-";
  if (window->get_length() < 100ms) return format_seconds(to_seconds(window->begin));
  return fmt::format("{:.1f}-{:.1f} s", to_seconds(window->begin), to_seconds(window->end));
}

std::string escape_html(std::string_view text) {
  return absl::StrReplaceAll(std::string(text),
                             {{"&", "&amp;"}, {"<", "&lt;"}, {">", "&gt;"}, {"\"", "&quot;"}, {"'", "&#39;"}});
}

}  // namespace tierq::report
