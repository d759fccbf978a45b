#include "scheduling/campaign/scenario_builder.h"

#include <algorithm>
#include <numeric>

namespace tierq::campaign {

int ScenarioBuilder::draw_integer(int minimum, int maximum) {
  return minimum + static_cast<int>(random_.draw_below(maximum - minimum + 1));
}

void ScenarioBuilder::add_percentage(std::string_view key, double value) {
  add_string(key, fmt::format("{:.3f}", value), "%");
}

bool ScenarioBuilder::add_duration() {
  const bool has_solo_start = random_.draw_bool(0.1);
  load_start_seconds_ = has_solo_start ? 9 : 0;
  duration_seconds_ = load_start_seconds_ + draw_integer(33, 42);  // `weight` is judged over 30 s.
  add_string("duration", duration_seconds_, "s");
  return has_solo_start;
}

void ScenarioBuilder::add_cluster_table() {
  loss_budget_ = std::min(2, node_count_ - 9);  // Repair needs nine nodes.
  text_ += "\n[cluster]\n";
  add_value("nodes", node_count_);
  add_value("disks_per_node", disks_per_node_);
  add_value("gateways", gateway_count_);
  add_string("protocol", draw_choice({"native", "native", "native", "s3"}));
  if (node_count_ > 12 && random_.draw_bool(0.2)) add_value("scatter_width", draw_integer(11, node_count_ - 1));
  if (random_.draw_bool(0.8)) add_string("out_timeout", draw_choice({1, 2, 8}), "s");
  if (random_.draw_bool(0.1)) add_string("repair_deadline", draw_choice({20, 120}), "s");
  add_rare_value("clients", {1, 3, 6});
  add_rare_value("controllers", {3, 7});
  add_rare_value("sign_payloads", {false});
}

double ScenarioBuilder::add_solo_group() {
  const double load = 100 * 140 / capacity_;
  text_ += "\n[[tenants]]\nname = \"solo\"\nread_fraction = 1.0\nsizes = { \"4KiB\" = 1 }\n";
  add_tier();
  add_percentage("load", load);
  add_percentage("reservation", 2 * load);
  return 2 * load;
}

std::vector<double> ScenarioBuilder::draw_reservations(double total_reservation) {
  std::vector<double> parts(draw_integer(2, 5));
  for (double& part : parts) part = draw_integer(0, 4);
  parts[0] = std::max(parts[0], 1.0);
  const double sum = std::reduce(parts.begin(), parts.end());
  for (double& part : parts) part = total_reservation * part / sum;
  return parts;
}

void ScenarioBuilder::begin_group(const GroupPlan& group) {
  text_ += "\n[[tenants]]\n";
  add_string("name", "group", std::to_string(groups_.size()));
  add_value("count", group.tenant_count);
  add_value("tenant_skew", group.tenant_skew);
  add_tier();
  add_percentage("reservation", group.reservation);
  add_value("weight", draw_integer(1, 16));
  groups_.emplace_back(group).has_limit = random_.draw_bool(0.35);
  if (groups_.back().has_limit) {
    add_percentage("limit", group.base_rate * draw_choice({1.0, 1.2, 1.5, 3.0}));
    add_string("burst", draw_choice({100, 1000, 1000, 3000}), "ms");
  }
  group.saturates ? add_string("load", "saturate")
                  : add_percentage("load", group.base_rate * draw_choice({0.3, 0.7, 0.95, 1.1, 1.5, 3.0}));
  add_demand_schedule();
}

void ScenarioBuilder::end_group(int key_count) {
  add_value("keys", key_count);
  add_value("key_skew", groups_.back().saturates && random_.draw_bool(0.7) ? 0.0 : draw_choice({0.0, 0.6, 0.99, 1.2}));
  add_client_behavior();
}

void ScenarioBuilder::add_events(double total_reservation) {
  if (total_reservation >= 30 && random_.draw_bool(0.2)) add_brownout(total_reservation);
  if (random_.draw_bool(0.15)) add_mass_pause();
  if (random_.draw_bool(0.15)) add_feedback_loss();
  for (int count = draw_choice({0, 0, 1, 1, 2, 3}); count > 0; --count) add_event();
}

int ScenarioBuilder::draw_event_milliseconds() {
  return draw_integer(1000 * (load_start_seconds_ + 1), 1000 * (duration_seconds_ - 12));
}

void ScenarioBuilder::begin_event_at(std::string_view action, int milliseconds) {
  text_ += "\n[[events]]\n";
  add_string("at", milliseconds, "ms");
  add_string("action", action);
}

void ScenarioBuilder::add_mass_pause() {
  const std::string_view role = draw_choice({"node", "node", "node", "gateway", "controller", "client"});
  begin_event("pause");
  add_string("role", role);
  role == "node" && random_.draw_bool(0.5) ? add_value("count", draw_integer(3, node_count_))
                                           : add_string("count", "all");
  add_string("duration", draw_choice({2, 5, 5}), "s");
}

bool ScenarioBuilder::try_spend_loss_budget(int node_count) {
  if (node_count > loss_budget_) return false;
  loss_budget_ -= node_count;
  return true;
}

void ScenarioBuilder::add_tier() { add_string("tier", draw_choice({"gold", "silver", "bronze"})); }

void ScenarioBuilder::add_demand_schedule() {
  if (random_.draw_bool(0.25)) {
    add_value("on_off",
              fmt::format(R"(["{}ms", "{}ms"])", draw_choice({500, 2000, 12'000}), draw_choice({500, 3000, 8000})));
  }
  const int start_seconds = load_start_seconds_ + (random_.draw_bool(0.15) ? draw_integer(1, 15) : 0);
  if (start_seconds > 0) add_string("start", start_seconds, "s");
  if (random_.draw_bool(0.1)) add_string("stop", draw_integer(start_seconds + 5, duration_seconds_), "s");
}

void ScenarioBuilder::add_client_behavior() {
  if (random_.draw_bool(0.35)) {
    add_value("gateways", draw_integer(1, std::min(gateway_count_, 3)));
    if (random_.draw_bool(0.15)) add_string("gateway_switch_interval", draw_integer(1, 5), "s");
  }
  add_string("timeout", draw_choice({1, 3, 10, 10}), "s");
  add_string("retry", retries_immediately_ ? "immediate" : draw_choice({"none", "backoff", "backoff", "immediate"}));
  add_rare_value("max_attempts", {1, 3, 50});
}

void ScenarioBuilder::begin_event(std::string_view action) { begin_event_at(action, draw_event_milliseconds()); }

void ScenarioBuilder::add_brownout(double total_reservation) {
  begin_event("slow_disk");
  add_string("count", "all");
  add_value("factor", fmt::format("{:.2f}", draw_integer(85, 130) / total_reservation));
  if (random_.draw_bool(0.7)) add_string("duration", draw_integer(6, 20), "s");
}

void ScenarioBuilder::add_feedback_loss() {
  begin_event("drop_feedback");
  if (random_.draw_bool(0.7)) {
    add_string("count", "all");
    add_rare_value("role", {R"("gateway")"});
  } else {
    add_value("count", draw_integer(1, node_count_));
  }
  add_value("probability", draw_choice({0.3, 0.5, 0.9, 1.0}));
  add_string("duration", draw_choice({3, 10, 25}), "s");
}

void ScenarioBuilder::add_event() {
  const std::string_view action =
      draw_choice({"kill", "kill", "kill", "pause", "partition", "slow_disk", "fail_disk", "corrupt", "clock_skew",
                   "add_nodes", "set_tenants", "scrub", "slow_network"});
  if ((action == "fail_disk" || action == "corrupt") && !try_spend_loss_budget(1)) return;
  begin_event(action);
  if (action == "slow_disk") {
    add_value("count", draw_integer(1, 3));
    add_value("factor", draw_choice({2, 10, 50}));
    if (random_.draw_bool(0.7)) add_duration_and_repeats();
  } else if (action == "fail_disk") {
    if (random_.draw_bool(0.5)) add_string("duration", draw_integer(2, 10), "s");
  } else if (action == "corrupt") {
    add_value("count", draw_choice({1, 20}));
  } else if (action == "add_nodes" || action == "scrub") {
    add_value("count", draw_integer(1, 4));
  } else if (action == "slow_network") {
    add_value("count", draw_choice({1, 2, node_count_ / 2}));
    add_string("round_trip", draw_choice({2, 10, 80}), "ms");
    add_value("loss", draw_choice({0.0, 0.02}));
    if (random_.draw_bool(0.7)) add_duration_and_repeats();
  } else if (action == "set_tenants") {
    add_policy_change();
  } else {
    add_process_fault(action);
  }
}

void ScenarioBuilder::add_process_fault(std::string_view action) {
  const std::string_view role = draw_choice({"node", "node", "node", "gateway", "gateway", "controller", "client"});
  const int count = role == "node" || role == "controller" ? draw_choice({1, 1, 2}) : 1;
  add_string("role", role);
  add_value("count", count);
  if (action == "partition") add_value("one_way", random_.draw_bool(0.4));
  if (action == "clock_skew") add_string("offset", draw_choice({-300, -30, 2, 30}), "s");
  const bool is_node_kill = action == "kill" && role == "node";
  if (!is_node_kill || !random_.draw_bool(0.7) || !try_spend_loss_budget(count)) {
    if (role == "node" || random_.draw_bool(0.85)) add_duration_and_repeats();
  } else if (random_.draw_bool(0.4)) {
    add_string("duration", draw_integer(1, 10), "s");
    add_string("disk_state", draw_choice({"empty", "stale"}));
  }
}

void ScenarioBuilder::add_duration_and_repeats() {
  const int seconds = draw_choice({1, 2, 5, 10});
  add_string("duration", seconds, "s");
  if (seconds > 2 || !random_.draw_bool(0.5)) return;
  add_value("repeat", draw_integer(2, 5));
  add_string("interval", seconds + draw_integer(1, 4), "s");
  add_value("same_targets", random_.draw_bool(0.5));
}

void ScenarioBuilder::add_policy_change() {
  const std::size_t index = random_.draw_below(groups_.size());
  add_string("name", "group", std::to_string(index));
  add_value("weight", draw_integer(1, 16));
  if (random_.draw_bool(0.3)) add_tier();
  if (random_.draw_bool(0.3)) return;
  double reservation = groups_[index].reservation * draw_choice({0.0, 0.5, 1.0, 1.5});
  if (reservation > 0) reservation = std::max(reservation, groups_[index].min_reservation);
  add_percentage("reservation", reservation);
  groups_[index].has_limit || random_.draw_bool(0.3) ? add_percentage("limit", reservation + draw_integer(1, 20))
                                                     : add_string("limit", "none");
}

}  // namespace tierq::campaign
