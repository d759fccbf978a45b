#include "server/node/node.h"

#include <fmt/core.h>

#include "control/client/heartbeat_sender.h"
#include "control/client/recovery_messages.h"
#include "control/placement/store_id.h"
#include "runtime/range_read.h"
#include "runtime/storage_keys.h"
#include "server/node/node_services.h"
#include "server/node/startup/control_replicas.h"
#include "server/node/startup/disk_volumes.h"
#include "server/node/startup/node_supervisor.h"
#include "server/node/startup/peer_connections.h"
#include "server/node/startup/predecessor_tracker.h"
#include "server/node/startup/store_succession.h"
#include "server/node/startup/upgrade_guard.h"
#include "server/node/startup/usage_recount.h"
#include "server/node/startup/volume_adoption.h"
#include "server/node/startup/volume_state.h"
#include "server/node/startup/write_count_exchange.h"

namespace tierq {
namespace {

constexpr Duration kMaintenanceInterval = 250ms;

Result<NodeMetadata> prepare_metadata(const NodeConfig& config, Runtime& runtime, Storage& storage) {
  const auto stored = load_node_metadata(storage);
  if (!stored.ok()) return stored.status();
  NodeMetadata metadata = stored->value_or(
      NodeMetadata{.node_id = config.id, .last_scrub_time = runtime.get_wall_time().time_since_epoch()});
  if (metadata.node_id != config.id) {
    return absl::FailedPreconditionError(
        fmt::format("the storage belongs to node {}, but id is {}", metadata.node_id, config.id));
  }
  if (metadata.store_ids.size() > config.disk_count) {
    return absl::FailedPreconditionError(fmt::format("the storage has {} disks, but the configuration has only {}",
                                                     metadata.store_ids.size(), config.disk_count));
  }
  while (metadata.store_ids.size() < config.disk_count) metadata.store_ids.push_back(runtime.get_random().draw_bits());
  return metadata;
}

// The disks on one file system share its space above `min_free_bytes`. Returns 0 if the size is unknown.
std::uint64_t get_disk_size(const NodeConfig& config, Storage& storage, std::uint8_t disk_index,
                            std::uint8_t disk_count) {
  const Volume& volume = storage.get_volume(disk_index);
  const std::uint64_t size = volume.get_size_bytes();
  if (size == 0) return 0;
  std::uint64_t sharing_count = 1;
  for (std::uint8_t other = 0; other < disk_count; ++other) {
    if (other != disk_index && storage.get_volume(other).get_file_system_id() == volume.get_file_system_id())
      ++sharing_count;
  }
  return std::max<std::uint64_t>((size - std::min(size, config.min_free_bytes)) / sharing_count, 1);
}

// Starts in four steps: it recovers the logs of its disks, makes its identity durable, registers with a controller, and
// then serves.
class StorageNode final : public Node {
 public:
  StorageNode(NodeConfig config, Runtime& runtime, Storage& storage, const Policy& policy, NodeMetadata metadata,
              std::function<void()> request_restart)
      : config_(std::move(config)),
        request_restart_(std::move(request_restart)),
        runtime_(runtime),
        storage_(storage),
        policy_(policy),
        metadata_(std::move(metadata)),
        boot_id_(runtime.get_random().draw_bits()),
        start_time_(runtime.now()),
        client_(runtime, config_.access.cluster_secret),
        server_(runtime, config_.access.cluster_secret, get_server_name(config_.id)),
        maps_(client_, config_.access),
        upgrade_guard_(server_, maps_, metadata_, storage),
        replicas_(config_, metadata_, storage, maps_, [this] { heartbeats_->request_heartbeat(); }),
        process_ids_(make_process_ids(storage, maps_.get_map(), config_.id, boot_id_)),
        write_counts_(config_, storage, maps_),
        maintenance_timer_(runtime.get_timers(), [this] { run_maintenance(); }) {}

  Status start_serving() {
    server_.add_secret(config_.access.alternate_secret, rpc::Access::kCluster);
    server_.set_starting(true);
    replicas_.register_handlers(server_);
    adoption_.register_handlers(server_, replicas_);
    write_counts_.register_handlers(server_);
    maps_.add_listener(
        [this] { services_ ? services_->handle_map_change(maps_.get_changes()) : start_services_if_registered(); });
    server_.register_handler<GetNodeStats>([this](GetNodeStats /*request*/, auto responder) {
      Result<NodeStats> stats = get_stats();
      if (stats.ok()) stats->max_queued_count = static_cast<std::uint32_t>(services_->take_max_queued_count());
      responder.send_result(stats);
    });
    server_.register_handler<control::GetServedVersions>(
        [this](const auto& /*request*/, const auto& responder) { responder.send_result(get_served_versions()); });
    server_.register_handler<InjectFault>([this](const InjectFault& fault, auto responder) {
      if (const Status status = inject_fault(fault); !status.ok()) {
        responder.send_error(status);
        return;
      }
      // A fault that changes the storage is in effect once the writes before this one are durable.
      storage_.write({}, [responder](const Status& /*status*/) { responder.send_reply({}); });
    });
    if (Status status = server_.listen(config_.listen_address); !status.ok()) return status;
    if (config_.advertised_address.empty()) config_.advertised_address = server_.get_address();
    server_.set_advertised_address(config_.advertised_address);
    if (config_.id < maps_.get_map().nodes.size()) stored_node_ = maps_.get_map().nodes[config_.id];
    if (!adoption_.resume_erasure()) tasks_.spawn(open_volumes());
    return absl::OkStatus();
  }

  [[nodiscard]] std::string get_address() const override { return config_.advertised_address; }

  [[nodiscard]] Status get_fatal_error() const override {
    return heartbeats_ && volume_status_.ok() ? heartbeats_->get_rejection() : volume_status_;
  }

  Result<NodeStats> get_stats() override {
    if (Status status = check_serving(); !status.ok()) return status;
    NodeStats stats{.boot_id = boot_id_, .uptime = runtime_.now() - start_time_};
    services_->fill_stats(stats);
    return stats;
  }

 private:
  [[nodiscard]] std::uint64_t get_process_id() const { return process_ids_.front(); }

  Task<> open_volumes() {
    Result<DiskVolumes> volumes = co_await open_disk_volumes(runtime_, storage_, config_, metadata_);
    volume_status_ = volumes.status();
    if (!volumes.ok()) co_return;
    if (volumes->needs_restart) {
      request_restart_();
      co_return;
    }
    logs_ = std::move(volumes->logs);
    const Bytes journal_prefix = make_storage_key(KeySpace::kChangeJournal);  // The services load it in one event.
    co_await prefetch_range(runtime_, storage_,
                            {journal_prefix, get_prefix_end(journal_prefix), ChangeJournal::kMaxLoadedCount});
    WriteBatch batch;
    stage_node_metadata(batch, metadata_);
    stage_process_ids(batch, process_ids_);
    storage_.write(std::move(batch), [this](const Status& status) {
      status.ok() ? start_heartbeats()
                  : runtime_.get_logger().error("cannot write the node metadata: {}", get_message(status));
    });
  }

  // An adoption takes the volumes over with the index.
  Status check_volume_clusters() {
    Status status;
    for (std::uint8_t index = 0; index < config_.disk_count && !is_volume_adopted(storage_); ++index)
      status.Update(check_volume_cluster(storage_, index, logs_[index], maps_.get_map().cluster_id));
    return status;
  }

  [[nodiscard]] Status check_serving() const {
    if (!maps_.get_refusal().ok()) return absl::UnavailableError(maps_.get_refusal().message());
    if (!services_) return absl::UnavailableError("the node is starting");
    if (!heartbeats_->is_registered()) return absl::UnavailableError("the node was removed or replaced");
    return absl::OkStatus();
  }

  Result<control::GetServedVersions::Reply> get_served_versions() {
    if (Status status = check_serving(); !status.ok()) return status;
    return control::GetServedVersions::Reply{maps_.get_feed().get_history().get_cursor(),
                                             replicas_.get_tenants().get_feed().get_history().get_cursor()};
  }

  void start_heartbeats() {
    NodeIdentity identity{
        .id = config_.id, .address = get_address(), .rack = config_.rack, .store = replicas_.get_store_state()};
    identity.zone = config_.zone;
    identity.store.process_ids = process_ids_;
    identity.store.is_superseded |=
        stored_node_.boot_epoch != 0 && !has_process_tag(process_ids_, stored_node_.process_id);
    identity.store.boot_epoch = stored_node_.boot_epoch;
    heartbeats_.emplace(maps_, config_.access, std::move(identity), [this] { return make_report(); }, get_process_id());
    heartbeats_->set_witness_query(
        [this] { return write_counts_.find_newer_processes(replicas_.get_store_state().write_count.value_or(0)); });
    run_maintenance();
  }

  void start_services_if_registered() {
    if (!heartbeats_ || !heartbeats_->is_registered() || maps_.get_map().groups.empty()) return;
    if (!maps_.get_refusal().ok()) return;
    volume_status_ = check_volume_clusters();
    if (!volume_status_.ok() || is_recounting_) return;
    if (const GroupLayout layout(maps_.get_map());
        std::exchange(counted_split_count_, layout.get_split_count()) != layout.get_split_count() &&
        needs_usage_recount(storage_, layout)) {
      tasks_.spawn(count_records(layout));
      return;
    }
    replicas_.start_saving();
    maps_.register_handlers(server_);  // Until now, the map may have been of another history.
    services_.emplace(
        NodeServices::Environment{config_, runtime_, storage_, maps_, server_, metadata_,
                                  [this] { heartbeats_->request_heartbeat(); }, [this] { register_again(); },
                                  replicas_.get_tenants().get_table(), replicas_.get_raises(),
                                  replicas_.get_tenants().get_feed().get_attachment(), std::move(logs_)},
        policy_);
    if (config_.connects_ahead) tasks_.spawn(connect_to_peers(maps_, config_.id));
    server_.set_starting(false);
    heartbeats_->request_heartbeat();
    runtime_.get_logger().info("node {} serves at {} from epoch {}", config_.id, get_address(), maps_.get_map().epoch);
  }

  // The next maintenance starts the services. Their auditor will no longer see that the counters were outdated.
  Task<> count_records(GroupLayout layout) {
    is_recounting_ = true;
    if (!UsageCounters::has_current_format(storage_)) {
      WriteBatch batch;
      Auditor::stage_full_audit(batch, config_.disk_count);
      storage_.write(std::move(batch), [](const Status& /*status*/) {});
    }
    co_await recount_usage(runtime_, storage_, layout);
    is_recounting_ = false;
  }

  void register_again() {
    if (!heartbeats_->is_answered()) return;
    runtime_.get_logger().info(
        "node {} registers again, to drop the records of interrupted writes or to recover a disk", config_.id);
    request_restart_();
  }

  void run_maintenance() {
    // Only a process that has not registered is certain to do nothing, and to register again after a recovery.
    if (!maps_.get_refusal().ok() && replicas_.has_advanced()) request_restart_();
    // Another process has taken this node's id, or the node was removed.
    if (services_ && !heartbeats_->is_registered()) {
      server_.shut_down();
      return;
    }
    if (services_) {
      write_counts_.send_count({config_.id, get_process_id(), services_->get_write_count()},
                               heartbeats_->is_answered());
      services_->set_repair_share(heartbeats_->get_repair_share());
      services_->set_repair_ceiling(heartbeats_->get_repair_ceiling());
    }
    services_ ? services_->run_maintenance() : start_services_if_registered();
    maintenance_timer_.start_at(runtime_.get_next_tick(kMaintenanceInterval));
  }

  // Until the services run, the map epoch is 0, so the empty lists of groups claim nothing.
  NodeReport make_report() {
    NodeReport report{.activity = {.uptime = runtime_.now() - start_time_},
                      .loop_lateness = runtime_.get_loop_meter().get_lateness(),
                      .stored_tenants = replicas_.get_stored_tenants()};
    report.stored_map_epoch = replicas_.get_stored_map_epoch();
    report.prepared_version = replicas_.get_prepared_incarnation().first_version;
    report.prepared_incarnation_id = replicas_.get_prepared_incarnation().id;
    for (const std::uint64_t store_id : metadata_.store_ids) report.disks.push_back({.info = {.store_id = store_id}});
    report.disks.front().info.replacement_tag = replacement_tag_;
    if (services_) {
      services_->fill_report(report);
    } else if (metadata_.cluster_id == 0 && !is_volume_adopted(storage_)) {
      for (std::uint8_t index = 0; index < config_.disk_count; ++index)
        report.disks[index].has_retained_shards = !logs_[index].segment_sizes.empty();
    }
    const auto disk_count = static_cast<std::uint8_t>(report.disks.size());
    for (std::uint8_t index = 0; index < disk_count; ++index)
      report.disks[index].size_bytes = get_disk_size(config_, storage_, index, disk_count);
    return report;
  }

  Status inject_fault(const InjectFault& fault) {
    if (!config_.test_mode) return absl::PermissionDeniedError("fault injection needs a test cluster");
    return services_ ? services_->inject_fault(fault) : absl::UnavailableError("the node is starting");
  }

  NodeConfig config_;
  std::function<void()> request_restart_;
  Runtime& runtime_;
  Storage& storage_;
  const Policy& policy_;
  NodeMetadata metadata_;
  NodeInfo stored_node_;  // From the map that the storage held at the start.
  Status volume_status_;
  std::uint32_t replacement_tag_ = load_replacement_tag(storage_);
  std::vector<LogState> logs_;  // Until the services take them.
  std::optional<std::uint8_t> counted_split_count_;
  bool is_recounting_ = false;
  std::uint64_t boot_id_;
  TimePoint start_time_;
  rpc::Client client_;
  rpc::Server server_;
  MapClient maps_;
  UpgradeGuard upgrade_guard_;
  ControlReplicas replicas_;
  VolumeAdoption adoption_{runtime_, storage_, metadata_, request_restart_};
  std::vector<std::uint64_t> process_ids_;
  PredecessorTracker predecessors_{config_, storage_, maps_, get_process_id()};
  WriteCountExchange write_counts_;
  std::optional<HeartbeatSender> heartbeats_;
  std::optional<NodeServices> services_;
  Timer maintenance_timer_;
  TaskScope tasks_;
};

Result<std::unique_ptr<Node>> start_incarnation(NodeConfig config, Runtime& runtime, Storage& storage,
                                                const Policy& policy, std::function<void()> request_restart) {
  if (config.disk_source) config.disk_count = static_cast<std::uint8_t>(config.disk_source->disks.size());
  Result<NodeMetadata> metadata = prepare_metadata(config, runtime, storage);
  if (!metadata.ok()) return metadata.status();
  config.is_declared_empty |= is_volume_adopted(storage);
  auto node = std::make_unique<StorageNode>(std::move(config), runtime, storage, policy, std::move(*metadata),
                                            std::move(request_restart));
  if (Status status = node->start_serving(); !status.ok()) return status;
  return node;
}

}  // namespace

Result<std::unique_ptr<Node>> Node::start(const NodeConfig& config, Runtime& runtime, Storage& storage,
                                          const Policy& policy) {
  return supervise_node(runtime, storage,
                        [config, &runtime, &policy](Storage& own_storage, std::function<void()> request_restart) {
                          return start_incarnation(config, runtime, own_storage, policy, std::move(request_restart));
                        });
}

}  // namespace tierq
