#include <fmt/core.h>

#include <algorithm>
#include <optional>
#include <string>
#include <vector>

#include "runtime/signal.h"
#include "scheduling/registry/policies.h"
#include "storage/campaign/campaign.h"
#include "storage/campaign/operator_mistakes.h"

namespace tierq::campaign {
namespace {

constexpr std::size_t kZoneCount = 3;
constexpr std::size_t kKeyCount = 60;
constexpr std::size_t kCrashingGateway = 1;
constexpr Layout kLayout{1, 4 * kKiB};
constexpr Duration kTimeout = 5s;

// From the loss until every group takes writes. The zone campaign has the same bound.
constexpr Duration kMaxWriteDelay = 10s;

// From the return of all nodes until they have decided every interrupted write.
constexpr Duration kDecisionTimeout = 15s;

enum class Loss : std::uint8_t {
  kZone,             // A zone without the holders.
  kTemporaryMember,  // Two nodes, just as a third takes its slots back from temporary members.
  kHolders,          // Their volumes are imported later.
};

SimClusterConfig draw_config(Random& random) {
  SimClusterConfig config{.simulator = {.seed = random.draw_bits()},
                          .node_count = kZoneCount * (4 + random.draw_below(2)),
                          .gateway_count = 2,
                          .zone_count = kZoneCount};
  config.node.disk_count = 1;
  config.node.disk_profile.io_time = 200us;
  config.node.sweep_interval = random.draw_duration(2s, 20s);
  config.controller.groups_per_disk = static_cast<std::uint32_t>(2 + random.draw_below(3));
  config.controller.out_timeout = config.controller.mass_failure_timeout = 1h;
  return config;
}

// A value is the metadata of an object, or "none". Node n is in zone n % 3, and the holders are in zone 0.
class InterruptionRun {
 public:
  InterruptionRun(SimCluster& cluster, TenantId tenant, Random& random)
      : cluster_(cluster),
        simulator_(cluster.get_simulator()),
        tenant_(tenant),
        random_(random),
        loss_(static_cast<Loss>(random.draw_below(3))) {}

  CampaignResult run_and_summarize() {
    Status status;
    for (std::size_t key = 0; key < kKeyCount && status.ok(); ++key)
      status = simulator_.run_task(write_value(0, get_key_name(key), "base", std::nullopt));
    if (status.ok() && loss_ == Loss::kTemporaryMember) status = appoint_temporary_members();
    if (status.ok()) interrupt_writes();
    if (status.ok()) status = lose_nodes();
    if (status.ok()) status = check_values();
    simulator_.cancel_all_tasks();
    result_.trace_hash = simulator_.get_trace_hash();
    if (status.ok() && result_.write_check_count == 0)
      status = absl::UnavailableError("no write was acknowledged after an interrupted one");
    result_.add_failure(status);
    return result_;
  }

 private:
  static constexpr NodeId kAbsentNode = 1;

  static Bytes get_key_name(std::size_t key) { return "interrupted-" + std::to_string(key); }
  SimProcess& get_process(NodeId node) { return cluster_.get_node_process(node); }

  RequestContext make_context(std::size_t gateway) {
    return {.tenant = tenant_, .deadline = cluster_.get_gateway_process(gateway).now() + kTimeout};
  }

  Task<Result<Record>> read_record(std::size_t gateway, Bytes key) {
    Result<Record> record =
        co_await cluster_.get_gateway(gateway).get_objects().head_object(make_context(gateway), std::move(key));
    co_return absl::IsNotFound(record.status()) ? Record{.metadata = "none"} : record;
  }

  Task<Status> write_value(std::size_t gateway, Bytes key, Bytes value, std::optional<Version> expected_version,
                           TimePoint commit_time = {}) {
    RequestContext context = make_context(gateway);
    context.expected_version = expected_version;
    ++result_.attempt_count;
    const auto writer = co_await cluster_.get_gateway(gateway).get_objects().create_object(context, key, kLayout);
    Status status = writer.status();
    if (status.ok()) status = co_await (*writer)->write_stripe(0, "x", context.deadline);
    if (commit_time > simulator_.now())
      co_await sleep_for(cluster_.get_gateway_process(gateway), commit_time - simulator_.now());
    if (status.ok()) status = co_await (*writer)->commit(std::move(value), context.deadline);
    result_.success_count += status.ok() ? 1 : 0;
    co_return status;
  }

  Task<> write_until_crash(std::size_t key, bool is_conditional, TimePoint commit_time) {
    std::optional<Version> base;
    if (is_conditional) base = (co_await read_record(kCrashingGateway, get_key_name(key))).value_or(Record{}).version;
    (co_await write_value(kCrashingGateway, get_key_name(key), "interrupted", base, commit_time)).IgnoreError();
  }

  // The interrupted write may take effect first, for example through a merge before its holders pause.
  Task<> write_later_value(std::size_t key) {
    Status status;
    do {
      const Result<Record> base = co_await read_record(0, get_key_name(key));
      if (!base.ok()) co_return;
      status = co_await write_value(0, get_key_name(key), "later", base->version);
    } while (absl::IsAlreadyExists(status));
    if (status.ok()) acknowledged_keys_.push_back(key);
  }

  // Three members of most groups are down, and two of them return.
  Status appoint_temporary_members() {
    Status status;
    for (const NodeId node : {4, 7}) cluster_.kill_process(get_process(node));
    cluster_.pause_process(get_process(kAbsentNode));
    simulator_.run_for(7s);
    for (const NodeId node : {4, 7}) status.Update(cluster_.restart_process(get_process(node)));
    simulator_.run_for(3s);
    return status;
  }

  // The conditional writes stop at any step of their ballots, and the commits of the plain ones reach only the holders.
  // Conditional writes of half of the keys follow while the holders are silent.
  void interrupt_writes() {
    SimProcess& gateway = cluster_.get_gateway_process(kCrashingGateway);
    holders_ = random_.draw_bool(0.8) ? std::vector<NodeId>{0, 3} : std::vector<NodeId>{0};
    // After a longer wait, a writer would ask all nodes for their disks before its commit.
    const TimePoint cut_time = simulator_.now() + 150ms;
    gateway.set_link_fault({.round_trip = 10ms});
    for (std::size_t key = 0; key < kKeyCount; ++key) {
      const bool is_conditional = random_.draw_bool(0.3);
      gateway.spawn(write_until_crash(key, is_conditional,
                                      is_conditional ? cut_time - random_.draw_duration(0ms, 100ms) : cut_time + 1ms));
    }
    simulator_.run_for(cut_time - simulator_.now());
    for (NodeId node = 0; node < cluster_.get_node_count(); ++node) {
      if (std::ranges::count(holders_, node) == 0)
        simulator_.get_network().add_partition({&gateway}, {&get_process(node)});
    }
    simulator_.run_for(50ms);
    cluster_.kill_process(gateway);
    for (const NodeId node : holders_) cluster_.pause_process(get_process(node));
    for (std::size_t key = 0; key < kKeyCount; key += 2) cluster_.get_gateway_process(0).spawn(write_later_value(key));
    simulator_.run_for(random_.draw_duration(1s, 2s));
    if (loss_ == Loss::kHolders) return;
    for (const NodeId node : holders_) cluster_.resume_process(get_process(node));
    simulator_.run_for(random_.draw_duration(0ms, 1s));
  }

  Status lose_nodes() {
    std::vector<NodeId> lost_nodes = loss_ == Loss::kHolders ? holders_ : std::vector<NodeId>{2, 5};
    for (NodeId node = 8; loss_ == Loss::kZone && node < cluster_.get_node_count(); node += kZoneCount)
      lost_nodes.push_back(node);
    for (const NodeId node : lost_nodes) {
      cluster_.kill_process(get_process(node), CrashKind::kPowerLoss);
      if (loss_ == Loss::kHolders) old_volumes_.push_back(cluster_.get_node_disk(node));
    }
    if (loss_ == Loss::kTemporaryMember) cluster_.resume_process(get_process(kAbsentNode));
    Status status;
    if (random_.draw_bool(0.5)) status = check_writes_resume();
    const RestartDisk disk =
        loss_ == Loss::kHolders || random_.draw_bool(0.7) ? RestartDisk::kEmpty : RestartDisk::kSame;
    for (const NodeId node : lost_nodes) status.Update(cluster_.restart_process(get_process(node), disk));
    simulator_.run_for(kDecisionTimeout);
    return status;
  }

  Status check_writes_resume() {
    simulator_.run_for(kMaxWriteDelay);
    for (std::size_t key = 0; key < kKeyCount; ++key) {
      const Status status = simulator_.run_task(write_value(0, "other-" + std::to_string(key), {}, std::nullopt));
      if (!status.ok()) return absl::UnavailableError("writes of other keys have not resumed: " + get_message(status));
    }
    return absl::OkStatus();
  }

  // Neither an import nor a conditional write may bring an interrupted write into effect any more.
  Status check_values() {
    std::vector<Record> records;
    for (std::size_t key = 0; key < kKeyCount; ++key) {
      const Result<Record> record = simulator_.run_task(read_record(0, get_key_name(key)));
      if (!record.ok()) return record.status();
      records.push_back(*record);
    }
    for (const std::size_t key : acknowledged_keys_) {
      ++result_.write_check_count;
      if (records[key].metadata == "later") continue;
      return absl::DataLossError(
          fmt::format("undone write: {} has the value \"{}\"", get_key_name(key), records[key].metadata));
    }
    for (const SimDisk& volume : old_volumes_) {
      const Result<ImportResult> result = OperatorMistakes(cluster_).import_volume(volume, {.is_latest = true});
      if (!result.ok()) return result.status();
    }
    for (std::size_t key = 0; key < kKeyCount; ++key) {
      const Bytes name = get_key_name(key);
      const Result<Record> record = simulator_.run_task(read_record(0, name));
      if (!record.ok()) return record.status();
      if (record->version != records[key].version)
        return absl::DataLossError(fmt::format("late write: {} has changed to \"{}\"", name, record->metadata));
      Status status = simulator_.run_task(write_value(0, name, "last", record->version));
      if (absl::IsAlreadyExists(status))
        return absl::DataLossError(fmt::format("late proposal: the only writer of {} has a conflict", name));
      if (!status.ok()) return status;
    }
    return absl::OkStatus();
  }

  SimCluster& cluster_;
  Simulator& simulator_;
  TenantId tenant_;
  Random& random_;
  Loss loss_;
  std::vector<NodeId> holders_;
  std::vector<SimDisk> old_volumes_;
  std::vector<std::size_t> acknowledged_keys_;
  CampaignResult result_;
};

}  // namespace

CampaignResult run_interruption_campaign(std::uint64_t seed) {
  Random random(seed);
  const std::unique_ptr<Policy> policy = make_policy("tierq").value();
  SimCluster cluster(draw_config(random), *policy);
  if (const Status status = cluster.start(); !status.ok()) return {status};
  const Result<Tenant> tenant = cluster.add_tenant("campaign");
  if (!tenant.ok()) return {tenant.status()};
  return InterruptionRun(cluster, tenant->id, random).run_and_summarize();
}

}  // namespace tierq::campaign
