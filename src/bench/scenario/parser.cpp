#include "bench/scenario/parser.h"

#include <fmt/format.h>

#include <numeric>

#include <cmath>

#include "base/config/files.h"
#include "bench/scenario/section_readers.h"
#include "bench/scenario/workload.h"
#include "control/client/tenant_change.h"

namespace tierq::scenario {
namespace {

using config::Field;

constexpr std::uint32_t kMaxColdObjectCount = 100'000'000;

// The default process counts leave each process most of a core idle at these rates.
struct ProcessRate {
  double native_stripes;
  double s3_stripes;
  double s3_bytes;
};
constexpr ProcessRate kGatewayRate{.native_stripes = 6000, .s3_stripes = 5000, .s3_bytes = 500e6};
constexpr ProcessRate kClientRate{.native_stripes = 20'000, .s3_stripes = 15'000, .s3_bytes = 2000e6};

constexpr std::uint32_t kLargeClusterNodeCount = 60;
constexpr std::uint64_t kMaxScenarioTenantCount = 100'000;
constexpr std::uint64_t kMaxKeyCount = 100'000'000;
constexpr std::size_t kMaxEventCount = 1000;

void read_cluster(const Field& root, Scenario& scenario) {
  const Field cluster = root.get("cluster");
  cluster.get("nodes").require().read_integer(scenario.node_count, kGroupSize, kMaxNodeCount);
  cluster.get("disks_per_node").read_integer(scenario.disks_per_node, 1, 128);
  if (std::uint32_t width = 0; cluster.get("scatter_width").read_integer(width, kGroupSize - 1, kMaxNodeCount)) {
    scenario.scatter_width = width;
  }
  if (Duration timeout{}; cluster.get("out_timeout").read_duration(timeout)) scenario.out_timeout = timeout;
  cluster.get("repair_deadline").read_duration(scenario.repair_deadline);
  cluster.get("protocol").read_choice(scenario.protocol, {{"native", Protocol::kNative}, {"s3", Protocol::kS3}});
  cluster.get("sign_payloads").read_bool(scenario.signs_payloads);
  cluster.get("announce_timeouts").read_bool(scenario.announces_timeouts);
  if (!scenario.announces_timeouts && scenario.protocol != Protocol::kS3)
    cluster.get("announce_timeouts").reject("expected true, because every native request has a timeout");
  cluster.get("encrypt").read_bool(scenario.is_encrypted);

  const auto read_cores = [&](const char* role, std::optional<double>& output) {
    if (double cores = 0; root.get("cpu").get(role).read_number(cores, 0.001, 64)) output = cores;
  };
  read_cores("gateway", scenario.gateway_cores);
  read_cores("node", scenario.node_cores);

  const Field disk = root.get("disk");
  disk.get("io_time").read_duration(scenario.disk_profile.io_time, Duration::zero(), 10s);
  disk.get("bandwidth").read_bandwidth(scenario.disk_profile.bytes_per_second);

  if (const Field device = root.get("device"); device.is_present()) {
    DeviceProfile& profile = scenario.device.emplace(DeviceProfile{.speed = scenario.disk_profile});
    device.get("io_time").read_duration(profile.speed.io_time, Duration::zero(), 10s);
    device.get("bandwidth").read_bandwidth(profile.speed.bytes_per_second);
    device.get("sync_time").read_duration(profile.sync_time, Duration::zero(), 10s);
    device.get("jitter").read_number(profile.jitter, 0, 0.99);
  }

  const Field cold_size = root.get("data").get("cold_per_node");
  if (cold_size.read_size(scenario.cold_bytes_per_node) && scenario.cold_bytes_per_node > 256 * kKiB * kGiB) {
    cold_size.reject("expected at most 256TiB");
  }
  root.get("data").get("max_cold_objects").read_integer(scenario.max_cold_object_count, 1, kMaxColdObjectCount);
  root.get("data").get("size_scale").read_integer(scenario.size_scale, 1);
  if (std::uint64_t scale = 0; root.get("data").get("cold_size_scale").read_integer(scale, 1)) {
    scenario.cold_size_scale = scale;
    if (count_cold_objects(scenario) > kMaxColdObjectCount) {
      root.get("data")
          .get("cold_size_scale")
          .reject(fmt::format("the cold data would be over {} real stripes; raise this scale", kMaxColdObjectCount));
    }
  }
}

void read_tenant_groups(const std::vector<Field>& tables, Scenario& scenario) {
  std::uint64_t tenant_count = 0;
  std::uint64_t key_count = 0;
  double reservation = 0;
  for (const Field& table : tables) {
    const TenantGroup& group = scenario.groups.emplace_back(read_tenant_group(table, scenario));
    tenant_count += group.count;
    key_count += group.key_count;
    reservation += group.policy.reservation;
    if (tenant_count > kMaxScenarioTenantCount) {
      table.get("count").reject(fmt::format("the groups have more than {} tenants in all", kMaxScenarioTenantCount));
      return;
    }
    if (key_count > kMaxKeyCount) {
      table.get("keys").reject(fmt::format("the groups have more than {} keys in all", kMaxKeyCount));
    }
    if (reservation > scenario.get_capacity() * (1 + 1e-9)) {
      table.get("reservation")
          .reject(fmt::format("the reservations total {:.1f}% of the capacity",
                              100 * reservation / scenario.get_capacity()));
    }
  }
}

// Enough processes for the load, and one more than any event takes away.
void choose_process_counts(const Field& cluster, Scenario& scenario) {
  const auto choose_count = [&](Role role, const ProcessRate& rate) {
    const double load = scenario.protocol == Protocol::kNative ? estimate_stripe_rate(scenario) / rate.native_stripes
                                                               : (estimate_stripe_rate(scenario) / rate.s3_stripes) +
                                                                     (estimate_byte_rate(scenario) / rate.s3_bytes);
    double count = std::max(2.0, std::ceil(load));
    for (const Event& event : scenario.events) {
      if (event.role == role) count = std::max(count, event.count.value_or(0) + 1.0);
    }
    return static_cast<std::uint32_t>(std::min<double>(count, kMaxProcessCount));
  };
  scenario.client_count = choose_count(Role::kClient, kClientRate);
  scenario.gateway_count = choose_count(Role::kGateway, kGatewayRate);
  for (const TenantGroup& group : scenario.groups) {
    scenario.gateway_count = std::max(scenario.gateway_count, group.gateway_count.value_or(0));
  }
  if (scenario.node_count >= kLargeClusterNodeCount ||
      std::ranges::count(scenario.events, Role::kController, &Event::role) > 0) {
    scenario.controller_count = 5;
  }
  cluster.get("gateways").read_integer(scenario.gateway_count, 1, kMaxProcessCount);
  cluster.get("gateway_threads").read_integer(scenario.threads_per_gateway, 1, kMaxThreadsPerGateway);
  scenario.gateway_count *= scenario.threads_per_gateway;
  cluster.get("clients").read_integer(scenario.client_count, 1, kMaxProcessCount);
  cluster.get("controllers").read_integer(scenario.controller_count, 1, 7);
}

// Checks each event against the cluster and the policies that the earlier events leave.
void check_events(const std::vector<Field>& tables, Scenario scenario) {
  for (const Step& step : list_steps(scenario)) {
    const Event& event = scenario.events[step.event_index];
    const Field& table = tables[step.event_index];
    const std::uint32_t count = event.count.value_or(0);
    if (step.undo || event.action == Action::kCorrupt || event.change.expects_refusal) continue;
    if (event.action == Action::kSetTenants) {
      if (scenario.groups.empty()) return;
      TenantPolicy& policy = scenario.groups[event.change.group_index].policy;
      event.change.apply_to(policy);
      check_limit(table, policy);
      if (const std::optional<std::string> error = find_class_error(policy)) table.get("name").reject(*error);
    } else if (event.action == Action::kAddNodes) {
      scenario.node_count += count;
      if (scenario.node_count > kMaxNodeCount) {
        table.get("count").reject(fmt::format("the cluster would have more than {} nodes", kMaxNodeCount));
        return;
      }
    } else {
      const bool on_disks = event.action == Action::kSlowDisk || event.action == Action::kFailDisk;
      const std::uint32_t available = scenario.get_process_count(event.role) * (on_disks ? scenario.disks_per_node : 1);
      if (count > available) {
        table.get("count").reject(
            fmt::format("the cluster has only {} {}s", available, on_disks ? "disk" : get_role_name(event.role)));
      }
      if (event.role == Role::kController && event.disk_state != DiskState::kSame &&
          2 * event.count.value_or(available) >= available) {
        table.get("disk_state").reject(fmt::format("a majority of the {} controllers must keep its state", available));
      }
    }
  }
}

void read_scenario(const Field& root, Scenario& scenario) {
  root.get("name").read_string(scenario.name);
  scenario.duration = kMaxDuration;  // Without the key, its absence is the error and not the times that depend on it.
  root.get("duration").require().read_duration(scenario.duration, 100ms, kMaxDuration);
  root.get("seed").read_integer(scenario.seed);
  read_cluster(root, scenario);

  std::vector<Field> group_tables = root.get("tenants").get_elements();
  read_tenant_groups(group_tables, scenario);
  const std::vector<Field> event_tables = root.get("events").get_elements();
  if (event_tables.size() > kMaxEventCount) {
    root.get("events").reject(fmt::format("expected at most {} events", kMaxEventCount));
    return;
  }
  for (const Field& table : event_tables) scenario.events.push_back(read_event(table, scenario));

  // No event can name a class's group, because those follow.
  const std::size_t owner_count = scenario.groups.size();
  for (std::uint32_t index = 0; index < owner_count; ++index) {
    read_class_groups(group_tables[index], index, scenario);
    std::ranges::copy(group_tables[index].get("classes").get_elements(), std::back_inserter(group_tables));
  }
  const std::uint64_t key_count =
      std::transform_reduce(scenario.groups.begin(), scenario.groups.end(), std::uint64_t{0}, std::plus(),
                            [](const TenantGroup& group) { return group.key_count; });
  if (key_count > kMaxKeyCount)
    group_tables.back().get("keys").reject(fmt::format("the groups have more than {} keys in all", kMaxKeyCount));

  choose_process_counts(root.get("cluster"), scenario);
  for (std::size_t index = 0; index < scenario.groups.size(); ++index) {
    if (scenario.groups[index].gateway_count.value_or(0) > scenario.gateway_count) {
      group_tables[index]
          .get("gateways")
          .reject(fmt::format("the cluster has only {} gateways", scenario.gateway_count));
    }
  }
  check_events(event_tables, scenario);
}

}  // namespace

Result<Scenario> parse_scenario(std::string_view text, const std::string& file_name) {
  Scenario scenario{.name = std::filesystem::path(file_name).stem().string()};
  Status status = config::read_toml_text(text, file_name, [&](const Field& root) { read_scenario(root, scenario); });
  if (!status.ok()) return status;
  return scenario;
}

Result<Scenario> read_scenario_file(const std::filesystem::path& path) {
  const Result<std::string> text = config::read_file(path, config::kMaxTomlSize);
  if (!text.ok()) return text.status();
  return parse_scenario(*text, path.string());
}

}  // namespace tierq::scenario
