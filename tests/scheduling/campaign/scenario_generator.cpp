#include "scheduling/campaign/scenario_generator.h"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>
#include <vector>

#include "base/random.h"

namespace tierq::campaign {
namespace {

// Rates are percentages of the initial capacity.
struct GroupRates {
  double reservation = 0;
  bool has_limit = false;
};

class Generator {
 public:
  explicit Generator(std::uint64_t seed) : random_(mix_bits(seed)), setting_random_(mix_bits(~seed)) {
    add_value("seed", seed);
  }

  std::string generate_file() {
    const bool has_solo_start = random_.draw_bool(0.1);
    load_start_seconds_ = has_solo_start ? 9 : 0;
    duration_seconds_ = load_start_seconds_ + draw_integer(33, 42);  // `weight` is judged over 30 s.
    add_string("duration", duration_seconds_, "s");
    add_cluster();
    add_disks_and_data();

    const bool is_sold_out = random_.draw_bool(0.4);
    const double total_reservation = is_sold_out ? draw_integer(72, 79) : draw_integer(0, 70);
    const double solo_reservation = has_solo_start ? add_solo_group() : 0;
    add_groups(std::max(0.0, total_reservation - solo_reservation));

    if (total_reservation >= 30 && random_.draw_bool(0.2)) add_brownout(total_reservation);
    if (random_.draw_bool(0.15)) add_mass_pause();
    if (random_.draw_bool(0.15)) add_feedback_loss();
    for (int count = draw_choice({0, 0, 1, 1, 2, 3}); count > 0; --count) add_event();
    return text_;
  }

 private:
  int draw_integer(int minimum, int maximum) {
    return minimum + static_cast<int>(random_.draw_below(maximum - minimum + 1));
  }

  template <typename Value>
  Value draw_choice(std::initializer_list<Value> values) {
    return values.begin()[random_.draw_below(values.size())];
  }

  // Sets a key that few scenarios set.
  template <typename Value>
  void add_rare_value(std::string_view key, std::initializer_list<Value> values) {
    if (has_rare_settings_ && setting_random_.draw_bool(0.5)) {
      add_value(key, values.begin()[setting_random_.draw_below(values.size())]);
    }
  }

  template <typename Value>
  void add_value(std::string_view key, const Value& value) {
    text_ += fmt::format("{} = {}\n", key, value);
  }

  template <typename Value>
  void add_string(std::string_view key, const Value& value, std::string_view unit = "") {
    text_ += fmt::format("{} = \"{}{}\"\n", key, value, unit);
  }

  void add_percentage(std::string_view key, double value) { add_string(key, fmt::format("{:.3f}", value), "%"); }

  void add_cluster() {
    disks_per_node_ = draw_choice({1, 1, 2, 2, 3, 4, 6, 12});
    node_count_ = draw_integer(9, disks_per_node_ <= 2 ? 30 : 16);
    gateway_count_ = draw_choice({1, 2, 2, 3, 4, 4, 8, 16});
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

  // The CPU time of a run follows the cluster's I/O rate, so more disks are slower disks.
  void add_disks_and_data() {
    const int io_rate = draw_choice({800, 800, 1200, 1200, 1500, 2500, 2500, 6000});
    const int io_microseconds = std::min(1'000'000 * node_count_ * disks_per_node_ / io_rate, 25'000);
    const int kilobytes_per_second = draw_choice({100, 300, 800, 2000}) * 1'000'000 / io_microseconds;
    capacity_ = node_count_ * disks_per_node_ / ((io_microseconds * 1e-6) + (4.096 / kilobytes_per_second));
    text_ += "\n[disk]\n";
    add_string("io_time", io_microseconds, "us");
    add_string("bandwidth", kilobytes_per_second, "kB/s");
    text_ += "\n[data]\n";
    add_value("size_scale", draw_choice({1024, 4096}));
    add_string("cold_per_node", kilobytes_per_second * disks_per_node_ * draw_integer(0, 6), "kB");
    if (random_.draw_bool(0.2)) add_value("cold_size_scale", draw_choice({1024, 4096}));
    add_value("max_cold_objects", 4000);
  }

  // A tenant that exercises `isolation`: it runs alone for 1,000 requests. Returns its reservation.
  double add_solo_group() {
    const double load = 100 * 140 / capacity_;
    text_ += "\n[[tenants]]\nname = \"solo\"\nread_fraction = 1.0\nsizes = { \"4KiB\" = 1 }\n";
    add_tier();
    add_percentage("load", load);
    add_percentage("reservation", 2 * load);
    return 2 * load;
  }

  void add_groups(double total_reservation) {
    std::vector<int> parts(draw_integer(2, 5));
    for (int& part : parts) part = draw_integer(0, 4);
    parts[0] = std::max(parts[0], 1);
    for (const int part : parts) add_group(total_reservation * part / std::reduce(parts.begin(), parts.end()));
  }

  void add_tier() { add_string("tier", draw_choice({"gold", "silver", "bronze"})); }

  void add_group(double reservation) {
    const bool saturates = random_.draw_bool(0.5);
    const int tenant_count = saturates ? draw_choice({1, 1, 2, 3, 5, 10, 40}) : draw_choice({1, 2, 5, 20, 50, 150});
    const double base_rate = reservation > 0 ? reservation : draw_integer(5, 30);
    text_ += "\n[[tenants]]\n";
    add_string("name", "group", std::to_string(groups_.size()));
    add_value("count", tenant_count);
    add_value("tenant_skew", draw_choice({0.0, 0.0, 0.5, 1.0}));
    add_tier();
    add_percentage("reservation", reservation);
    add_value("weight", draw_integer(1, 16));
    groups_.push_back({.reservation = reservation, .has_limit = random_.draw_bool(0.35)});
    if (groups_.back().has_limit) {
      add_percentage("limit", base_rate * draw_choice({1.0, 1.2, 1.5, 3.0}));
      add_string("burst", draw_choice({100, 1000, 1000, 3000}), "ms");
    }
    saturates ? add_string("load", "saturate")
              : add_percentage("load", base_rate * draw_choice({0.3, 0.7, 0.95, 1.1, 1.5, 3.0}));
    add_demand_schedule();
    add_request_mix();
    add_value("keys", draw_choice({50, 800, 800, 2000}));
    add_value("key_skew", saturates && random_.draw_bool(0.7) ? 0.0 : draw_choice({0.0, 0.6, 0.99, 1.2}));
    add_client_behavior();
  }

  void add_demand_schedule() {
    if (random_.draw_bool(0.25)) {
      add_value("on_off",
                fmt::format(R"(["{}ms", "{}ms"])", draw_choice({500, 2000, 12'000}), draw_choice({500, 3000, 8000})));
    }
    const int start_seconds = load_start_seconds_ + (random_.draw_bool(0.15) ? draw_integer(1, 15) : 0);
    if (start_seconds > 0) add_string("start", start_seconds, "s");
    if (random_.draw_bool(0.1)) add_string("stop", draw_integer(start_seconds + 5, duration_seconds_), "s");
  }

  void add_request_mix() {
    const double read_fraction = draw_choice({0.0, 0.2, 0.5, 0.9, 0.9, 1.0, 1.0});
    add_value("read_fraction", read_fraction);
    if (read_fraction < 1 && random_.draw_bool(0.2)) add_value("delete_fraction", 0.03);
    if (read_fraction < 1 && random_.draw_bool(0.1)) add_value("list_fraction", 0.01);
    add_value("sizes", draw_choice({R"({ "4KiB" = 0.7, "512KiB" = 0.3 })", R"({ "4KiB" = 0.7, "512KiB" = 0.3 })",
                                    R"({ "4KiB" = 1 })", R"({ "4KiB" = 0.5, "64KiB" = 0.5 })", R"({ "256KiB" = 1 })",
                                    R"({ "16KiB" = 0.8, "1MiB" = 0.15, "4MiB" = 0.05 })"}));
  }

  void add_client_behavior() {
    if (random_.draw_bool(0.35)) {
      add_value("gateways", draw_integer(1, std::min(gateway_count_, 3)));
      if (random_.draw_bool(0.15)) add_string("gateway_switch_interval", draw_integer(1, 5), "s");
    }
    add_string("timeout", draw_choice({1, 3, 10, 10}), "s");
    add_string("retry", draw_choice({"none", "backoff", "backoff", "immediate"}));
    add_rare_value("max_attempts", {1, 3, 50});
  }

  void begin_event(std::string_view action) {
    text_ += "\n[[events]]\n";
    add_string("at", draw_integer(1000 * (load_start_seconds_ + 1), 1000 * (duration_seconds_ - 12)), "ms");
    add_string("action", action);
  }

  // Slows every disk until the reservations are 85% to 130% of the capacity.
  void add_brownout(double total_reservation) {
    begin_event("slow_disk");
    add_string("count", "all");
    add_value("factor", fmt::format("{:.2f}", draw_integer(85, 130) / total_reservation));
    if (random_.draw_bool(0.7)) add_string("duration", draw_integer(6, 20), "s");
  }

  void add_mass_pause() {
    const std::string_view role = draw_choice({"node", "node", "node", "gateway", "controller", "client"});
    begin_event("pause");
    add_string("role", role);
    role == "node" && random_.draw_bool(0.5) ? add_value("count", draw_integer(3, node_count_))
                                             : add_string("count", "all");
    add_string("duration", draw_choice({2, 5, 5}), "s");
  }

  void add_feedback_loss() {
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

  void add_event() {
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

  void add_process_fault(std::string_view action) {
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

  void add_duration_and_repeats() {
    const int seconds = draw_choice({1, 2, 5, 10});
    add_string("duration", seconds, "s");
    if (seconds > 2 || !random_.draw_bool(0.5)) return;
    add_value("repeat", draw_integer(2, 5));
    add_string("interval", seconds + draw_integer(1, 4), "s");
    add_value("same_targets", random_.draw_bool(0.5));
  }

  // A change of rates sets both, so that the limit stays above the reservation in any order of events.
  void add_policy_change() {
    const std::size_t index = random_.draw_below(groups_.size());
    add_string("name", "group", std::to_string(index));
    add_value("weight", draw_integer(1, 16));
    if (random_.draw_bool(0.3)) add_tier();
    if (random_.draw_bool(0.3)) return;
    const double reservation = groups_[index].reservation * draw_choice({0.0, 0.5, 1.0, 1.5});
    add_percentage("reservation", reservation);
    groups_[index].has_limit || random_.draw_bool(0.3) ? add_percentage("limit", reservation + draw_integer(1, 20))
                                                       : add_string("limit", "none");
  }

  bool try_spend_loss_budget(int node_count) {
    if (node_count > loss_budget_) return false;
    loss_budget_ -= node_count;
    return true;
  }

  Random random_;
  Random setting_random_;  // Separate, so that a new rare setting changes no other draw of a seed.
  bool has_rare_settings_ = setting_random_.draw_bool(0.15);
  std::string text_;
  int duration_seconds_ = 0;
  int load_start_seconds_ = 0;  // Of every group but the solo tenant.
  int node_count_ = 0;
  int disks_per_node_ = 0;
  int gateway_count_ = 0;
  int loss_budget_ = 0;  // How many more nodes may lose data.
  double capacity_ = 0;  // In I/O units per second.
  std::vector<GroupRates> groups_;
};

}  // namespace

std::string generate_scenario(std::uint64_t seed) { return Generator(seed).generate_file(); }

}  // namespace tierq::campaign
