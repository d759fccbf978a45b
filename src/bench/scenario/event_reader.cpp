#include <fmt/format.h>

#include "base/config/units.h"
#include "bench/scenario/section_readers.h"

namespace tierq::scenario {
namespace {

using config::Field;

template <typename Enum>
void read_enum(const Field& field, Enum& output, std::string_view (*get_name)(Enum)) {
  field.read_parsed(output, [&](std::string_view text) -> Result<Enum> {
    std::vector<std::string_view> names;
    for (int value = 0; value <= static_cast<int>(Enum::kMaxValue); ++value) {
      names.push_back(get_name(static_cast<Enum>(value)));
      if (names.back() == text) return static_cast<Enum>(value);
    }
    return absl::InvalidArgumentError(fmt::format("expected one of: {}", fmt::join(names, ", ")));
  });
}

bool accepts_role(Action action, Role role) {
  switch (action) {
    case Action::kKill:
    case Action::kPause:
    case Action::kPartition:
    case Action::kClockSkew:
    case Action::kSlowNetwork:
      return true;
    case Action::kDropFeedback:
      return role == Role::kNode || role == Role::kGateway;
    default:
      return role == Role::kNode;
  }
}

void read_targets(const Field& table, Event& event) {
  read_enum(table.get("role"), event.role, get_role_name);
  if (!accepts_role(event.action, event.role)) {
    table.get("role").reject(fmt::format("the action {} does not apply to this role", get_action_name(event.action)));
  }
  const Field count = table.get("count");
  if (!count.is_string()) {
    count.read_integer(event.count.emplace(1), 1, 1'000'000);
    return;
  }
  count.read_choice<std::optional<std::uint32_t>>(event.count, {{"all", std::nullopt}});
  if (event.action == Action::kCorrupt || event.action == Action::kAddNodes) {
    count.reject(fmt::format("the action {} needs a number", get_action_name(event.action)));
  }
}

void read_timing(const Field& table, const Scenario& scenario, Event& event) {
  if (table.get("at").require().read_duration(event.at) && event.at >= scenario.duration) {
    table.get("at").reject("expected a time before the duration of " + config::format_duration(scenario.duration));
  }
  if (Duration duration{}; table.get("duration").read_duration(duration, 1ms, kMaxDuration)) {
    event.duration = duration;
    if (!has_undo(event.action)) {
      table.get("duration").reject(fmt::format("the action {} cannot be undone", get_action_name(event.action)));
    }
  }
  table.get("repeat").read_integer(event.repeat_count, 1, 10'000);
  table.get("interval").read_duration(event.interval, 1ms, kMaxDuration);
  if (event.repeat_count > 1) table.get("interval").require();
  table.get("same_targets").read_bool(event.same_targets);
}

void read_disk_state(const Field& field, Event& event) {
  field.read_choice(event.disk_state,
                    {{"same", DiskState::kSame}, {"empty", DiskState::kEmpty}, {"stale", DiskState::kStale}});
  if (event.disk_state == DiskState::kSame) return;
  if (!event.duration) field.reject("disk_state applies to the restart, which needs a duration");
}

void read_link_fault(const Field& table, LinkFault& fault) {
  table.get("round_trip").read_duration(fault.round_trip, Duration::zero(), 10s);
  table.get("loss").read_number(fault.loss_probability, 0, 0.9);
  if (!table.get("round_trip").is_present() && !table.get("loss").is_present()) {
    table.get("action").reject("expected at least one of the keys round_trip and loss");
  }
}

void read_tenant_change(const Field& table, const Scenario& scenario, Event& event) {
  event.change = read_policy_change(table, scenario);
  const PolicyChange& change = event.change;
  if (!change.reservation && !change.limit && !change.remove_limit && !change.weight && !change.tier) {
    table.get("action").reject("expected at least one of the keys reservation, limit, weight and tier");
  }
  table.get("expect_refusal").read_bool(event.change.expects_refusal);
  std::string name;
  if (!table.get("name").require().read_string(name)) return;
  const auto group = std::ranges::find(scenario.groups, name, &TenantGroup::name);
  if (group == scenario.groups.end()) {
    table.get("name").reject("no tenant group has this name");
  } else {
    event.change.group_index = static_cast<std::uint32_t>(group - scenario.groups.begin());
  }
}

}  // namespace

Event read_event(const Field& table, const Scenario& scenario) {
  Event event;
  read_enum(table.get("action").require(), event.action, get_action_name);
  read_targets(table, event);
  read_timing(table, scenario, event);

  // Another action's key stays unread, and is therefore reported as unknown.
  if (event.action == Action::kKill) read_disk_state(table.get("disk_state"), event);
  if (event.action == Action::kPartition) table.get("one_way").read_bool(event.one_way);
  if (event.action == Action::kSlowDisk) table.get("factor").read_number(event.factor, 1, 1'000'000);
  if (event.action == Action::kDropFeedback) table.get("probability").read_number(event.probability, 0, 1);
  if (event.action == Action::kClockSkew) table.get("offset").read_duration(event.offset, Duration::min());
  if (event.action == Action::kSlowNetwork) read_link_fault(table, event.link_fault);
  if (event.action == Action::kSetTenants) read_tenant_change(table, scenario, event);
  return event;
}

}  // namespace tierq::scenario
