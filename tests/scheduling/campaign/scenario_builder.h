#pragma once

#include <fmt/format.h>

#include <string>
#include <vector>

#include "base/random.h"

namespace tierq::campaign {

// Rates are totals of the group, in percent of the initial capacity.
struct GroupPlan {
  int tenant_count = 1;
  double tenant_skew = 0;
  double reservation = 0;
  double min_reservation = 0;  // No event sets a positive reservation below it.
  double base_rate = 0;        // The load and the limit are multiples of it.
  bool saturates = false;
  bool has_limit = false;  // Drawn by `begin_group`.
};

// The text of a scenario file, and the draws that all profiles share.
class ScenarioBuilder {
 public:
  explicit ScenarioBuilder(std::uint64_t seed) : random_(mix_bits(seed)), setting_random_(mix_bits(~seed)) {
    add_value("seed", seed);
  }

 protected:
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

  int draw_integer(int minimum, int maximum);
  void add_percentage(std::string_view key, double value);

  // Returns whether the run starts with a period for `add_solo_group`.
  bool add_duration();

  // Needs the counts of nodes, disks and gateways.
  void add_cluster_table();

  // A tenant that exercises `isolation`: it runs alone for 1,000 requests. Returns its reservation.
  double add_solo_group();

  // Divides `total_reservation` among two to five groups, some of which may get none.
  std::vector<double> draw_reservations(double total_reservation);

  // Adds a group's policy and demand. The request mix and `end_group` follow.
  void begin_group(const GroupPlan& group);

  void end_group(int key_count);

  // Adds up to six independent events, which may overlap.
  void add_events(double total_reservation);

  int draw_event_milliseconds();
  void begin_event_at(std::string_view action, int milliseconds);
  void add_mass_pause();
  bool try_spend_loss_budget(int node_count);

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
  std::vector<GroupPlan> groups_;
  bool retries_immediately_ = false;  // In every group.

 private:
  void add_tier();
  void add_demand_schedule();
  void add_client_behavior();
  void begin_event(std::string_view action);

  // Slows every disk until the reservations are 85% to 130% of the capacity.
  void add_brownout(double total_reservation);

  void add_feedback_loss();
  void add_event();
  void add_process_fault(std::string_view action);
  void add_duration_and_repeats();

  // A change of rates sets both, so that the limit stays above the reservation in any order of events.
  void add_policy_change();
};

}  // namespace tierq::campaign
