#include <fmt/format.h>

#include <cmath>

#include "base/config/unit_rate.h"
#include "base/config/units.h"
#include "bench/scenario/section_readers.h"
#include "bench/scenario/workload.h"
#include "control/client/tenant_change.h"
#include "server/s3/s3_limits.h"

namespace tierq::scenario {
namespace {

using config::Field;

constexpr std::size_t kMaxNameLength = 48;
constexpr std::size_t kMaxSizeClassCount = 32;
constexpr std::uint64_t kMaxObjectSize = 16 * kGiB;
constexpr double kMaxSkew = 10;
constexpr double kMaxCapacityMultiple = 1000;

void read_name(const Field& field, const Scenario& scenario, std::string& name) {
  if (!field.require().read_string(name)) return;
  const auto is_allowed = [](unsigned char letter) {
    return std::isalnum(letter) != 0 || letter == '-' || letter == '_' || letter == '.';
  };
  if (name.empty() || name.size() > kMaxNameLength || !std::ranges::all_of(name, is_allowed)) {
    field.reject(fmt::format("expected 1 to {} letters, digits, '-', '_' or '.'", kMaxNameLength));
  } else if (std::ranges::count(scenario.groups, name, &TenantGroup::name) > 0) {
    field.reject("another tenant group has this name");
  }
}

bool has_text(const Field& field, std::string_view expected) {
  std::string text;
  return field.is_string() && field.read_string(text) && text == expected;
}

void read_schedule(const Field& table, const Scenario& scenario, TenantGroup& group) {
  const Field on_off = table.get("on_off");
  if (const std::vector<Field> times = on_off.get_elements(); times.size() == 2) {
    OnOffCycle& cycle = group.on_off.emplace();
    times[0].read_duration(cycle.on_time, 1ms, kMaxDuration);
    times[1].read_duration(cycle.off_time, Duration::zero(), kMaxDuration);
  } else if (on_off.is_present()) {
    on_off.reject(R"(expected two durations, such as ["2s", "8s"])");
  }
  if (table.get("start").read_duration(group.start) && group.start >= scenario.duration) {
    table.get("start").reject("expected a time before the duration of " + config::format_duration(scenario.duration));
  }
  if (table.get("stop").read_duration(group.stop) && group.stop <= group.start) {
    table.get("stop").reject("expected a time after the start of " + config::format_duration(group.start));
  }
}

std::vector<SizeClass> read_sizes(const Field& field) {
  std::vector<SizeClass> sizes;
  double total_share = 0;
  for (const auto& [text, entry] : field.get_entries()) {
    SizeClass size;
    entry.read_number(size.request_share, 0, 1);
    const Result<std::uint64_t> byte_count = config::parse_size(text);
    if (!byte_count.ok()) {
      entry.reject(get_message(byte_count.status()));
    } else if (*byte_count < kMinStripePayloadSize || *byte_count > kMaxObjectSize) {
      entry.reject(fmt::format("expected an object size from {} to {}", config::format_size(kMinStripePayloadSize),
                               config::format_size(kMaxObjectSize)));
    } else if (size.request_share > 0) {
      size.modeled_size = *byte_count;
      total_share += size.request_share;
      sizes.push_back(size);
    }
  }
  // The tolerance admits three shares of 0.33.
  if (field.is_present() && std::abs(total_share - 1) > 0.011) {
    field.reject(fmt::format("the shares sum to {:g}, expected 1", total_share));
  } else if (sizes.size() > kMaxSizeClassCount) {
    field.reject(fmt::format("expected at most {} sizes", kMaxSizeClassCount));
  }
  if (sizes.empty()) return {{4 * kKiB, 0.7}, {512 * kKiB, 0.3}};
  for (SizeClass& size : sizes) size.request_share /= total_share;
  return sizes;
}

void read_request_mix(const Field& table, const Scenario& scenario, TenantGroup& group) {
  table.get("read_fraction").read_number(group.read_fraction, 0, 1);
  table.get("delete_fraction").read_number(group.delete_fraction, 0, 1);
  if (group.read_fraction + group.delete_fraction > 1 + 1e-9) {
    table.get("delete_fraction").reject(fmt::format("with read_fraction = {} the sum exceeds 1", group.read_fraction));
  }
  if (table.get("list_fraction").read_number(group.list_fraction, 0, 1) &&
      group.read_fraction + group.delete_fraction + group.list_fraction > 1 + 1e-9) {
    table.get("list_fraction")
        .reject(fmt::format("with read_fraction = {} and delete_fraction = {} the sum exceeds 1", group.read_fraction,
                            group.delete_fraction));
  }
  group.sizes = read_sizes(table.get("sizes"));
  for (const SizeClass& size : group.sizes) {
    if (scenario.protocol != Protocol::kS3 || size.modeled_size / scenario.size_scale <= s3::kMaxUploadSize) continue;
    table.get("sizes").reject(fmt::format("one S3 upload has at most {} real bytes; raise data.size_scale",
                                          config::format_size(s3::kMaxUploadSize)));
  }
  table.get("keys").read_integer(group.key_count, 1, 100'000'000);
  table.get("key_skew").read_number(group.key_skew, 0, kMaxSkew);
}

void read_load(const Field& table, const Scenario& scenario, TenantGroup& group) {
  group.saturate = has_text(table.get("load"), "saturate");
  if (!group.saturate) read_rate(table.get("load"), scenario, group.load);
  read_schedule(table, scenario, group);
  read_request_mix(table, scenario, group);
  std::uint32_t gateway_count = 0;
  if (!has_text(table.get("gateways"), "all") &&
      table.get("gateways").read_integer(gateway_count, 1, kMaxProcessCount)) {
    group.gateway_count = gateway_count;
  }
}

std::optional<ClassRate> read_class_rate(const Field& field, const Scenario& scenario) {
  if (std::string text; field.is_string() && field.read_string(text)) {
    if (const Result<double> fraction = config::parse_percentage(text); fraction.ok())
      return ClassRate{*fraction, true};
  }
  double units = 0;
  return read_rate(field, scenario, units) ? std::optional(ClassRate{units}) : std::nullopt;
}

}  // namespace

void read_class_groups(const Field& table, std::uint32_t owner_index, Scenario& scenario) {
  for (const Field& entry : table.get("classes").get_elements()) {
    TenantGroup& owner = scenario.groups[owner_index];
    TrafficClass definition{.reservation = read_class_rate(entry.get("reservation"), scenario).value_or(ClassRate{})};
    if (!has_text(entry.get("limit"), "none")) definition.limit = read_class_rate(entry.get("limit"), scenario);
    entry.get("weight").read_number(definition.weight, 0.001, 1'000'000);
    const Field name = entry.get("name").require();
    if (name.read_string(definition.name) && owner.policy.find_class_index(definition.name))
      name.reject("expected a name other than \"default\" and those of the group's other classes");
    owner.policy.classes.push_back(definition);
    if (const std::optional<std::string> error = find_class_error(owner.policy)) {
      name.reject(*error);
      return;
    }
    TenantGroup group{.name = fmt::format("{}/{}", owner.name, definition.name),
                      .count = owner.count,
                      .tenant_skew = owner.tenant_skew,
                      .policy = owner.policy.resolve_class(definition),
                      .gateway_switch_interval = owner.gateway_switch_interval,
                      .timeout = owner.timeout,
                      .retry = owner.retry,
                      .max_attempt_count = owner.max_attempt_count,
                      .owner_index = owner_index,
                      .class_name = definition.name};
    read_load(entry, scenario, group);
    if (owner.list_fraction > 0 || group.list_fraction > 0)
      (owner.list_fraction > 0 ? table : entry).get("list_fraction").reject("a group with classes cannot list");
    scenario.groups.push_back(std::move(group));
  }
}

bool read_rate(const Field& field, const Scenario& scenario, double& output) {
  double rate = 0;
  if (field.is_string()) {
    const auto parse_rate = [&](std::string_view text) -> Result<double> {
      if (const std::optional<double> units = config::parse_unit_rate(text)) return *units;
      const Result<double> fraction = config::parse_percentage(text);
      if (!fraction.ok()) return fraction.status();
      return *fraction * scenario.get_capacity();
    };
    if (!field.read_parsed(rate, parse_rate)) return false;
  } else if (!config::read_plain_rate(field, rate)) {
    return false;
  }
  if (rate > scenario.get_capacity() * kMaxCapacityMultiple) {
    return field.reject(fmt::format("expected at most {} times the capacity of {:.0f} I/O units per second",
                                    kMaxCapacityMultiple, scenario.get_capacity()));
  }
  output = rate;
  return true;
}

PolicyChange read_policy_change(const Field& table, const Scenario& scenario) {
  PolicyChange change;
  double number = 0;
  if (read_rate(table.get("reservation"), scenario, number)) change.reservation = number;
  const Field limit = table.get("limit");
  change.remove_limit = has_text(limit, "none");
  if (!change.remove_limit && read_rate(limit, scenario, number)) {
    change.limit = number;
    if (number == 0) limit.reject("expected a positive rate");
  }
  if (table.get("weight").read_number(number, 0.001, 1'000'000)) change.weight = number;
  Tier tier{};
  if (table.get("tier").read_choice(tier,
                                    {{"gold", Tier::kGold}, {"silver", Tier::kSilver}, {"bronze", Tier::kBronze}})) {
    change.tier = tier;
  }
  return change;
}

void check_limit(const Field& table, const TenantPolicy& policy) {
  if (!policy.limit || *policy.limit >= policy.reservation) return;
  table.get(table.get("limit").is_present() ? "limit" : "reservation")
      .reject(fmt::format("the limit of {:g} I/O units per second is below the reservation of {:g}", *policy.limit,
                          policy.reservation));
}

TenantGroup read_tenant_group(const Field& table, const Scenario& scenario) {
  TenantGroup group;
  read_name(table.get("name"), scenario, group.name);
  table.get("count").read_integer(group.count, 1, 100'000);
  table.get("tenant_skew").read_number(group.tenant_skew, 0, kMaxSkew);
  read_policy_change(table, scenario).apply_to(group.policy);
  check_limit(table, group.policy);
  table.get("burst").read_duration(group.policy.burst, Duration::zero(), 1h);
  read_load(table, scenario, group);
  table.get("gateway_switch_interval").read_duration(group.gateway_switch_interval, 1ms, kMaxDuration);
  table.get("timeout").read_duration(group.timeout, 1ms, 1h);
  table.get("retry").read_choice(
      group.retry,
      {{"none", RetryMode::kNone}, {"backoff", RetryMode::kBackoff}, {"immediate", RetryMode::kImmediate}});
  table.get("max_attempts").read_integer(group.max_attempt_count, 1, 250);
  return group;
}

}  // namespace tierq::scenario
