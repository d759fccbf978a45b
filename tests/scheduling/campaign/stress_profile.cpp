#include <algorithm>

#include "scheduling/campaign/scenario_builder.h"
#include "scheduling/campaign/scenario_generator.h"

namespace tierq::campaign {
namespace {

class StressGenerator : public ScenarioBuilder {
 public:
  using ScenarioBuilder::ScenarioBuilder;

  std::string generate_file() {
    const bool has_solo_start = add_duration();
    add_cluster();
    add_disks_and_data();

    const bool is_sold_out = random_.draw_bool(0.4);
    const double total_reservation = is_sold_out ? draw_integer(72, 79) : draw_integer(0, 70);
    const double solo_reservation = has_solo_start ? add_solo_group() : 0;
    for (const double reservation : draw_reservations(std::max(0.0, total_reservation - solo_reservation)))
      add_group(reservation);

    add_events(total_reservation);
    return text_;
  }

 private:
  void add_cluster() {
    disks_per_node_ = draw_choice({1, 1, 2, 2, 3, 4, 6, 12});
    node_count_ = draw_integer(9, disks_per_node_ <= 2 ? 30 : 16);
    gateway_count_ = draw_choice({1, 2, 2, 3, 4, 4, 8, 16});
    add_cluster_table();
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

  void add_group(double reservation) {
    const bool saturates = random_.draw_bool(0.5);
    const int tenant_count = saturates ? draw_choice({1, 1, 2, 3, 5, 10, 40}) : draw_choice({1, 2, 5, 20, 50, 150});
    const double base_rate = reservation > 0 ? reservation : draw_integer(5, 30);
    begin_group({.tenant_count = tenant_count,
                 .tenant_skew = draw_choice({0.0, 0.0, 0.5, 1.0}),
                 .reservation = reservation,
                 .base_rate = base_rate,
                 .saturates = saturates});
    add_request_mix();
    end_group(draw_choice({50, 800, 800, 2000}));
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
};

}  // namespace

std::string generate_stress_scenario(std::uint64_t seed) { return StressGenerator(seed).generate_file(); }

}  // namespace tierq::campaign
