#pragma once

#include <optional>
#include <string>
#include <vector>

#include "bench/history/run_record.h"
#include "runtime/link_fault.h"
#include "storage/device/device_profile.h"

// A cluster, its tenants, their load and a schedule of faults, as docs/developers/scenarios.md defines them. Rates are
// in I/O units per second, and times count from the start of the measured run.
namespace tierq::scenario {

struct SizeClass {
  std::uint64_t modeled_size = 0;
  double request_share = 0;  // The shares of a group sum to 1.
};

enum class RetryMode : std::uint8_t { kNone, kBackoff, kImmediate, kMaxValue = kImmediate };

enum class Protocol : std::uint8_t { kNative, kS3, kMaxValue = kS3 };

struct OnOffCycle {
  Duration on_time{};
  Duration off_time{};
};

struct TenantGroup {
  std::string name;
  std::uint32_t count = 1;
  double tenant_skew = 0;
  TenantPolicy policy;  // The reservation and the limit are totals of the group.
  double load = 0;      // The total of the group. Unused with `saturate`.
  bool saturate = false;
  std::optional<OnOffCycle> on_off;
  Duration start{};
  Duration stop = Duration::max();
  double read_fraction = 0.9;
  double delete_fraction = 0;
  double list_fraction = 0;
  std::vector<SizeClass> sizes;  // Not empty.
  std::uint32_t key_count = 1000;
  double key_skew = 0.99;
  std::optional<std::uint32_t> gateway_count;  // Per tenant. No value means all.
  Duration gateway_switch_interval{};          // After each, a tenant moves on to the next gateways. Zero means never.
  Duration timeout = 10s;
  RetryMode retry = RetryMode::kBackoff;
  std::uint32_t max_attempt_count = 10;

  // Set if this is the load of one traffic class of that group's tenants. `policy` then has the class's rates.
  std::optional<std::uint32_t> owner_index;
  std::string class_name;
};

using history::Action;
using history::Role;

enum class DiskState : std::uint8_t { kSame, kEmpty, kStale, kMaxValue = kStale };

struct PolicyChange {
  std::uint32_t group_index = 0;
  std::optional<double> reservation;
  std::optional<double> limit;
  bool remove_limit = false;
  std::optional<double> weight;
  std::optional<Tier> tier;

  // The change is sent without permission to overcommit, and the run fails unless the cluster refuses it.
  bool expects_refusal = false;

  void apply_to(TenantPolicy& policy) const;
};

struct Event {
  Duration at{};
  Action action = Action::kKill;
  Role role = Role::kNode;
  std::optional<std::uint32_t> count = 1;  // No value means all.
  std::optional<Duration> duration;
  std::uint32_t repeat_count = 1;
  Duration interval{};
  bool same_targets = false;

  DiskState disk_state = DiskState::kSame;  // kKill
  bool one_way = false;                     // kPartition
  double factor = 10;                       // kSlowDisk
  double probability = 0.5;                 // kDropFeedback
  Duration offset = 30s;                    // kClockSkew
  PolicyChange change;                      // kSetTenants
  LinkFault link_fault;                     // kSlowNetwork
};

struct Scenario {
  std::string name;
  Duration duration{};
  std::uint64_t seed = 1;

  std::uint32_t node_count = 12;
  std::uint8_t disks_per_node = 12;
  std::uint32_t gateway_count = 2;  // Counts threads. They share nothing, so a run starts each as a gateway.
  std::uint32_t controller_count = 3;
  std::uint32_t client_count = 2;
  std::optional<std::uint32_t> scatter_width;
  std::optional<Duration> out_timeout;
  Duration repair_deadline{};  // Zero means none.
  DiskProfile disk_profile;
  std::optional<DeviceProfile> device;  // No value means modeled disks.
  Protocol protocol = Protocol::kNative;
  bool signs_payloads = true;      // With S3.
  bool announces_timeouts = true;  // With S3. Otherwise a client just closes its connection at its timeout.
  bool is_encrypted = false;       // On real processes: HTTPS, and TLS on all connections of nodes and gateways.

  // In the simulator, the part of a core that each process of the role has. No value means that work takes no time.
  std::optional<double> gateway_cores;
  std::optional<double> node_cores;

  std::uint64_t cold_bytes_per_node = 0;
  std::uint32_t max_cold_object_count = 250'000;
  std::uint64_t size_scale = 1;
  std::optional<std::uint64_t> cold_size_scale;  // No value means a few real bytes in each cold object.

  std::vector<TenantGroup> groups;  // Those with an owner come last.
  std::vector<Event> events;

  std::uint32_t threads_per_gateway = 1;  // This many consecutive gateways form one process, and share its faults.

  // The disks' actual speed. `disk_profile` is the one that the cluster is told.
  [[nodiscard]] const DiskProfile& get_actual_profile() const { return device ? device->speed : disk_profile; }

  // At the start.
  [[nodiscard]] double get_capacity() const;
  [[nodiscard]] std::uint32_t get_process_count(Role role) const;
};

// One occurrence of an event, or of its undo.
struct Step {
  Duration time{};
  std::uint32_t event_index = 0;
  std::uint32_t repetition = 0;
  bool undo = false;
};

// The steps before the end of the run, by time. At equal times, undo steps come first and the rest is in file order.
std::vector<Step> list_steps(const Scenario& scenario);

// The rates of the class `name` of a tenant or group with `policy`.
TenantPolicy resolve_class_policy(const TenantPolicy& policy, const std::string& name);

// A group's policy at time zero and after each of its changes.
std::vector<history::PolicyChange> list_group_policies(const Scenario& scenario, std::uint32_t group_index);

constexpr bool has_undo(Action action) {
  return action != Action::kCorrupt && action != Action::kAddNodes && action != Action::kSetTenants &&
         action != Action::kScrub;
}

std::string_view get_action_name(Action action);
std::string_view get_role_name(Role role);

}  // namespace tierq::scenario
