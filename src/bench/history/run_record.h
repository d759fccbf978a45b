#pragma once

#include <optional>
#include <string>
#include <vector>

#include "bench/history/attempt.h"
#include "bench/history/samples.h"
#include "control/placement/tenant.h"
#include "scheduling/policy/reservation_margin.h"

// The record of one run: all that the checkers and reports read. Times are offsets from the start of the measured run.
namespace tierq::history {

inline constexpr Duration kForever = std::chrono::hours(24 * 365);

// [begin, end)
struct Interval {
  Duration begin{};
  Duration end{};

  [[nodiscard]] Duration get_length() const { return end - begin; }
  [[nodiscard]] bool contains(Duration time) const { return begin <= time && time < end; }
  [[nodiscard]] bool overlaps(Interval other) const { return begin < other.end && other.begin < end; }
};

struct PolicyChange {
  Duration from{};
  TenantPolicy policy;
  Duration command_latency{};  // The command that was acknowledged at `from` was first sent this much earlier.
};

// The hash that selects a key's group, also after a split. It is empty for an object of several stripes, because the
// groups of its tail stripes change with every write.
using KeyHash = std::optional<std::uint32_t>;

struct KeyRecord {
  ValueId initial_value = kNoValue;  // Preloaded.
  KeyHash hash = 0;
};

struct TenantRecord {
  std::string name;
  TenantId id = 0;
  std::vector<PolicyChange> policies;   // In time order; the first is from time zero.
  std::vector<std::uint16_t> gateways;  // Those that it uses.
  std::uint16_t client = 0;             // The client process that sends its requests.
  Duration timeout = 10s;               // An attempt's deadline is this long after it was sent.
  std::vector<Interval> saturated;      // When its client kept it backlogged in a closed loop, in time order.
  bool retries_immediately = false;
  std::uint32_t max_attempt_count = 1;
  std::vector<KeyRecord> keys;
};

// One traffic class as if it were a tenant, with its tenant's id and its own rates.
struct ClassRecord {
  TenantRecord record;
  std::uint32_t tenant = 0;     // Index into `RunRecord::tenants`.
  std::uint32_t first_key = 0;  // In that tenant's `keys`.
  ClassIndex index = 0;         // The remainder of its requests' numbers modulo `qos::kClassIndexCount`.
};

enum class Action : std::uint8_t {
  kKill,
  kPause,
  kPartition,
  kSlowDisk,
  kFailDisk,
  kCorrupt,
  kDropFeedback,
  kClockSkew,
  kAddNodes,
  kSetTenants,
  kScrub,
  kSlowNetwork,
  kMaxValue = kSlowNetwork,
};

enum class Role : std::uint8_t { kNode, kGateway, kController, kClient, kMaxValue = kClient };

// One occurrence of a scenario event.
struct Fault {
  Action action = Action::kKill;
  Role role = Role::kNode;
  std::vector<std::uint16_t> targets;  // Process indexes within `role`. For kAddNodes, the ids of the new nodes.
  std::vector<DiskId> disks;           // For kSlowDisk and kFailDisk.
  double factor = 1;                   // For kSlowDisk.

  // From just before it was injected until it had been undone, which for kKill is when the new process was started.
  Interval interval{.end = kForever};
};

// A `set_tenants` event that the cluster refused, as the scenario expected.
struct Refusal {
  Duration time{};
  std::string message;
};

// User and kernel time during the measured run.
struct CpuTime {
  Duration gateways{};
  Duration nodes{};
  Duration controllers{};
  Duration clients{};
  double core_count = 0;  // That these processes could use. Zero if unknown.
};

// What rate-limited block devices have counted themselves, summed over all of them.
struct DeviceActivity {
  Duration busy_time{};
  std::uint64_t read_count = 0;
  std::uint64_t write_count = 0;
};

struct RunMetadata {
  std::string scenario;
  std::string runtime;  // "real" or "sim".
  std::string policy;
  std::uint64_t seed = 0;
  std::uint64_t size_scale = 1;
  std::optional<std::uint64_t> cold_size_scale;
  double cold_sample_fraction = 1;  // Below 1 if the run stored only a sample of the cold data.
  bool uses_s3 = false;
  bool signs_payloads = false;  // With S3.
  bool announces_timeouts = true;
  bool is_encrypted = false;
  std::optional<std::uint64_t> trace_hash;  // Of the simulator.
  std::string file_system;                  // Under the nodes' data directories, such as "tmpfs".

  // Of real processes on one machine.
  std::optional<double> startup_seconds;                 // From the first process until the cluster serves.
  std::optional<std::uint64_t> max_node_resident_bytes;  // At the end of the measured time.
  std::optional<std::uint64_t> packet_count;      // TCP segments that the whole machine sent in the measured time.
  std::optional<std::uint64_t> wakeup_count;      // Of the gateways' and nodes' threads in the measured time.
  std::optional<DeviceActivity> device_activity;  // In the measured time.
};

struct RunRecord {
  RunMetadata metadata;
  Duration duration{};  // Of the measured run. Attempts and samples may go on after it.

  std::uint32_t node_count = 0;  // At the start; their ids count from 0.
  std::uint32_t disks_per_node = 0;
  std::uint32_t gateway_count = 0;
  DiskProfile disk_profile;                   // It defines the prices.
  std::optional<DiskProfile> device_profile;  // The actual speed of disks that are devices.
  Duration out_timeout = 60s;
  ReservationMargin reservation_margin;  // As the policy declares it.

  std::vector<TenantRecord> tenants;
  std::vector<Fault> faults;
  std::vector<Refusal> refusals;
  ClientRecord clients;
  Samples samples;
  std::optional<CpuTime> cpu_time;  // The simulator has none.

  // Whether the runner went on sampling after `duration` until repair ended or stopped making progress. If so, repair
  // that is still pending in the last samples breaks `repair_floor`.
  bool waited_for_repair = false;

  std::vector<ClassRecord> classes;  // Of the tenants that define any, each in order from its default class.

  [[nodiscard]] DiskProfile get_actual_profile() const { return device_profile.value_or(disk_profile); }
};

}  // namespace tierq::history
