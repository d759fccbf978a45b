#include "scheduling/campaign/scenario_generator.h"

#include <fmt/format.h>

#include <array>

#include "base/random.h"

namespace tierq::campaign {
namespace {

constexpr int kDurationSeconds = 36;  // The weights are judged over 30 s.

class Generator {
 public:
  explicit Generator(std::uint64_t seed) : seed_(seed), random_(mix_bits(seed)) {}

  std::string generate_file(bool has_brownout) {
    add_cluster();
    const int group_count = draw_integer(2, 4);
    const double total_reservation = has_brownout ? draw_integer(62, 76) : draw_integer(20, 68);
    for (int index = 0; index < group_count; ++index) add_group(index, total_reservation / group_count);
    for (int count = draw_integer(0, 3); count > 0; --count) add_event();
    if (has_brownout) add_brownout(total_reservation);
    return text_;
  }

  std::string generate_weight_file() {
    add_cluster();
    const int group_count = draw_integer(2, 4);
    const double total_reservation = draw_choice({0, 20, 50, 70});
    for (int index = 0; index < group_count; ++index) add_weighted_group(index, total_reservation / group_count);
    if (random_.draw_bool(0.5)) add_event();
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

  template <typename Value>
  void add_value(std::string_view key, const Value& value) {
    text_ += fmt::format("{} = {}\n", key, value);
  }

  template <typename Value>
  void add_string(std::string_view key, const Value& value, std::string_view unit = "") {
    text_ += fmt::format("{} = \"{}{}\"\n", key, value, unit);
  }

  void add_percentage(std::string_view key, double value) { add_string(key, fmt::format("{:.2f}", value), "%"); }

  void add_cluster() {
    add_value("seed", seed_);
    add_string("duration", kDurationSeconds, "s");
    text_ += "[cluster]\n";
    add_value("nodes", draw_integer(12, 20));
    const int disk_count = draw_integer(1, 2);
    add_value("disks_per_node", disk_count);
    add_value("gateways", draw_choice({2, 3, 4, 8}));
    add_string("out_timeout", draw_choice({2, 8, 60}), "s");

    // Larger clusters get slower disks, which bounds the time of a run.
    const int io_milliseconds = disk_count * draw_choice({4, 8, 12});
    const int megabytes_per_second = draw_choice({100, 300, 800}) / io_milliseconds;
    text_ += "[disk]\n";
    add_string("io_time", io_milliseconds, "ms");
    add_string("bandwidth", megabytes_per_second, "MB/s");
    text_ += "[data]\nsize_scale = 4096\n";
    add_string("cold_per_node", megabytes_per_second * disk_count * draw_integer(1, 6), "MB");
  }

  void add_group(int index, double reservation) {
    text_ += "[[tenants]]\n";
    add_string("name", "group", std::to_string(index));
    add_string("tier", draw_choice({"gold", "silver", "bronze"}));
    add_percentage("reservation", reservation);
    add_value("weight", draw_choice({1, 2, 4}));
    if (random_.draw_bool(0.5)) add_percentage("limit", reservation * draw_choice({1.0, 1.5, 3.0}));
    if (random_.draw_bool(0.4)) {
      add_value("count", draw_integer(1, 4));
      add_string("load", "saturate");
      add_value("key_skew", 0);
    } else {
      add_value("count", draw_choice({1, 5, 20}));
      add_value("tenant_skew", draw_integer(0, 1));
      add_percentage("load", reservation * draw_choice({0.3, 0.7, 0.95, 1.5}));
      if (random_.draw_bool(0.2)) add_value("on_off", R"(["2s", "3s"])");
    }
    if (random_.draw_bool(0.2)) add_value("gateways", 2);
    add_request_mix();
  }

  // The first two groups saturate throughout. The others change the spare capacity that those two share.
  void add_weighted_group(int index, double reservation) {
    text_ += "[[tenants]]\n";
    add_string("name", "group", std::to_string(index));
    add_string("tier", draw_choice({"gold", "silver", "bronze"}));
    if (reservation > 0) add_percentage("reservation", reservation);
    add_value("weight", draw_choice({1, 2, 4, 16}));
    add_value("count", draw_choice({1, 2, 5, 40}));
    add_value("key_skew", 0);
    const std::string_view kind = index < 2 ? "steady" : draw_choice({"steady", "on_off", "late", "limited", "open"});
    add_string("load", kind == "open" ? fmt::format("{:.2f}%", reservation + 5) : "saturate");
    if (kind == "on_off") add_value("on_off", R"(["2s", "3s"])");
    if (kind == "late") add_string("start", 4, "s");
    if (kind == "limited") add_percentage("limit", reservation + draw_choice({5, 40}));
    if (random_.draw_bool(0.4)) add_value("gateways", draw_integer(1, 2));
    add_request_mix();
  }

  void add_request_mix() {
    add_value("read_fraction", draw_choice({0.5, 0.9, 1.0}));
    add_value("sizes",
              draw_choice({R"({ "4KiB" = 0.7, "512KiB" = 0.3 })", R"({ "4KiB" = 1 })", R"({ "256KiB" = 1 })"}));
    add_value("keys", 800);
  }

  void add_event() {
    text_ += "[[events]]\n";
    add_string("at", draw_integer(2000, 24000), "ms");
    const std::string_view action = draw_choice({"kill", "kill", "pause", "partition", "drop_feedback", "slow_disk"});
    add_string("action", action);
    if (action == "drop_feedback") {
      add_string("count", "all");
      add_value("probability", draw_choice({0.5, 0.9, 1.0}));
    } else if (action == "slow_disk") {
      add_value("factor", draw_choice({2, 10}));
    } else {
      const std::string_view role = draw_choice({"node", "node", "gateway", "controller"});
      add_string("role", role);
      if (role == "node" && !std::exchange(has_lost_node_, true) && action == "kill") return;
    }
    add_string("duration", draw_choice({1, 5, 10}), "s");
  }

  // Slows every disk until the reservations are 85% to 130% of the capacity.
  void add_brownout(double total_reservation) {
    text_ += "[[events]]\n";
    add_string("at", draw_integer(3000, 10000), "ms");
    add_string("action", "slow_disk");
    add_string("count", "all");
    add_value("factor", fmt::format("{:.2f}", draw_integer(85, 130) / total_reservation));
    add_string("duration", draw_integer(8, 15), "s");
  }

  std::uint64_t seed_;
  Random random_;
  std::string text_;
  bool has_lost_node_ = false;  // Only the first fault of a node may be permanent.
};

}  // namespace

std::string generate_scenario(std::uint64_t seed, bool has_brownout) {
  return Generator(seed).generate_file(has_brownout);
}

std::string generate_weight_scenario(std::uint64_t seed) { return Generator(seed).generate_weight_file(); }

}  // namespace tierq::campaign
