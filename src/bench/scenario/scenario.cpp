#include "bench/scenario/scenario.h"

#include <algorithm>
#include <array>
#include <tuple>

namespace tierq::scenario {

void PolicyChange::apply_to(TenantPolicy& policy) const {
  policy.reservation = reservation.value_or(policy.reservation);
  policy.weight = weight.value_or(policy.weight);
  policy.tier = tier.value_or(policy.tier);
  if (limit || remove_limit) policy.limit = limit;
}

double Scenario::get_capacity() const {
  return static_cast<double>(node_count) * disks_per_node / to_seconds(get_actual_profile().get_unit_cost());
}

std::uint32_t Scenario::get_process_count(Role role) const {
  return std::array{node_count, gateway_count / threads_per_gateway, controller_count,
                    client_count}[static_cast<std::size_t>(role)];
}

std::vector<Step> list_steps(const Scenario& scenario) {
  std::vector<Step> steps;
  for (std::uint32_t index = 0; index < scenario.events.size(); ++index) {
    const Event& event = scenario.events[index];
    Duration time = event.at;
    for (std::uint32_t repetition = 0; repetition < event.repeat_count && time < scenario.duration; ++repetition) {
      steps.push_back({.time = time, .event_index = index, .repetition = repetition});
      if (event.duration && time + *event.duration < scenario.duration) {
        steps.push_back({.time = time + *event.duration, .event_index = index, .repetition = repetition, .undo = true});
      }
      time += event.interval;
    }
  }
  std::ranges::sort(steps, {}, [](const Step& step) { return std::tuple(step.time, !step.undo, step.event_index); });
  return steps;
}

TenantPolicy resolve_class_policy(const TenantPolicy& policy, const std::string& name) {
  return policy.resolve_class(policy.list_classes().at(policy.find_class_index(name).value_or(0)));
}

std::vector<history::PolicyChange> list_group_policies(const Scenario& scenario, std::uint32_t group_index) {
  const TenantGroup& group = scenario.groups[group_index];
  group_index = group.owner_index.value_or(group_index);
  std::vector<history::PolicyChange> policies{{.policy = scenario.groups[group_index].policy}};
  for (const Step& step : list_steps(scenario)) {
    const Event& event = scenario.events[step.event_index];
    if (event.action != Action::kSetTenants || event.change.group_index != group_index || event.change.expects_refusal)
      continue;
    policies.push_back({.from = step.time, .policy = policies.back().policy});
    event.change.apply_to(policies.back().policy);
  }
  if (!group.owner_index) return policies;
  for (history::PolicyChange& change : policies) change.policy = resolve_class_policy(change.policy, group.class_name);
  return policies;
}

std::string_view get_action_name(Action action) {
  constexpr auto kNames = std::to_array<std::string_view>({"kill", "pause", "partition", "slow_disk", "fail_disk",
                                                           "corrupt", "drop_feedback", "clock_skew", "add_nodes",
                                                           "set_tenants", "scrub", "slow_network"});
  return kNames[static_cast<std::size_t>(action)];
}

std::string_view get_role_name(Role role) {
  constexpr auto kNames = std::to_array<std::string_view>({"node", "gateway", "controller", "client"});
  return kNames[static_cast<std::size_t>(role)];
}

}  // namespace tierq::scenario
