#include <fmt/format.h>

#include <map>
#include <numeric>
#include <optional>
#include <set>

#include "control/placement/group_quorum.h"
#include "scheduling/registry/policies.h"
#include "storage/campaign/campaign.h"
#include "storage/campaign/operator_mistakes.h"

namespace tierq::campaign {
namespace {

constexpr std::uint32_t kKeyCount = 4;

// What one fork has acknowledged.
struct ForkRecord {
  std::string name;
  std::uint64_t incarnation_id = 0;
  std::vector<Tenant> tenants;
  std::vector<std::string> revoked_keys;
  std::map<std::pair<TenantId, std::uint32_t>, Bytes> objects;
};

struct ClusterImage {
  ConsensusSnapshot consensus;
  std::vector<SimDisk> disks;
};

SimClusterConfig draw_config(std::uint64_t seed, Random& random) {
  SimClusterConfig config{.simulator = {.seed = seed},
                          .node_count = kGroupSize + random.draw_below(4),
                          .controller_count = random.draw_bool(0.5) ? 1U : 3U};
  config.node.disk_count = 1;
  config.controller.groups_per_disk = 4;
  config.controller.out_timeout = random.draw_bool(0.5) ? 4s : 20s;
  return config;
}

class ForkCampaign {
 public:
  explicit ForkCampaign(std::uint64_t seed) : random_(seed), cluster_(draw_config(seed, random_), *policy_) {}

  CampaignResult run_forks() {
    record_result("start", cluster_.start());
    add_tenant();
    record_.incarnation_id = mistakes_.recover_state().value_or(RecoveryResult()).incarnation_id;
    change_cluster(/*recovery_probability=*/0.3);
    start_copy_and_original();
    for (std::uint64_t count = 1 + random_.draw_below(2); count > 0 && result_.status.ok(); --count) run_swap();
    result_.trace_hash = simulator_.get_trace_hash();
    return result_;
  }

 private:
  void record_result(std::string_view step, const Status& status) {
    simulator_.get_supervisor().get_logger().info("fork {}: {}: {}", record_.name, step, status.ToString());
    if (!status.ok() && result_.status.ok())
      result_.add_failure(absl::InternalError(fmt::format("{}: {}", step, get_message(status))));
  }

  TimePoint get_deadline(Duration timeout) { return cluster_.get_gateway_process(0).now() + timeout; }

  ClusterImage save_image() {
    ClusterImage image{.consensus = cluster_.get_consensus().get_entries()};
    for (NodeId node = 0; node < cluster_.get_node_count(); ++node) image.disks.push_back(cluster_.get_node_disk(node));
    return image;
  }

  void kill_data_path() {
    cluster_.kill_process(cluster_.get_gateway_process(0), CrashKind::kPowerLoss);
    for (NodeId node = 0; node < cluster_.get_node_count(); ++node)
      cluster_.kill_process(cluster_.get_node_process(node), CrashKind::kPowerLoss);
  }

  // The absent nodes come first.
  std::vector<NodeId> shuffle_nodes() {
    std::vector<NodeId> nodes(cluster_.get_node_count());
    std::iota(nodes.begin(), nodes.end(), 0);
    random_.shuffle(nodes);
    std::ranges::partition(nodes, [&](NodeId node) { return absent_nodes_.contains(node); });
    return nodes;
  }

  // Starts the gateway and the nodes that are dead but not absent, in any order.
  void start_data_path() {
    cluster_.reset_start_epochs();
    std::vector<SimProcess*> processes = {&cluster_.get_gateway_process(0)};
    for (NodeId node = 0; node < cluster_.get_node_count(); ++node) {
      if (!absent_nodes_.contains(node)) processes.push_back(&cluster_.get_node_process(node));
    }
    std::erase_if(processes, [](const SimProcess* process) { return !process->is_crashed(); });
    random_.shuffle(processes);
    const Duration max_gap = random_.draw_bool(0.3) ? 600ms : 1ms;
    for (SimProcess* process : processes) {
      record_result("restart", cluster_.restart_process(*process));
      simulator_.run_for(random_.draw_duration(0s, max_gap));
    }
  }

  void start_from_image(const ClusterImage& image) {
    kill_data_path();
    for (NodeId node = 0; node < cluster_.get_node_count(); ++node) cluster_.get_node_disk(node) = image.disks[node];
    mistakes_.restore_consensus(image.consensus, /*restart_controllers=*/true);
    start_data_path();
    record_result("start from an image", cluster_.wait_until_serving());
  }

  // Both forks start from one image of the running cluster, one after the other.
  void start_copy_and_original() {
    simulator_.run_for(random_.draw_duration(0s, 1s));
    common_image_ = save_image();
    const ForkRecord common_record = record_;
    record_.name = "copy";
    start_from_image(common_image_);
    change_cluster(/*recovery_probability=*/0.7);
    copy_backup_ = simulator_.run_task(cluster_.get_admin().fetch_backup()).value_or(Bytes());
    copy_image_ = save_image();

    record_ = common_record;
    record_.name = "original";
    std::vector<NodeId> nodes = shuffle_nodes();
    nodes.resize(random_.draw_below(std::min<std::size_t>(3, nodes.size() - kGroupSize + 2)));
    absent_nodes_ = {nodes.begin(), nodes.end()};
    start_from_image(common_image_);
    change_cluster(/*recovery_probability=*/0.3);
  }

  void add_tenant() {
    const Result<Tenant> tenant = cluster_.add_tenant(fmt::format("{}-{}", record_.name, record_.tenants.size()));
    record_result("add a tenant", tenant.status());
    if (tenant.ok()) record_.tenants.push_back(*tenant);
  }

  void rotate_keys(Tenant& tenant) {
    const auto tenants = simulator_.run_task(
        cluster_.get_admin().change_tenants({{.action = TenantAction::kRotateKeys, .name = tenant.name}}));
    record_result("rotate keys", tenants.status());
    if (tenants.ok()) record_.revoked_keys.push_back(std::exchange(tenant, tenants->front()).access_key);
  }

  Task<Status> write_object(TenantId tenant, std::uint32_t key, Bytes data) {
    const RequestContext context{tenant, get_deadline(10s)};
    auto writer = co_await cluster_.get_gateway(0).get_objects().create_object(
        context, std::to_string(key), {data.size(), key % 2 == 0 ? data.size() : 512 * kKiB});
    if (!writer.ok()) co_return writer.status();
    if (Status status = co_await (*writer)->write_stripe(0, data, context.deadline); !status.ok()) co_return status;
    co_return co_await (*writer)->commit({}, context.deadline);
  }

  Task<Result<Bytes>> read_object(TenantId tenant, std::uint32_t key, Duration timeout) {
    const RequestContext context{tenant, get_deadline(timeout)};
    auto reader = co_await cluster_.get_gateway(0).get_objects().open_object(context, std::to_string(key));
    if (!reader.ok()) co_return reader.status();
    co_return co_await (*reader)->read_stripe(0, context.deadline);
  }

  void change_cluster(double recovery_probability) {
    for (; random_.draw_bool(recovery_probability); recovery_probability /= 3) {
      mistakes_.restore_consensus({}, /*restart_controllers=*/true);
      record_result("recover", recover_state({}, /*selects_incarnation=*/false));
      record_result("serve after a recovery", cluster_.wait_until_serving());
    }
    if (random_.draw_bool(0.7)) add_tenant();
    for (Tenant& tenant : record_.tenants) {
      while (random_.draw_bool(0.4)) rotate_keys(tenant);
      for (std::uint32_t key = 0; key < kKeyCount; ++key) {
        if (random_.draw_bool(0.3)) continue;
        Bytes& data = record_.objects[{tenant.id, key}];
        data = fmt::format("write {} of fork {} for {}", ++result_.write_check_count, record_.name, tenant.name);
        record_result("write", simulator_.run_task(write_object(tenant.id, key, data)));
      }
    }
  }

  Status recover_state(const Bytes& backup, bool selects_incarnation) {
    const Result<RecoveryResult> result = mistakes_.recover_state(
        backup, /*allow_missing_nodes=*/!absent_nodes_.empty(),
        {.incarnation_id = selects_incarnation ? std::optional(record_.incarnation_id) : std::nullopt});
    simulator_.get_supervisor().get_logger().info("recover: {}", result.status().ToString());
    if (result.ok()) record_.incarnation_id = result->incarnation_id;
    return result.status();
  }

  // With `is_available`, an error is a failure too.
  void check_objects(std::string_view step, bool is_available) {
    for (const Tenant& tenant : record_.tenants) {
      for (std::uint32_t key = 0; key < kKeyCount; ++key) {
        const Result<Bytes> data = simulator_.run_task(read_object(tenant.id, key, is_available ? 10s : 100ms));
        ++result_.attempt_count;
        if (!data.ok() && !absl::IsNotFound(data.status())) {
          if (is_available) record_result(step, data.status());
          continue;
        }
        ++result_.success_count;
        if (const Bytes& expected = record_.objects[{tenant.id, key}]; data.value_or(Bytes()) != expected) {
          record_result(step, absl::DataLossError(fmt::format("a read returns {:?} instead of {:?}",
                                                              data.value_or(Bytes()), expected)));
        }
        check_revocations(step);
      }
    }
  }

  void check_revocations(std::string_view step) {
    for (const std::string& key : record_.revoked_keys) {
      if (cluster_.get_gateway(0).get_tenants().find_by_access_key(key) != nullptr)
        record_result(step, absl::DataLossError("a gateway that serves has a revoked key"));
    }
  }

  // The original gets volumes, etcd or a backup of the copy, and the operator tries a recovery. Then its own return.
  void run_swap() {
    const ConsensusSnapshot own_consensus = cluster_.get_consensus().get_entries();
    const ConsensusSnapshot no_consensus;
    const std::array<const ConsensusSnapshot*, 5> choices = {nullptr, &copy_image_.consensus, &copy_image_.consensus,
                                                             &no_consensus, &common_image_.consensus};
    const ConsensusSnapshot* consensus = choices.at(random_.draw_below(choices.size()));
    std::vector<NodeId> nodes = shuffle_nodes();
    // The copy's etcd with a majority of its volumes is the copy itself.
    const bool allows_majority = consensus != &copy_image_.consensus && random_.draw_bool(0.3);
    nodes.resize(random_.draw_below(allows_majority ? nodes.size() - 2 : kGroupMajority));
    absent_nodes_.clear();
    record_result(fmt::format("swap the volumes of nodes {}", fmt::join(nodes, ", ")), absl::OkStatus());

    if (random_.draw_bool(0.5)) kill_data_path();
    std::map<NodeId, SimDisk> own_disks;
    for (const NodeId node : nodes) {
      cluster_.kill_process(cluster_.get_node_process(node), CrashKind::kPowerLoss);
      own_disks.emplace(node, std::exchange(cluster_.get_node_disk(node), copy_image_.disks[node]));
    }
    if (consensus != nullptr) mistakes_.restore_consensus(*consensus, /*restart_controllers=*/true);
    start_data_path();
    simulator_.run_for(random_.draw_duration(0s, 6s));
    check_objects("after a swap", /*is_available=*/false);
    if (consensus == nullptr && nodes.size() <= 2)
      record_result("status beside foreign volumes", simulator_.run_task(cluster_.get_admin().get_status()).status());

    // An id names a fork that has had no recovery of its own only while that fork has most volumes.
    Status status = recover_state(random_.draw_bool(0.5) ? copy_backup_ : Bytes(), /*selects_incarnation=*/false);
    if (!status.ok()) status = recover_state({}, /*selects_incarnation=*/nodes.size() < kGroupMajority);
    // The copy's etcd rightly uses the copy's volumes.
    const bool is_copy_led = consensus == &copy_image_.consensus;
    const std::vector<SimDisk> expected_disks = is_copy_led ? save_image().disks : copy_image_.disks;
    simulator_.run_for(random_.draw_duration(0s, 6s));
    check_objects("after a recovery", /*is_available=*/false);

    for (auto& [node, disk] : own_disks) {
      cluster_.kill_process(cluster_.get_node_process(node));
      if ((status.ok() || !is_copy_led) && !has_same_data(cluster_.get_node_disk(node), expected_disks[node]))
        record_result("swap", absl::DataLossError(fmt::format("node {} has changed the copy's volume", node)));
      cluster_.get_node_disk(node) = std::move(disk);
    }
    if (!status.ok() && consensus != nullptr && random_.draw_bool(0.5))
      mistakes_.restore_consensus(own_consensus, /*restart_controllers=*/true);
    start_data_path();
    if (result_.status.ok()) restore_service();
  }

  void restore_service() {
    simulator_.run_for(4s);
    record_result("recover with the own volumes", recover_state({}, /*selects_incarnation=*/true));
    record_result("adopt", mistakes_.adopt_refused_nodes());
    record_result("settle", cluster_.wait_until_settled(2min));
    check_objects("with the own volumes", /*is_available=*/true);
    ++result_.health_check_count;
    change_cluster(/*recovery_probability=*/0);
  }

  Random random_;
  std::unique_ptr<Policy> policy_ = make_policy("tierq").value();
  SimCluster cluster_;
  Simulator& simulator_ = cluster_.get_simulator();
  OperatorMistakes mistakes_{cluster_};
  ForkRecord record_{.name = "common"};  // Of the fork that runs.
  std::set<NodeId> absent_nodes_;        // They have not started in the original since the fork.
  ClusterImage common_image_;
  ClusterImage copy_image_;
  Bytes copy_backup_;
  CampaignResult result_;
};

}  // namespace

CampaignResult run_fork_campaign(std::uint64_t seed) { return ForkCampaign(seed).run_forks(); }

}  // namespace tierq::campaign
