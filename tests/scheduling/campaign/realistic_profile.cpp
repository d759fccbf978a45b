#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <ranges>

#include "bench/scenario/workload.h"
#include "scheduling/campaign/scenario_builder.h"
#include "scheduling/campaign/scenario_generator.h"

namespace tierq::campaign {
namespace {

// Requests per second that a tenant reserves at least. The excess over 10 covers the rounding of the file's
// percentages.
constexpr double kMinRequestRate = 10.5;

constexpr int kMinLargeTenantCount = 300;
constexpr int kMaxLargeTenantCount = 1500;
constexpr int kMinLargeDiskCount = 200;
constexpr int kMaxLargeDiskCount = 500;

// The CPU time of a run follows the cluster's I/Os per second.
constexpr int kMaxLargeIoRate = 60'000;

struct GroupDraw {
  GroupPlan plan;
  scenario::TenantGroup mix;   // Only the operations and the sizes are set.
  double min_tenant_rate = 0;  // `kMinRequestRate` in percent of the capacity.
  int max_tenant_count = 0;    // With more, the smallest tenant's part of `plan.base_rate` is below `min_tenant_rate`.
};

// The rate of a group divided by that of its smallest tenant.
double compute_rate_multiple(int tenant_count, double skew) {
  double multiple = 0;
  for (int rank = 1; rank <= tenant_count; ++rank) multiple += std::pow(static_cast<double>(tenant_count) / rank, skew);
  return multiple;
}

int find_max_tenant_count(const GroupDraw& group) {
  const auto fits = [&](int count) {
    return group.min_tenant_rate * compute_rate_multiple(count, group.plan.tenant_skew) <= group.plan.base_rate;
  };
  const auto counts = std::views::iota(1, kMaxLargeTenantCount + 1);
  return static_cast<int>(std::ranges::partition_point(counts, fits) - counts.begin());
}

class RealisticGenerator : public ScenarioBuilder {
 public:
  explicit RealisticGenerator(std::uint64_t seed) : ScenarioBuilder(seed), is_large_(is_large_seed(seed)) {}

  std::string generate_file() {
    const bool has_solo_start = add_duration();
    const bool is_sold_out = random_.draw_bool(0.5);
    const bool expands_in_repair = is_sold_out && random_.draw_bool(0.15);
    retries_immediately_ = random_.draw_bool(0.1);
    is_large_ ? draw_large_cluster() : draw_small_cluster(expands_in_repair ? 10 : 9);
    add_cluster_table();
    add_disks_and_data(expands_in_repair);

    const double solo_reservation = has_solo_start ? add_solo_group() : 0;
    const double total_reservation =
        is_sold_out ? draw_integer(71, 79) : draw_integer(20 + static_cast<int>(solo_reservation), 70);
    for (const GroupDraw& group : draw_groups(total_reservation - solo_reservation)) add_group(group);

    if (expands_in_repair) add_expansion_in_repair();
    if (retries_immediately_) add_repeated_pause();
    add_events(total_reservation);
    return text_;
  }

 private:
  // Fast disks come in small numbers, and in few seeds, because their I/Os cost CPU time.
  void draw_small_cluster(int min_node_count) {
    io_microseconds_ =
        random_.draw_bool(0.2) ? draw_choice({500, 1000, 2000, 2000}) : draw_choice({4000, 6000, 8000, 8000, 10'000});
    const int disk_count = draw_choice({1500, 2500, 2500, 4000, 6000}) * io_microseconds_ / 1'000'000;
    const int least_node_count = draw_integer(min_node_count, 14);
    disks_per_node_ = std::clamp(disk_count / least_node_count, 1, draw_choice({1, 2, 4, 6}));
    node_count_ = std::clamp(disk_count / disks_per_node_, least_node_count, 30);
    gateway_count_ = draw_choice({1, 2, 2, 3, 4, 4, 8, 16});
  }

  void draw_large_cluster() {
    disks_per_node_ = draw_choice({6, 8, 12, 12, 16});
    const int min_node_count = (kMinLargeDiskCount + disks_per_node_ - 1) / disks_per_node_;
    node_count_ = draw_integer(min_node_count, draw_choice({300, kMaxLargeDiskCount}) / disks_per_node_);
    io_microseconds_ = std::max(draw_choice({4000, 8000, 8000, 10'000, 10'000}),
                                1'000'000 * node_count_ * disks_per_node_ / kMaxLargeIoRate);
    gateway_count_ = draw_choice({2, 4, 4, 8, 16});
  }

  void add_disks_and_data(bool needs_cold_data) {
    const int megabytes_per_second = draw_choice({100, 150, 200, 200, 250});
    cluster_.node_count = node_count_;
    cluster_.disks_per_node = disks_per_node_;
    cluster_.disk_profile.io_time = std::chrono::microseconds(io_microseconds_);
    cluster_.disk_profile.bytes_per_second = megabytes_per_second * std::uint64_t{1'000'000};
    capacity_ = cluster_.get_capacity();
    text_ += "\n[disk]\n";
    add_string("io_time", io_microseconds_, "us");
    add_string("bandwidth", megabytes_per_second, "MB/s");
    text_ += "\n[data]\n";
    add_value("size_scale", 4096);
    // More disks share a repair in a large cluster, so it needs more data to last as long.
    const int transfer_seconds = draw_integer(needs_cold_data ? 3 : 0, 6) * (is_large_ ? 3 : 1);
    add_string("cold_per_node", megabytes_per_second * disks_per_node_ * transfer_seconds, "MB");
    add_value("max_cold_objects", is_large_ ? 20'000 : 4000);
  }

  scenario::TenantGroup draw_request_mix() {
    scenario::TenantGroup mix;
    mix.read_fraction = draw_choice({0.0, 0.2, 0.5, 0.9, 0.9, 1.0, 1.0});
    if (mix.read_fraction < 1 && random_.draw_bool(0.2)) mix.delete_fraction = 0.03;
    if (mix.read_fraction < 1 && random_.draw_bool(0.1)) mix.list_fraction = 0.01;
    mix.sizes = draw_choice<std::vector<scenario::SizeClass>>({{{4 * kKiB, 0.7}, {512 * kKiB, 0.3}},
                                                               {{4 * kKiB, 0.7}, {512 * kKiB, 0.3}},
                                                               {{4 * kKiB, 1}},
                                                               {{4 * kKiB, 0.5}, {64 * kKiB, 0.5}},
                                                               {{256 * kKiB, 1}},
                                                               {{16 * kKiB, 0.8}, {kMiB, 0.15}, {4 * kMiB, 0.05}}});
    return mix;
  }

  // Leaves the tenant counts at 1.
  std::vector<GroupDraw> draw_group_rates(double total_reservation) {
    std::vector<GroupDraw> groups;
    for (const double reservation : draw_reservations(total_reservation)) {
      GroupDraw& group = groups.emplace_back();
      group.plan = {.tenant_skew = draw_choice({0.0, 0.0, 0.5, 1.0}),
                    .reservation = reservation,
                    .base_rate = reservation > 0 ? reservation : draw_integer(5, 30),
                    .saturates = random_.draw_bool(0.5)};
      group.mix = draw_request_mix();
      group.min_tenant_rate = 100 * kMinRequestRate * scenario::get_mean_price(cluster_, group.mix) / capacity_;
      group.max_tenant_count = find_max_tenant_count(group);
    }
    return groups;
  }

  // Draws again until every group has room for a tenant, and all together for `tenant_count`.
  std::vector<GroupDraw> draw_feasible_group_rates(double total_reservation, int tenant_count) {
    while (true) {
      std::vector<GroupDraw> groups = draw_group_rates(total_reservation);
      if (std::ranges::count(groups, 0, &GroupDraw::max_tenant_count) == 0 &&
          sum_max_tenant_counts(groups) >= tenant_count)
        return groups;
    }
  }

  static int sum_max_tenant_counts(const std::vector<GroupDraw>& groups) {
    int sum = 0;
    for (const GroupDraw& group : groups) sum += group.max_tenant_count;
    return sum;
  }

  std::vector<GroupDraw> draw_groups(double total_reservation) {
    if (is_large_) return draw_large_groups(total_reservation);
    std::vector<GroupDraw> groups = draw_feasible_group_rates(total_reservation, 0);
    for (GroupDraw& group : groups)
      group.plan.tenant_count = std::min(group.max_tenant_count, draw_choice({1, 2, 3, 5, 10, 20, 50}));
    return groups;
  }

  std::vector<GroupDraw> draw_large_groups(double total_reservation) {
    // With fewer reserved I/O units per second and tenant, only mixes of small reads would be feasible.
    constexpr double kUnitsPerTenant = 22;
    const auto affordable_count = static_cast<int>(capacity_ * total_reservation / 100 / kUnitsPerTenant);
    // One tenant is left for the solo group.
    int tenant_count = std::clamp(affordable_count, kMinLargeTenantCount,
                                  draw_integer(kMinLargeTenantCount, kMaxLargeTenantCount - 1));
    std::vector<GroupDraw> groups = draw_feasible_group_rates(total_reservation, tenant_count);
    const auto group_count = static_cast<int>(groups.size());
    int free_count = sum_max_tenant_counts(groups) - group_count;
    tenant_count -= group_count;
    for (GroupDraw& group : groups) {
      const int added_count = tenant_count * (group.max_tenant_count - 1) / std::max(free_count, 1);
      group.plan.tenant_count += added_count;
      tenant_count -= added_count;
      free_count -= group.max_tenant_count - 1;
    }
    return groups;
  }

  void add_group(GroupDraw group) {
    group.plan.min_reservation =
        group.min_tenant_rate * compute_rate_multiple(group.plan.tenant_count, group.plan.tenant_skew);
    begin_group(group.plan);
    add_value("read_fraction", group.mix.read_fraction);
    add_value("delete_fraction", group.mix.delete_fraction);
    add_value("list_fraction", group.mix.list_fraction);
    std::vector<std::string> sizes;
    sizes.reserve(group.mix.sizes.size());
    for (const auto& [size, share] : group.mix.sizes)
      sizes.push_back(fmt::format(R"("{}KiB" = {})", size / kKiB, share));
    add_value("sizes", fmt::format("{{ {} }}", fmt::join(sizes, ", ")));
    end_group(draw_choice({50, 800, 800, 2000}) * (is_large_ ? 10 : 1));
  }

  void add_expansion_in_repair() {
    if (!try_spend_loss_budget(1)) return;
    const int milliseconds = draw_event_milliseconds();
    begin_event_at("fail_disk", milliseconds);
    begin_event_at("add_nodes", milliseconds + draw_integer(-1000, 3000));
    add_value("count", draw_integer(1, 4));
  }

  void add_repeated_pause() {
    add_mass_pause();
    add_value("repeat", draw_integer(1, 3));
    add_string("interval", draw_integer(9, 14), "s");
  }

  bool is_large_;
  int io_microseconds_ = 0;
  scenario::Scenario cluster_;  // Only what prices and the capacity depend on is set.
};

}  // namespace

std::string generate_realistic_scenario(std::uint64_t seed) { return RealisticGenerator(seed).generate_file(); }

}  // namespace tierq::campaign
