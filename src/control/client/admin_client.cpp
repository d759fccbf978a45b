#include "control/client/admin_client.h"

#include <fmt/format.h>

#include "base/checksum.h"
#include "control/client/controller_link.h"
#include "control/client/credit_messages.h"
#include "control/client/feed_sinks.h"
#include "control/client/messages.h"
#include "control/client/monitoring_messages.h"
#include "control/client/recovery_messages.h"
#include "control/client/rollout_messages.h"
#include "control/client/sample_messages.h"
#include "control/client/upgrade_messages.h"

namespace tierq {
namespace {

// An attempt is repeated after this long. The controller recognizes the repetition of a change.
constexpr Duration kReplyTimeout = 2s;
constexpr Duration kRetryDelay = 50ms;

// These limits keep the request and its reply within one frame.
Status check_batch_size(const std::vector<TenantChange>& changes) {
  if (changes.size() > kMaxTenantCount) {
    return absl::InvalidArgumentError(
        fmt::format("a batch of {} tenant changes exceeds the limit of {}", changes.size(), kMaxTenantCount));
  }
  for (const TenantChange& change : changes) {
    if (change.name.size() > kMaxTenantNameLength) {
      return absl::InvalidArgumentError(fmt::format("a tenant name of {} characters exceeds the limit of {}",
                                                    change.name.size(), kMaxTenantNameLength));
    }
  }
  constexpr std::size_t kMaxBatchSize = kMaxFrameSize - kKiB;
  if (const std::size_t size = wire::get_message_size(changes); size > kMaxBatchSize) {
    return absl::InvalidArgumentError(
        fmt::format("a batch of {} bytes of tenant changes exceeds the limit of {}: split it", size, kMaxBatchSize));
  }
  return absl::OkStatus();
}

template <typename T>
Task<Result<T>> explain_unimplemented(Task<Result<T>> call) {
  Result<T> result = co_await std::move(call);
  if (!absl::IsUnimplemented(result.status())) co_return result;
  co_return absl::UnimplementedError("the leading controller runs an earlier release: upgrade the controllers first");
}

}  // namespace

AdminClient::AdminClient(Runtime& runtime, const ClusterAccess& access, Duration timeout)
    : runtime_(runtime),
      client_(runtime, access.admin_token),
      link_(std::make_unique<ControllerLink>(client_, access)),
      timeout_(timeout) {}

AdminClient::~AdminClient() = default;

template <typename Request>
Task<Result<typename Request::Reply>> AdminClient::call_leader(Request request) {
  const TimePoint deadline = runtime_.now() + timeout_;
  Status reason;  // The last attempt may only have been cut short by `deadline`, which says less than a reply.
  while (true) {
    auto result = co_await link_->call_controller(request, kReplyTimeout, deadline);
    if (!is_transient(result.status())) co_return result;
    if (reason.ok() || runtime_.now() < deadline) reason = result.status();
    if (runtime_.now() + kRetryDelay >= deadline) co_return absl::UnavailableError(reason.message());
    co_await sleep_for(runtime_, kRetryDelay);
  }
}

Task<Result<ClusterStatus>> AdminClient::get_status() { return call_leader(control::GetStatus{}); }

Task<Result<ClusterStatus>> AdminClient::get_confirmed_status() {
  return call_leader(control::GetStatus{.needs_confirmation = true});
}

Task<Result<Overview>> AdminClient::get_overview(OverviewQuery query) {
  return call_leader(control::GetOverview{std::move(query)});
}

Task<Result<ServiceHistory>> AdminClient::get_service_history(std::string tenant_name, TimeRange range) {
  return call_leader(control::GetServiceHistory{std::move(tenant_name), range});
}

Task<Result<std::optional<double>>> AdminClient::get_credit_units(TenantId tenant) {
  const auto reply = co_await call_leader(control::GetTenantCredit{tenant});
  if (!reply.ok()) co_return reply.status();
  co_return reply->credit_units;
}

Task<Result<std::string>> AdminClient::get_leader_address() {
  const Result<ClusterStatus> status = co_await get_status();
  if (!status.ok()) co_return status.status();
  co_return status->leader_address;
}

Task<Result<ClusterMap>> AdminClient::fetch_map() {
  MapSink sink;
  FeedReader reader(runtime_, sink);
  const TimePoint deadline = runtime_.now() + timeout_;
  while (runtime_.now() < deadline) {
    const Result<FeedUpdate> update = co_await call_leader(control::WatchMap{reader.get_cursor()});
    if (!update.ok()) co_return update.status();
    if (!reader.apply_update(*update)) co_await sleep_for(runtime_, kRetryDelay);
    if (sink.map.epoch != 0 && sink.map.epoch >= update->latest_version) co_return std::move(sink.map);
  }
  co_return absl::UnavailableError("the download of the cluster map did not finish within the timeout");
}

Task<Result<std::vector<Tenant>>> AdminClient::change_tenants(std::vector<TenantChange> changes,
                                                              TenantChangeOptions options) {
  if (const Status status = check_batch_size(changes); !status.ok()) co_return status;
  auto reply = co_await explain_unimplemented(
      call_leader(control::ChangeTenants{runtime_.get_random().draw_bits(), std::move(changes), options}));
  if (!reply.ok()) co_return reply.status();
  co_return std::move(reply->tenants);
}

Task<Result<Tenant>> AdminClient::add_tenant(std::string name, TenantPolicy policy) {
  auto tenants = co_await change_tenants({TenantChange::for_policy(TenantAction::kAdd, std::move(name), policy)});
  if (!tenants.ok()) co_return tenants.status();
  co_return std::move(tenants->at(0));
}

Task<Result<Tenant>> AdminClient::get_tenant(std::string name) {
  auto reply = co_await call_leader(control::ListTenants{.name = name});
  if (!reply.ok()) co_return reply.status();
  if (reply->tenants.empty()) co_return absl::NotFoundError(fmt::format("tenant {:?} does not exist", name));
  co_return std::move(reply->tenants.front());
}

Task<Result<std::vector<Tenant>>> AdminClient::list_tenants() {
  std::vector<Tenant> tenants;
  while (true) {
    auto page = co_await call_leader(control::ListTenants{.after_id = tenants.empty() ? 0 : tenants.back().id});
    if (!page.ok()) co_return page.status();
    if (page->tenants.empty()) co_return tenants;
    std::ranges::move(page->tenants, std::back_inserter(tenants));
  }
}

Task<Result<std::map<TenantId, TenantTerms>>> AdminClient::list_tenant_terms() {
  auto reply = co_await call_leader(control::ListTenantTerms{});
  if (!reply.ok()) co_return reply.status();
  std::map<TenantId, TenantTerms> terms;
  for (TenantTermsEntry& entry : reply->entries) terms[entry.tenant] = std::move(entry.terms);
  co_return terms;
}

Task<Status> AdminClient::change_repair_settings(RepairOverrides change, bool resets_others) {
  const control::ChangeRepairSettings request{runtime_.get_random().draw_bits(), change, resets_others};
  co_return (co_await call_leader(request)).status();
}

Task<Result<std::vector<NodeStatus>>> AdminClient::list_nodes() {
  auto reply = co_await call_leader(control::ListNodes{});
  if (!reply.ok()) co_return reply.status();
  co_return std::move(reply->nodes);
}

Task<Result<std::vector<DiskStatus>>> AdminClient::list_disks(std::optional<NodeId> node) {
  auto reply = co_await call_leader(control::ListDisks{node});
  if (!reply.ok()) co_return reply.status();
  co_return std::move(reply->disks);
}

Task<Status> AdminClient::change_disk(DiskId disk, DiskAction action) {
  co_return (co_await call_leader(control::ChangeDisk{runtime_.get_random().draw_bits(), disk, action})).status();
}

Task<Status> AdminClient::change_node(NodeId node, NodeAction action) {
  co_return (co_await call_leader(control::ChangeNode{runtime_.get_random().draw_bits(), node, action})).status();
}

Task<Result<std::vector<LostGroup>>> AdminClient::list_lost_groups() {
  auto reply = co_await call_leader(control::ListLostGroups{});
  if (!reply.ok()) co_return reply.status();
  co_return std::move(reply->groups);
}

Task<Status> AdminClient::abandon_groups(std::vector<GroupId> groups) {
  co_return (co_await call_leader(control::AbandonGroups{runtime_.get_random().draw_bits(), std::move(groups)}))
      .status();
}

Task<Status> AdminClient::set_maintenance(NodeId node, std::optional<Duration> max_downtime, std::uint64_t owner_id) {
  co_return (
      co_await call_leader(control::SetMaintenance{runtime_.get_random().draw_bits(), node, max_downtime, owner_id}))
      .status();
}

// A leader of 0.7.0 would finalize its own format, and report success. One may also take over during the call.
Task<Status> AdminClient::finalize_upgrade() {
  const auto check_leader = [this]() -> Task<Status> {
    const Result<ClusterStatus> cluster = co_await get_status();
    if (!cluster.ok() || cluster->get_upgrade().knows_format6) co_return cluster.status();
    co_return absl::FailedPreconditionError(
        fmt::format("cannot finalize the upgrade: {}", cluster->get_upgrade().blockers.front()));
  };
  Status status = co_await check_leader();
  if (status.ok())
    status = (co_await call_leader(control::FinalizeUpgrade{runtime_.get_random().draw_bits()})).status();
  co_return status.ok() ? co_await check_leader() : status;
}

Task<Result<Bytes>> AdminClient::fetch_backup() {
  Bytes backup;
  for (std::uint64_t backup_id = 0;;) {
    const auto chunk = co_await call_leader(control::ReadBackup{backup.size()});
    if (!chunk.ok()) co_return chunk.status();
    if (backup.empty()) backup_id = chunk->backup_id;
    if (chunk->backup_id != backup_id) {
      co_return absl::AbortedError("the leader changed or took another backup during the download: try again");
    }
    if (chunk->data.empty()) co_return backup;
    backup += chunk->data;
  }
}

// A new leader lacks the uploaded backup and answers kAborted, so the upload starts again.
Task<Result<RecoveryResult>> AdminClient::recover_state(Bytes backup, bool allow_missing_nodes, bool replace_keys,
                                                        RecoveryScope scope) {
  const control::RecoverState request{runtime_.get_random().draw_bits(),
                                      backup.size(),
                                      allow_missing_nodes,
                                      compute_crc32c(backup),
                                      replace_keys,
                                      std::move(scope)};
  for (const TimePoint deadline = runtime_.now() + timeout_;;) {
    Status status;
    for (std::size_t offset = 0; status.ok() && offset < backup.size(); offset += control::kBackupChunkSize) {
      status = (co_await call_leader(control::WriteBackup{offset, backup.substr(offset, control::kBackupChunkSize)}))
                   .status();
    }
    if (status.ok()) {
      Result<RecoveryResult> result = co_await call_leader(request);
      if (result.ok()) co_return result;
      status = result.status();
    }
    if (!absl::IsAborted(status) || runtime_.now() >= deadline) co_return status;
  }
}

Task<Status> AdminClient::adopt_node(NodeId node) {
  co_return (co_await call_leader(control::AdoptNode{node})).status();
}

Task<Result<StopVerdict>> AdminClient::check_stop(std::vector<NodeId> nodes) {
  return explain_unimplemented(call_leader(control::CheckStop{std::move(nodes)}));
}

Task<Result<RecordSample>> AdminClient::sample_records(GroupId group, Bytes begin) {
  return explain_unimplemented(call_leader(control::SampleRecords{group, std::move(begin)}));
}

Task<Status> AdminClient::report_rollout(RolloutProgress progress) {
  control::ReportRollout request{std::move(progress)};
  co_return (co_await call_leader(std::move(request))).status();
}

Task<Status> AdminClient::set_rebalance_paused(bool paused) {
  co_return (co_await call_leader(control::PauseRebalance{runtime_.get_random().draw_bits(), paused})).status();
}

}  // namespace tierq
