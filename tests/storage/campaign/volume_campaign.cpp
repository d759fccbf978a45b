#include "storage/campaign/volume_campaign.h"

#include <numeric>
#include <span>

#include "scheduling/registry/policies.h"
#include "server/node/catch_up/source_count.h"
#include "storage/campaign/operator_mistakes.h"
#include "storage/campaign/storage_audit.h"

namespace tierq::campaign {
namespace {

constexpr std::uint32_t kKeyCount = 18;
constexpr Duration kWriteTimeout = 2s;
constexpr Duration kMergeDelay = 1s;      // From the start of a holder until every member has its records.
constexpr Duration kHandoverDelay = 10s;  // The same for a holder that was replaced.
constexpr Duration kConvergenceTimeout = 120s;

SimClusterConfig make_config(const RollbackCase& rollback) {
  SimClusterConfig config{
      .simulator = {.seed = rollback.seed}, .node_count = rollback.node_count, .controller_count = 1};
  config.node.disk_count = 1;
  config.node.collection_delay = 500ms;
  config.node.sweep_interval = 1s;
  config.controller.groups_per_disk = 3;
  // The writes of late holders are lost for good if those have been replaced, and `write_timeout` passes too.
  config.controller.out_timeout = rollback.has_late_holders && rollback.node_count > kGroupSize ? 30s : 3s;
  config.controller.write_timeout = rollback.has_replaced_holders ? 5min : kWriteTimeout;
  return config;
}

class RollbackRun {
 public:
  RollbackRun(const RollbackCase& rollback, SimCluster& cluster, RegisterClient& client)
      : case_(rollback), cluster_(cluster), client_(client), random_(rollback.seed), nodes_(rollback.node_count) {
    std::iota(nodes_.begin(), nodes_.end(), NodeId{0});
    random_.shuffle(nodes_);
    for (std::size_t index = 0; index < case_.rolled_back_count; ++index)
      ages_.push_back(case_.age == SnapshotAge::kMixed ? static_cast<SnapshotAge>(random_.draw_below(3)) : case_.age);
    snapshots_.resize(ages_.size());
  }

  Status run_steps() {
    Status status = write_history();
    if (status.ok()) status = restart_on_snapshots();
    if (status.ok()) status = import_current_volumes();
    client_.stop_workers();
    if (status.ok()) status = cluster_.wait_until_settled(kConvergenceTimeout);
    if (status.ok()) status = wait_for_audit(cluster_, &StorageAudit::is_whole, kConvergenceTimeout);
    return status.ok() ? client_.read_all_keys() : status;
  }

 private:
  Status write_history() {
    Status status = change_keys();
    for (const SnapshotAge age : {SnapshotAge::kCollected, SnapshotAge::kConfirmed, SnapshotAge::kLastWrites}) {
      if (std::ranges::count(ages_, age) == 0) continue;
      run_for(100ms);
      for (std::size_t index = 0; index < ages_.size(); ++index) {
        if (ages_[index] == age) snapshots_[index] = cluster_.get_node_disk(nodes_[index]);
      }
      status.Update(change_keys());
      if (age == SnapshotAge::kCollected)
        status.Update(wait_for_audit(cluster_, &StorageAudit::is_clean, kConvergenceTimeout));
      // The members beyond the commit quorum finish their syncs, so that all are holders. Late holders also
      // need the confirmations, or the fault model allows the loss of the last writes.
      run_for(age == SnapshotAge::kLastWrites && !case_.is_detected ? 2ms : 1500ms);
    }
    return status;
  }

  // Deletes a third of the keys, creates another, and overwrites the rest.
  Status change_keys() {
    ++generation_;
    Status status;
    for (std::uint32_t key = 0; key < kKeyCount; ++key) {
      status.Update((key + generation_) % 3 == 0 ? client_.delete_key(key)
                                                 : client_.write_key(key, client_.draw_layout()));
    }
    return status;
  }

  Status restart_on_snapshots() {
    const auto rolled_back_nodes = std::span(nodes_).first(case_.rolled_back_count);
    auto other_nodes = std::span(nodes_).first(nodes_.size() - case_.silent_count).subspan(case_.rolled_back_count);
    if (case_.order == StartOrder::kOthersStayUp) other_nodes = {};
    for (const auto nodes : {rolled_back_nodes, other_nodes, get_silent_nodes()}) {
      for (const NodeId node : nodes) cluster_.kill_process(cluster_.get_node_process(node), CrashKind::kPowerLoss);
    }
    for (std::size_t index = 0; index < snapshots_.size(); ++index) {
      current_volumes_.push_back(cluster_.get_node_disk(nodes_[index]));
      if (case_.is_detected) {
        cluster_.get_node_disk(nodes_[index]) = snapshots_[index];
      } else {
        cluster_.roll_back_disk(nodes_[index], snapshots_[index]);
      }
    }
    // The fault model excuses old values only once every process has forgotten the writes.
    if (case_.has_late_holders) {
      if (Status status = cluster_.restart_process(cluster_.get_gateway_process(0)); !status.ok()) return status;
    }
    // The records become outdated during the longer outage.
    run_for(random_.draw_bool(0.75) ? 3 * kWriteTimeout : 0s);
    if (case_.has_load) client_.start_workers(0, 2);

    const bool are_snapshots_last = case_.order == StartOrder::kSnapshotsLast;
    Status status = start_nodes(are_snapshots_last ? other_nodes : rolled_back_nodes);
    const TimePoint timeout_time = cluster_.get_simulator().now() + kStartTimeout;
    if (case_.order != StartOrder::kTogether) read_keys();
    if (case_.has_late_holders) {
      run_for(kStartTimeout);
      read_keys();
    }
    if (case_.has_replaced_holders) status.Update(replace_nodes(other_nodes));
    if (!are_snapshots_last && random_.draw_bool(0.25)) status.Update(start_nodes(rolled_back_nodes));
    status.Update(start_nodes(are_snapshots_last ? rolled_back_nodes : other_nodes));
    if (case_.has_late_holders && may_read_old_values()) {
      run_for(case_.has_replaced_holders ? kHandoverDelay : kMergeDelay);
      client_.excuse_old_values(timeout_time);
    }
    read_keys();
    if (case_.silent_count > 0) {
      run_for(10s);  // The merges stop waiting for members that are out.
      read_keys();
    }
    return status;
  }

  Status import_current_volumes() {
    Status status = start_nodes(get_silent_nodes());
    read_keys();
    // A snapshot that still waits has changed nothing, so its node gets its current volume back.
    std::vector<SimDisk> volumes;
    for (std::size_t index = 0; index < current_volumes_.size(); ++index) {
      SimProcess& process = cluster_.get_node_process(nodes_[index]);
      if (cluster_.get_node(nodes_[index]).get_stats().ok()) {
        volumes.push_back(current_volumes_[index]);
        continue;
      }
      cluster_.kill_process(process);
      cluster_.get_node_disk(nodes_[index]) = current_volumes_[index];
      status.Update(cluster_.restart_process(process));
    }
    // Importing the snapshots too must revive nothing.
    volumes.insert(volumes.end(), snapshots_.begin(), snapshots_.end());
    random_.shuffle(volumes);
    if (status.ok()) status = cluster_.wait_until_serving(kConvergenceTimeout);
    return status.ok() ? OperatorMistakes(cluster_).import_volumes(volumes) : status;
  }

  Status start_nodes(std::span<const NodeId> nodes) {
    Status status;
    for (const NodeId node : nodes) status.Update(cluster_.restart_process(cluster_.get_node_process(node)));
    return status;
  }

  // Adds as many nodes as `absent_nodes` has, which take their slots.
  Status replace_nodes(std::span<const NodeId> absent_nodes) {
    Status status;
    for (std::size_t count = 0; count < absent_nodes.size(); ++count) status.Update(cluster_.add_node().status());
    run_for(30s);
    const Result<ClusterMap> map = cluster_.get_simulator().run_task(cluster_.get_admin().fetch_map());
    if (!map.ok()) return map.status();
    for (const Group& group : map->groups) {
      if (std::ranges::any_of(absent_nodes, [&](NodeId node) { return group.find_slot(node).has_value(); }))
        return absl::DeadlineExceededError("an absent node still has a slot after 30 s");
    }
    return status;
  }

  // The history has the outcomes.
  void read_keys() {
    for (int count = 0; count < 2; ++count) {
      client_.start_reads(1s);
      run_for(1500ms);
    }
  }

  // The last row of the fault model in docs/developers/failures.md.
  [[nodiscard]] bool may_read_old_values() const {
    const auto is_undetectable = [](SnapshotAge age) { return age != SnapshotAge::kCollected; };
    return !case_.is_detected && case_.rolled_back_count >= kCommitQuorum &&
           std::ranges::count_if(ages_, is_undetectable) > std::ptrdiff_t{kMaxFaultCount};
  }

  std::span<NodeId> get_silent_nodes() { return std::span(nodes_).last(case_.silent_count); }
  void run_for(Duration duration) { cluster_.get_simulator().run_for(duration); }

  const RollbackCase& case_;
  SimCluster& cluster_;
  RegisterClient& client_;
  Random random_;
  std::uint32_t generation_ = 0;
  std::vector<NodeId> nodes_;

  // By index into `nodes_`, for those that are rolled back.
  std::vector<SnapshotAge> ages_;
  std::vector<SimDisk> snapshots_;
  std::vector<SimDisk> current_volumes_;
};

}  // namespace

CampaignResult run_rollback_case(const RollbackCase& rollback) {
  const std::unique_ptr<Policy> policy = make_policy("tierq").value();
  const SimClusterConfig config = make_config(rollback);
  SimCluster cluster(config, *policy);
  if (const Status status = cluster.start(); !status.ok()) return {status};
  const Result<Tenant> tenant = cluster.add_tenant("campaign");
  if (!tenant.ok()) return {tenant.status()};

  RegisterClient client(cluster, tenant->id, kKeyCount, rollback.seed);
  DurabilityChecker checker(cluster, config, tenant->id);
  checker.set_enabled(false);  // It allows only two losses.
  const Status liveness = RollbackRun(rollback, cluster, client).run_steps();
  cluster.get_simulator().cancel_all_tasks();
  CampaignResult result = summarize_run(cluster, client, checker);
  result.add_failure(liveness);
  return result;
}

CampaignResult run_volume_campaign(std::uint64_t seed) {
  Random random(seed);
  RollbackCase rollback{.seed = random.draw_bits(),
                        .node_count = kGroupSize + (random.draw_bool(0.5) ? 0 : random.draw_below(5)),
                        .age = static_cast<SnapshotAge>(random.draw_below(4)),
                        .order = static_cast<StartOrder>(random.draw_below(4)),
                        .is_detected = random.draw_bool(0.4),
                        .has_load = random.draw_bool(0.5)};
  const std::size_t max_count = rollback.is_detected ? rollback.node_count : kGroupSize - 1;
  rollback.rolled_back_count = 1 + random.draw_below(max_count);
  rollback.silent_count = random.draw_bool(0.5) ? 0 : random.draw_below(max_count - rollback.rolled_back_count + 1);
  rollback.has_late_holders = rollback.order == StartOrder::kSnapshotsFirst && random.draw_bool(0.5);
  CampaignResult result = run_rollback_case(rollback);
  if (!result.status.ok() || !rollback.has_late_holders) return result;
  result.add_failure(
      run_rollback_case({.seed = random.draw_bits(),
                         .rolled_back_count = kCommitQuorum + random.draw_below(kMaxFaultCount),
                         .age = random.draw_bool(0.5) ? SnapshotAge::kLastWrites : SnapshotAge::kConfirmed,
                         .order = StartOrder::kSnapshotsFirst,
                         .has_load = rollback.has_load,
                         .has_late_holders = true,
                         .has_replaced_holders = true})
          .status);
  return result;
}

}  // namespace tierq::campaign
