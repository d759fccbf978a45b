#include "server/node/node_services.h"

#include "server/node/service/key_lister.h"
#include "server/node/service/record_space.h"

namespace tierq {
namespace {

constexpr Duration kFileCheckInterval = 400ms;

}  // namespace

NodeServices::NodeServices(Environment environment, const Policy& policy)
    : environment_(std::move(environment)),
      storage_(environment_.storage, environment_.runtime),
      records_(storage_, GroupLayout(environment_.maps.get_map())),
      dirty_keys_(storage_, environment_.maps.get_map().epoch),
      disks_(environment_.config, environment_.maps.get_map().disk_profile, environment_.runtime, storage_, policy,
             std::move(environment_.logs)),
      memberships_(
          environment_.config.id, environment_.maps, records_, disks_,
          {.on_merge_needed = [this](const MembershipPtr& membership) { merge_queue_.enqueue_merge(membership); },
           .on_shard_missing = [this] { repairer_.request_scheduling(); },
           .on_inventory_needed = [this] { inventory_.request_scan(); },
           .on_shard_pending = [this](const Membership& membership,
                                      const Bytes& key) { inventory_.queue_pending_shard(membership, key); }}),
      state_{environment_.config, environment_.runtime, storage_, environment_.maps, records_, dirty_keys_, disks_,
             memberships_,        unconfirmed_records_, fences_},
      collector_(state_),
      shard_service_(state_, collector_, environment_.server),
      record_service_(state_, shard_service_, collector_, environment_.tenants, environment_.server),
      share_server_(environment_.config.id, environment_.maps, environment_.tenants, environment_.raises,
                    environment_.storage, environment_.server,
                    [this](GroupId group) {
                      const Membership* membership = memberships_.find_membership(group);
                      return membership != nullptr && membership->is_synced();
                    }),
      inventory_(state_),
      purger_(state_),
      merge_service_(state_, purger_, voted_epochs_, environment_.server),
      merger_(state_, purger_, voted_epochs_, [this](bool is_urgent) { restart_if_dispensable(is_urgent); }),
      merge_queue_(state_, merger_, environment_.request_heartbeat),
      repairer_(state_, environment_.request_heartbeat),
      auditor_(state_, merger_, [this] { sweeper_.request_collection(); }),
      scrubber_(state_, environment_.metadata.last_scrub_time,
                [this] {
                  environment_.metadata.last_scrub_time = state_.runtime.get_wall_time().time_since_epoch();
                  auditor_.request_full_audit();
                  reference_auditor_.request_full_audit();
                  save_metadata();
                }),
      sweeper_(state_, merger_, collector_, inventory_, auditor_, environment_.request_heartbeat) {
  if (const Status status = records_.load_usage(); !status.ok()) {
    state_.runtime.get_logger().error("cannot count the stored objects: {}", get_message(status));
  }
  disks_.set_change_handler([this](const Bytes& key) { memberships_.check_key(key); });
  disks_.set_stage_handler(std::bind_front(&DirtyKeyQueue::stage_key, &dirty_keys_));
  const auto handle_change = [this](WriteBatch& batch, MembershipInterval membership_interval, std::string_view key,
                                    const Record& previous, const Record& record) {
    inventory_.stage_dirty_key(batch, membership_interval, key, previous, record);
    collection_index_.stage_change(batch, records_.get_stored_interval(membership_interval), key, previous, record);
    pending_proposals_.stage_record(batch, key, record);
    usage_service_.log_change(membership_interval, key, previous, record);
  };
  records_.set_handlers(
      {.on_change = handle_change, .on_data_loss = std::bind_front(&MembershipTable::fail_disk, &memberships_)});
  environment_.server.register_handler<WriteNotice>([this](WriteNotice notice, auto responder) {
    for (Release& release : notice.releases) collector_.enqueue_release(std::move(release));
    for (const GroupId group : notice.stale_groups) memberships_.request_merge(group);
    for (const auto& [key, version] : notice.confirmations) {
      unconfirmed_records_.confirm_record(key, version);
      pending_proposals_.confirm_commit(key, version);
    }
    unlist_deleted_keys(state_, notice.deletions);
    responder.send_reply({});
  });
  if (std::exchange(environment_.metadata.cluster_id, state_.maps.get_map().cluster_id) == 0) save_metadata();
  enable_logs();
  update_all_memberships();
  storage_reporter_.emplace(state_.maps.get_controller_link(),
                            [this](Duration /*lost_time*/) { return make_storage_report(); });
}

void NodeServices::handle_map_change(const MapChanges& changes) {
  if (state_.maps.get_map().has_format4()) records_.enable_format4();
  if (const ClusterMap& map = state_.maps.get_map(); map.split.count != records_.get_layout().get_split_count()) {
    records_.apply_split(GroupLayout(map));
    voted_epochs_.handle_split();
  }
  if (state_.maps.get_map().is_upgrade_finalized()) records_.enable_change_journal(state_.runtime.now());
  memberships_.update_memberships(changes, environment_.metadata.store_ids);
  split_preparer_.handle_map_change();
  substitutes_.handle_map_change(changes);
  merge_service_.handle_map_change(changes);
  voted_epochs_.handle_map_change(changes);
  inventory_.handle_map_change(changes);
  reference_auditor_.handle_map_change(changes);
  purger_.handle_map_change();
  sweeper_.handle_map_change(changes);
}

void NodeServices::store_confirmation(MembershipInterval membership_interval, const Bytes& key, Version version) {
  if (RecordSpace(state_).accepts_metadata()) records_.confirm_record(membership_interval, key, version);
}

// A restart suspends the node's votes in all its groups. An urgent one may delay their commits until it has caught up,
// for which the six other members of a commit quorum suffice.
void NodeServices::restart_if_dispensable(bool is_urgent) {
  const std::size_t max_lost_count = is_urgent ? kMaxFaultCount : kMaxFaultCount - 1;
  const auto lacks_spare_vote = [&](const auto& entry) { return entry.second->lost_slot_count > max_lost_count; };
  if (std::ranges::none_of(memberships_.get_memberships(), lacks_spare_vote)) environment_.request_restart();
}

void NodeServices::handle_disk_change() {
  repairer_.add_worker_pools();
  auditor_.add_disks();
  update_all_memberships();
  environment_.request_heartbeat();
}

void NodeServices::enable_logs() {
  if (environment_.metadata.format_version < kLogFormatVersion) return;
  for (std::uint8_t index = 0; index < disks_.get_disk_count(); ++index)
    disks_.get_shards(index).enable_log(environment_.metadata.cluster_id, state_.config.id);
}

// The next start reports the shards of a lost file.
void NodeServices::check_log_files() {
  if (state_.runtime.now() < file_check_time_) return;
  file_check_time_ = state_.runtime.now() + kFileCheckInterval;
  checked_disk_index_ = (checked_disk_index_ + 1) % disks_.get_disk_count();
  disks_.get_shards(checked_disk_index_).check_files([this](const std::string& path) {
    state_.runtime.get_logger().error("{} is missing or truncated, so the node restarts", path);
    environment_.request_restart();
  });
}

void NodeServices::run_maintenance() {
  enable_logs();
  check_log_files();
  disks_.run_maintenance();
  // The disk has missed writes, so it rejoins its groups as after any restart.
  if (disks_.has_recovered_disk()) environment_.request_restart();
  records_.flush_confirmations();
  records_.get_recent_changes().expire_entries(state_.runtime.now());
  inventory_.run_maintenance();
  memberships_.prune_unsettled_memberships();  // The inventory has marked those that are complete.
  substitutes_.run_maintenance();
  repairer_.request_scheduling();
  usage_keeper_.handle_tick(/*has_quotas=*/environment_.quotas.data.size() > wire::encode(QuotaList()).size());
  if (scrubber_.get_schedule().is_pass_due() && !scrubber_.is_running()) scrubber_.start_pass();
}

void NodeServices::fill_report(NodeReport& report) {
  report.disks.resize(disks_.get_disk_count());  // An added disk has its store id before that is durable.
  report.map_epoch = state_.maps.get_map().epoch;
  report.is_ready_for_split = split_preparer_.is_ready();
  report.write_count = storage_.get_durable_write_count();
  const Epoch min_write_epoch = state_.maps.get_map().min_write_epoch;
  report.swept_epoch = std::min(min_write_epoch, memberships_.get_min_swept_epoch().value_or(min_write_epoch));
  const DeviceMonitor& device = storage_.get_device();
  report.is_device_hung = device.get_stall_duration() >= DeviceMonitor::kStallTimeout;
  const Duration delay = device.get_delay();
  const double device_speed =
      delay >= DeviceMonitor::kStallTimeout ? to_seconds(DeviceMonitor::kIoTimeout) / to_seconds(delay) : 1;
  for (std::uint8_t index = 0; index < disks_.get_disk_count(); ++index) {
    report.disks[index].info.failed = disks_.is_failed(index);
    report.disks[index].full = disks_.is_full(index);
    report.disks[index].relative_speed = device_speed * disks_.get_disk(index).get_relative_speed();
    report.disks[index].background_speed =
        static_cast<float>(device_speed * disks_.get_disk(index).get_background_speed());
    if (!disks_.is_failed(index) && !disks_.get_disk(index).is_speed_measured()) report.is_speed_measured = false;
    std::array<Duration, qos::kIoClassCount>& service_time = report.activity.service_time;
    const DiskStats stats = disks_.get_disk(index).get_stats();
    std::ranges::transform(service_time, stats.service_time, service_time.begin(), std::plus());
    report.repair_times.push_back(stats.service_time[static_cast<std::size_t>(IoClass::kRepair)]);
  }
  substitutes_.describe_requests(report);
  reference_auditor_.describe_results(report);
  report.activity.queued_count = static_cast<std::uint32_t>(disks_.get_queued_count());
  for (const MembershipPtr& membership : memberships_.list_unsettled_memberships())
    memberships_.describe_membership(*membership, report);
  // A full member whose merges fail lacks the shards of the records that it refuses, so its slot should move.
  std::erase_if(report.unchecked_groups, [&](GroupId group) {
    const Membership& membership = *memberships_.find_membership(group);
    return disks_.is_full(membership.disk_index) && membership.merge_failure_time != kNever;
  });
  std::ranges::sort(report.substitute_nodes);
  report.substitute_nodes.erase(std::ranges::unique(report.substitute_nodes).begin(), report.substitute_nodes.end());
  report.verification_age = scrubber_.get_schedule().get_verification_age();
  report.is_scrub_overdue = scrubber_.get_schedule().is_overdue();
  report.repaired_bytes = repairer_.get_repaired_bytes();
  report.rebalanced_bytes = repairer_.get_rebalanced_bytes();
  report.free_slot_count = count_free_slots();
}

// A full node regains space by losing slots, and would fill up again if rebalancing returned them. One slot's space
// stays free, because slots differ in size.
std::optional<std::uint32_t> NodeServices::count_free_slots() {
  if (!slot_bytes_ && !disks_.has_full_disk()) return std::nullopt;
  std::int64_t shard_bytes = 0;
  for (const auto& [group, membership] : memberships_.get_memberships())
    shard_bytes += records_.get_usage().get_membership_interval_usage(membership->membership_interval).shard_bytes;
  const std::size_t slot_count = memberships_.get_memberships().size();
  if (slot_count > 0) slot_bytes_ = static_cast<std::uint64_t>(shard_bytes) / (slot_count * kGroupSize);
  const std::uint64_t free_bytes = disks_.is_index_full() ? 0 : disks_.get_free_bytes(state_.config.min_free_bytes);
  const std::uint64_t count = free_bytes / std::max<std::uint64_t>(slot_bytes_.value_or(0), 1);
  return static_cast<std::uint32_t>(std::clamp<std::uint64_t>(count, 1, std::numeric_limits<std::uint32_t>::max()) - 1);
}

control::ReportStorage NodeServices::make_storage_report() {
  StorageReport report{.free_bytes = disks_.get_free_bytes(), .tenants = records_.get_usage().list_tenant_usage()};
  for (const auto& [group, membership] : memberships_.get_memberships()) {
    if (!membership->is_synced()) continue;
    ++report.synced_group_count;
    report.synced_usage.add_usage(records_.get_usage().get_membership_interval_usage(membership->membership_interval));
  }
  return {state_.config.id, std::move(report)};
}

void NodeServices::fill_stats(NodeStats& stats) {
  NodeReport report{.disks = std::vector<DiskReport>(disks_.get_disk_count())};
  fill_report(report);
  stats.map_epoch = report.map_epoch;
  for (std::uint8_t index = 0; index < disks_.get_disk_count(); ++index)
    stats.disks.push_back(disks_.get_disk(index).get_stats());
  stats.queued_count = static_cast<std::uint32_t>(disks_.get_queued_count());
  stats.unsynced_group_count = static_cast<std::uint32_t>(report.unsynced_groups.size());
  stats.incomplete_group_count = static_cast<std::uint32_t>(report.incomplete_groups.size());
  stats.repair_backlog_bytes = report.repair_backlog_bytes;
  stats.rebalance_backlog_bytes = report.rebalance_backlog_bytes;
  stats.repaired_bytes = report.repaired_bytes;
  stats.rebalanced_bytes = report.rebalanced_bytes;
  stats.read_count = disks_.get_counters().read_count;
  stats.merged_read_count = disks_.get_counters().merged_read_count;
  stats.corrupt_shard_count = disks_.get_counters().corrupt_shard_count;
  stats.failed_merge_count = merger_.get_failure_count();
  stats.is_scrubbing = scrubber_.is_running();
}

void NodeServices::save_metadata(WriteBatch batch, Storage::WriteCallback on_durable) {
  stage_node_metadata(batch, environment_.metadata);
  storage_.write(std::move(batch), std::move(on_durable));
}

}  // namespace tierq
