#include "server/controller/controller.h"

#include <fmt/format.h>

#include <array>
#include <memory>

#include "control/client/late_node_messages.h"
#include "net/rpc/call.h"
#include "runtime/signal.h"
#include "server/controller/credit_query.h"
#include "server/controller/health/record_sampler.h"
#include "server/controller/log/feed_server.h"
#include "server/controller/log/poll_queue.h"
#include "server/controller/log/term_runner.h"
#include "server/controller/membership/disk_administration.h"
#include "server/controller/membership/lost_groups.h"
#include "server/controller/membership/stop_check.h"
#include "server/controller/membership/upgrade_tracker.h"
#include "server/controller/tenants/service_store.h"

namespace tierq {
namespace {

// The client repeats the request until the map shows whether those nodes are down.
Status make_silent_nodes_error(std::uint32_t silent_node_count) {
  return absl::UnavailableError(fmt::format("{} of the nodes that are up sent no heartbeat", silent_node_count));
}

constexpr std::size_t kTenantPageSize = 4096;

constexpr Duration kForwardingTimeout = 1s;

// A queue that ends with its term runs no further query.
constexpr Duration kQueryTimeout = 2s;

// Until a node's address has answered.
constexpr Duration kProbedHeartbeatInterval = 250ms;

// A leader that fails leaves a gap of up to this length in the record of service.
constexpr Duration kServiceFlushInterval = 10s;

control::TenantList list_tenants(const TenantTable& table, const control::ListTenants& request) {
  control::TenantList page;
  if (request.name) {
    if (const Tenant* tenant = table.find_by_name(*request.name)) page.tenants.push_back(*tenant);
    return page;
  }
  for (auto entry = table.get_tenants().upper_bound(request.after_id);
       entry != table.get_tenants().end() && page.tenants.size() < kTenantPageSize; ++entry) {
    page.tenants.push_back(entry->second);
  }
  return page;
}

Status make_unmeasured_error() {
  return absl::UnavailableError("the new leader is waiting for the reports of the nodes and gateways");
}

// Each reads etcd, and delays the next write of the record. An administrator's request is never refused.
constexpr std::size_t kMaxTenantHistoryRequestCount = 8;

// Answers the requests of one controller process from the state and the leader of its `TermRunner`.
class ControllerProcess final : public Controller {
 public:
  ControllerProcess(ControllerConfig config, Runtime& runtime, ConsensusStore& store)
      : config_(std::move(config)),
        runtime_(runtime),
        store_(store),
        client_(runtime, config_.cluster_secret),
        server_(runtime, config_.cluster_secret),
        terms_(config_, client_, store, [this](TermRunner::Change change) { answer_polls(change); }),
        service_store_(runtime, store, config_.key_prefix, state_.get_tenants()),
        leader_polls_([this](const auto&, const auto& responder) { responder.send_reply(describe_role()); }),
        map_server_(runtime, state_.get_map_feed()),
        tenant_server_(runtime, state_.get_tenant_feed()) {}

  Status start_serving() {
    if (Status status = server_.listen(config_.listen_address); !status.ok()) return status;
    if (config_.advertised_address.empty()) config_.advertised_address = server_.get_address();
    server_.set_advertised_address(config_.advertised_address);
    server_.add_secret(config_.alternate_secret, rpc::Access::kCluster);
    server_.add_secret(config_.admin_token, rpc::Access::kAdmin);
    register_cluster_handlers();
    register_admin_handlers();
    register_monitoring_handlers();
    register_upgrade_handlers();
    register_rollout_handlers();
    terms_.start_terms();
    scope_.spawn(maintain_service_record());
    return absl::OkStatus();
  }

  [[nodiscard]] std::string get_address() const override { return config_.advertised_address; }
  [[nodiscard]] const ClusterMap& get_map() const override { return state_.get_map(); }

  [[nodiscard]] std::string get_leader_address() const override { return terms_.get_log().get_head().leader_address; }
  [[nodiscard]] bool is_leader() const override { return terms_.is_leader(); }

  Result<ClusterStatus> get_status() override {
    if (!is_leader()) return make_not_leader_error();
    return complete_status(get_leader().get_activity().make_status());
  }

  Result<Overview> get_overview(const OverviewQuery& query) override {
    if (!is_leader()) return make_not_leader_error();
    if (Status error = terms_.get_rollback_detector().check_current(); !error.ok()) return error;
    if (query.max_tenant_count > 0 && !get_leader().get_activity().is_activity_measured())
      return make_unmeasured_error();
    Overview overview = get_leader().get_activity().make_overview(query, runtime_.now());
    describe_leader(overview.status);
    return overview;
  }

  Task<Result<Overview>> wait_for_overview(OverviewQuery query) override {
    if (!is_leader()) co_return make_not_leader_error();
    struct Waiter {
      explicit Waiter(Runtime& runtime) : signal(runtime) {}
      Signal signal;
      Result<Overview> overview = make_busy_status("the query has timed out in the controller's queue", 1s);
    };
    const auto waiter = std::make_shared<Waiter>(runtime_);
    const Status status = get_leader().get_queries().try_add_query([this, query, weak_waiter = std::weak_ptr(waiter)] {
      const std::shared_ptr<Waiter> current = weak_waiter.lock();
      if (!current) return;
      current->overview = get_overview(query);
      current->signal.notify();
    });
    if (!status.ok()) co_return make_busy_status(get_message(status), 1s);
    co_await waiter->signal.wait_until(runtime_.now() + kQueryTimeout);
    co_return std::move(waiter->overview);
  }

  Task<Result<Overview>> fetch_overview(OverviewQuery query) override {
    if (is_leader()) co_return co_await wait_for_overview(std::move(query));
    const std::string& address = terms_.get_log().get_head().leader_address;
    if (terms_.get_log().is_out_of_space()) co_return make_not_leader_error();
    if (address.empty()) co_return absl::UnavailableError("no controller leads");
    co_return co_await rpc::call(client_.get_peer(address), control::GetOverview{std::move(query)},
                                 runtime_.now() + kForwardingTimeout);
  }

  Task<Status> check_readiness() override {
    Status status = terms_.get_rollback_detector().check_current();
    if (!is_leader()) status = (co_await fetch_overview({})).status();
    if (!status.ok()) co_return status;
    if (!get_map().nodes.empty()) co_return absl::OkStatus();
    // Each key of this controller continues the prefix with a lowercase letter.
    const std::string& prefix = config_.key_prefix;
    const std::array ranges = {KeyRange{std::string(1, '\0'), prefix + 'a'}, KeyRange{prefix + '{', "\xff"}};
    for (const KeyRange& range : ranges) {
      const auto entries = co_await store_.read_range(range, 1, runtime_.now() + kForwardingTimeout);
      if (!entries.ok()) co_return entries.status();
      if (entries->empty()) continue;
      co_return absl::UnavailableError(
          fmt::format("no node has registered under key_prefix {:?}, and etcd also has the key {:?}: check that all "
                      "controllers have the same key_prefix",
                      prefix, entries->front().key));
    }
    co_return absl::OkStatus();
  }

 private:
  // Requires a term.
  Leader& get_leader() { return *terms_.find_leader(); }

  [[nodiscard]] Status make_not_leader_error() const {
    if (terms_.get_log().is_out_of_space()) {
      return absl::UnavailableError(
          "the controller cannot lead, because etcd has reached its space quota: raise etcd's --quota-backend-bytes");
    }
    return absl::UnavailableError(
        "the controller is not the leader: list the addresses of all controllers, and check that etcd has a majority");
  }

  Result<ClusterStatus> complete_status(ClusterStatus status) {
    if (!is_leader()) return make_not_leader_error();
    if (Status error = terms_.get_rollback_detector().check_current(); !error.ok()) return error;
    if (const OlderCopyTable& copies = terms_.get_rollback_detector().get_older_copies(); copies.is_cluster_restored())
      return absl::DataLossError(copies.describe_copies().value_or(""));
    describe_leader(status);
    return status;
  }

  void describe_leader(ClusterStatus& status) {
    status.silent_node_count = get_leader().get_confirmer().count_overdue_nodes();
    status.leader_address = get_address();
    status.etcd_problem = terms_.get_log().get_history_problem();
    status.upgrade = upgrade_.get_status();
    status.ignored_settings = find_ignored_settings(config_, get_map(), state_.get_placement_settings());
    status.unreachable_nodes = terms_.find_prober()->describe_unreachable_nodes();
    std::ranges::move(get_leader().get_maps().get_flap_damper().describe_held_nodes(),
                      std::back_inserter(status.unreachable_nodes));
    std::ranges::move(get_leader().get_health().describe_late_nodes(), std::back_inserter(status.unreachable_nodes));
    for (const auto& [node, volume] : terms_.get_rollback_detector().get_refused_volumes()) {
      if (!volume.is_ancestor) status.refused_volumes.push_back(volume.reason);
    }
    if (std::optional<std::string> copies = terms_.get_rollback_detector().get_older_copies().describe_copies())
      status.refused_volumes.push_back(std::move(*copies));
  }

  // One task writes and reads, so that a reader sees everything recorded before its request.
  Task<> maintain_service_record() {
    while (true) {
      if (history_requests_.empty()) co_await history_signal_.wait_until(runtime_.now() + kServiceFlushInterval);
      for (ServiceBatch& batch : terms_.find_leader() != nullptr ? get_leader().get_activity().take_service_batches()
                                                                 : std::vector<ServiceBatch>()) {
        if (const Status status = co_await service_store_.add_batch(std::move(batch)); !status.ok()) {
          runtime_.get_logger().warn("the record of service has a gap: {}", get_message(status));
        }
      }
      for (const auto& [request, responder] : std::exchange(history_requests_, {})) {
        responder.send_result(co_await read_service_history(request));
      }
    }
  }

  Task<Result<ServiceHistory>> read_service_history(control::GetServiceHistory request) {
    const TenantTable& tenants = state_.get_tenants();
    const Tenant* tenant =
        request.tenant != 0 ? tenants.find_by_id(request.tenant) : tenants.find_by_name(request.tenant_name);
    if (tenant == nullptr)
      co_return absl::NotFoundError(fmt::format("tenant {:?} does not exist", request.tenant_name));
    if (request.range.begin < 0ns ||
        request.range.begin >= std::min(request.range.end, runtime_.get_wall_time().time_since_epoch())) {
      co_return absl::InvalidArgumentError("the period must start before its end, and in the past");
    }
    Result<ServiceHistory> history = co_await service_store_.read_history(tenant->id, request.range);
    if (history.ok()) history->disk_profile = get_map().disk_profile;
    co_return history;
  }

  void answer_polls(TermRunner::Change change) {
    using enum TermRunner::Change;
    const TimePoint now = runtime_.now();
    if (change == kElection) leader_polls_.answer_all();
    if (change == kMap) map_server_.answer_all();
    if (change == kMap && !(is_leader() && get_map().groups.empty())) {
      map_server_.send_refusals();
      tenant_server_.send_refusals();
    }
    if (change == kTenants) tenant_server_.answer_all();
    if (change != kTime) return;
    upgrade_.update_role(is_leader());
    if (Leader* leader = terms_.find_leader()) leader->get_confirmer().finish_requests();
    leader_polls_.answer_expired(now);
    map_server_.answer_expired(now);
    tenant_server_.answer_expired(now);
  }

  [[nodiscard]] control::FindLeader::Reply describe_role() const {
    return {is_leader(),
            terms_.has_caught_up() ? terms_.get_log().get_applied_sequence() : 0,
            get_map().cluster_id,
            terms_.is_rolled_back(),
            get_map().groups.empty(),
            state_.get_map_feed().get_history().lineage.get_incarnation_id()};
  }

  // A follower serves what it has, so that a gateway can start while no leader can be elected.
  template <typename Request>
  void register_feed(FeedServer<Request>& feed, control::FeedKind kind, rpc::Access access) {
    server_.register_handler<Request>(
        [this, &feed, kind](Request request, const rpc::Responder<Request>& responder) {
          const Status refusal = terms_.get_rollback_detector().admit_reader(
              {kind, request.requires_groups, request.expected_incarnation_id}, is_leader(), request.cursor);
          if (!refusal.ok()) {
            responder.send_error(refusal);
          } else if (request.requires_groups && request.cursor.cluster_id == 0 && get_map().groups.empty()) {
            feed.refuse_until_groups(request, responder, /*waits=*/is_leader());
          } else if (is_leader() || (terms_.has_caught_up() && feed.has_changes(request.cursor))) {
            feed.handle_poll(request, responder);
          } else {
            responder.send_error(make_not_leader_error());
          }
        },
        access);
  }

  template <typename Request, typename Handler>
  void register_leader_handler(rpc::Access access, Handler handler) {
    register_recovery_handler<Request>(access, [this, handler](Request&& request, rpc::Responder<Request> responder) {
      const Status status = terms_.get_rollback_detector().check_current();
      status.ok() ? handler(std::move(request), responder) : responder.send_error(status);
    });
  }

  // For a request that may run the stop check.
  template <typename Request, typename Handler>
  void register_stop_handler(rpc::Access access, Handler handler) {
    register_leader_handler<Request>(access, [this, handler](Request&& request, rpc::Responder<Request> responder) {
      scope_.spawn(serve_stop_request(handler, std::move(request), responder));
    });
  }

  template <typename Request, typename Handler>
  Task<> serve_stop_request(Handler handler, Request request, rpc::Responder<Request> responder) {
    co_await flush_voter_marks(client_, get_map());
    const Status status = is_leader() ? terms_.get_rollback_detector().check_current() : make_not_leader_error();
    status.ok() ? handler(request, responder) : responder.send_error(status);
  }

  // The leader runs `handler` after a rollback too.
  template <typename Request, typename Handler>
  void register_recovery_handler(rpc::Access access, Handler handler) {
    server_.register_handler<Request>(
        [this, handler](Request&& request, rpc::Responder<Request> responder) {
          if (is_leader()) {
            handler(std::move(request), responder);
          } else {
            responder.send_error(make_not_leader_error());
          }
        },
        access);
  }

  void register_cluster_handlers() {
    register_feed(map_server_, control::FeedKind::kMap, rpc::Access::kClusterOrAdmin);
    register_feed(tenant_server_, control::FeedKind::kTenants, rpc::Access::kCluster);
    register_leader_handler<control::RenewLease>(
        rpc::Access::kCluster,
        [this](auto /*request*/, const auto& responder) { get_leader().get_leases().queue_renewal(responder); });
    register_leader_handler<control::ClaimJobs>(
        rpc::Access::kCluster, [this](const auto& request, const auto& responder) {
          responder.send_reply(get_leader().get_jobs().grant_claims(request, runtime_.now()));
        });
    server_.register_handler<control::FindLeader>(
        [this](const control::FindLeader& request, const auto& responder) {
          if (request.was_answered) terms_.record_contact();
          if (request.wait_for_election && !is_leader()) {
            leader_polls_.add_poll(request, responder, runtime_.now());
          } else {
            responder.send_reply(describe_role());
          }
        },
        rpc::Access::kClusterOrAdmin);
    server_.set_close_handler([this](rpc::SessionId session_id) {
      if (Leader* leader = terms_.find_leader()) leader->get_confirmer().record_disconnection(session_id);
    });
    register_recovery_handler<control::Heartbeat>(
        rpc::Access::kCluster, [this](control::Heartbeat heartbeat, const auto& responder) {
          if (heartbeat.was_answered) terms_.record_contact();
          if (const Status status = terms_.get_rollback_detector().check_node(heartbeat); !status.ok()) {
            terms_.get_recovery().prepare_late_member(heartbeat.identity.id);
            responder.send_error(status);
            return;
          }
          terms_.find_prober()->record_failures(heartbeat.identity.id, heartbeat.failing_nodes);
          if (const Result<bool> counts = terms_.find_prober()->check_heartbeat(heartbeat); !counts.value_or(false)) {
            counts.ok() ? responder.send_reply({.interval = kProbedHeartbeatInterval})
                        : responder.send_error(counts.status());
            return;
          }
          MapManager& maps = get_leader().get_maps();
          const TimePoint plan_time = maps.get_plan_time();
          const std::uint64_t confirmation_id =
              get_leader().get_confirmer().record_heartbeat(heartbeat, responder.get_session_id());
          const LeaseGrantor::Lease lease = get_leader().get_leases().record_heartbeat(heartbeat, runtime_.now());
          Result<control::Heartbeat::Reply> reply = maps.handle_heartbeat(std::move(heartbeat));
          if (reply.ok()) {
            reply->lease_start = lease.start;
            reply->lease_epoch = lease.epoch;
            reply->confirmation_id = confirmation_id;
            reply->repair_share = get_leader().get_health().get_repair_share();
            reply->repair_ceiling = get_leader().get_health().get_repair_settings().ceiling;
          }
          responder.send_result(reply);
          if (maps.get_plan_time() != plan_time) terms_.notify_work();
        });
  }

  void change_node(const control::ChangeNode& request, const rpc::Responder<control::ChangeNode>& responder) {
    const auto on_checked = [this, request, responder](const Status& status) {
      status.ok() ? get_leader().queue_request(request, responder) : responder.send_error(status);
      terms_.notify_work();
    };
    const bool is_up = request.node < get_map().nodes.size() && get_map().nodes[request.node].up;
    if (request.action == NodeAction::kDeclareLost && is_up && !state_.has_applied(request.request_id)) {
      // Only a node that has stopped can be declared lost, and the map lags that.
      terms_.find_prober()->check_running(request.node, on_checked);
    } else {
      on_checked(absl::OkStatus());
    }
  }

  void register_admin_handlers() {
    const rpc::Access admin = rpc::Access::kAdmin;
    register_leader_handler<control::GetStatus>(admin, [this](const auto& request, const auto& responder) {
      const auto send_status = [this, responder](std::uint32_t silent_node_count) {
        get_leader().request_status([this, responder, silent_node_count](const ClusterStatus& shared_status) {
          Result<ClusterStatus> status = complete_status(shared_status);
          if (status.ok()) status->silent_node_count = std::max(status->silent_node_count, silent_node_count);
          responder.send_result(status);
        });
      };
      if (!get_leader().get_health().is_capacity_measured(runtime_.now())) {
        responder.send_error(absl::UnavailableError("the new leader is waiting for the nodes' reports"));
      } else if (request.needs_confirmation) {
        get_leader().get_confirmer().add_request(send_status);
      } else {
        send_status(0);
      }
    });
    register_leader_handler<control::ListNodes>(admin, [this](const auto&, const auto& responder) {
      get_leader().get_queries().add_request(
          responder, [this] { return control::ListNodes::Reply{get_leader().get_health().list_nodes()}; });
    });
    register_leader_handler<control::ListTenants>(admin, [this](const auto& request, const auto& responder) {
      get_leader().get_queries().add_request(responder,
                                             [this, request] { return list_tenants(state_.get_tenants(), request); });
    });
    register_leader_handler<control::GetServiceHistory>(
        rpc::Access::kClusterOrAdmin, [this](const auto& request, auto responder) {
          if (request.tenant != 0 && history_requests_.size() >= kMaxTenantHistoryRequestCount)
            return responder.send_error(make_busy_status("the controller is reading other tenants' records", 1s));
          history_requests_.emplace_back(request, responder);
          history_signal_.notify();
        });
    register_leader_handler<control::ListTenantTerms>(
        admin, [this](const auto&, const auto& responder) { responder.send_reply({state_.list_terms()}); });
    const auto queue_change = [this](auto request, auto responder) {
      get_leader().queue_request(std::move(request), responder);
      terms_.notify_work();
    };
    register_leader_handler<control::ChangeTenants>(admin, [this](control::ChangeTenants request, auto responder) {
      terms_.find_tenant_administrator()->start_change(std::move(request), responder);
    });
    register_leader_handler<control::AdoptNode>(admin, [this](const auto& request, const auto& responder) {
      terms_.get_recovery().start_adoption(request.node, responder);
    });
    register_leader_handler<control::ReadBackup>(admin, [this](const auto& request, const auto& responder) {
      get_leader().get_queries().add_request(responder,
                                             [this, request] { return terms_.get_recovery().read_backup(request); });
    });
    register_recovery_handler<control::WriteBackup>(admin, [this](const auto& request, const auto& responder) {
      responder.send_result(terms_.get_recovery().write_backup(request));
    });
    register_recovery_handler<control::RecoverState>(admin, [this](const auto& request, const auto& responder) {
      terms_.get_recovery().start_recovery(request, responder);
    });
    register_leader_handler<control::ChangeNode>(
        admin, [this](const auto& request, const auto& responder) { change_node(request, responder); });
    register_leader_handler<control::ListDisks>(admin, [this](const auto& request, const auto& responder) {
      const Status status = get_leader().get_queries().try_add_query([this, request, responder] {
        const MapManager& maps = get_leader().get_maps();
        scope_.spawn(answer_disk_listing(client_, maps.get_map(), maps.get_reports(), request, responder));
      });
      if (!status.ok()) responder.send_error(status);
    });
    register_leader_handler<control::ChangeDisk>(
        admin, [this, queue_change](const auto& request, const auto& responder) {
          if (request.action == DiskAction::kDrain || request.action == DiskAction::kUndrain)
            return queue_change(request, responder);
          const MapManager& maps = get_leader().get_maps();
          scope_.spawn(forward_disk_change(client_, maps.get_map(), maps.get_reports(), request, responder));
        });
    register_leader_handler<control::ListLostGroups>(admin, [this](const auto&, const auto& responder) {
      get_leader().get_queries().add_request(responder, [this] {
        const MapManager& maps = get_leader().get_maps();
        return control::ListLostGroups::Reply{list_lost_groups(maps.get_map(), maps.get_reports())};
      });
    });
    register_leader_handler<control::AbandonGroups>(admin, queue_change);
    register_stop_handler<control::SetMaintenance>(
        admin, [this, queue_change](const auto& request, const auto& responder) {
          if (!request.max_downtime) return queue_change(request, responder);
          get_leader().get_confirmer().add_request([=](std::uint32_t silent_node_count) {
            silent_node_count > 0 ? responder.send_error(make_silent_nodes_error(silent_node_count))
                                  : queue_change(request, responder);
          });
        });
    register_leader_handler<control::PauseRebalance>(admin, queue_change);
    register_leader_handler<control::ChangeRepairSettings>(admin, queue_change);
  }

  void register_rollout_handlers() {
    register_stop_handler<control::CheckStop>(rpc::Access::kAdmin, [this](const auto& request, const auto& responder) {
      get_leader().get_confirmer().add_request([this, request, responder](std::uint32_t silent_node_count) {
        get_leader().get_queries().add_request(responder, [this, request, silent_node_count] {
          Result<StopVerdict> verdict = check_stop(get_map(), get_leader().get_maps().get_reports(),
                                                   *terms_.find_prober(), state_.get_maintenance(), request.nodes);
          if (verdict.ok() && verdict->obstacle.empty() && silent_node_count > 0)
            verdict = make_silent_nodes_error(silent_node_count);
          return verdict;
        });
      });
    });
    register_leader_handler<control::ReportRollout>(rpc::Access::kAdmin, [this](auto request, const auto& responder) {
      get_leader().get_activity().store_rollout(std::move(request.progress));
      responder.send_reply({});
    });
  }

  void register_upgrade_handlers() {
    server_.set_release_check([this](const auto& request) { return upgrade_.check_request(request); });
    register_leader_handler<control::FinalizeUpgrade>(rpc::Access::kAdmin, [this](auto request, auto responder) {
      const Status status = upgrade_.check_finalizable();
      status.ok() ? get_leader().queue_request(request, responder) : responder.send_error(status);
      terms_.notify_work();
    });
  }

  void register_monitoring_handlers() {
    register_leader_handler<control::ReportUsage>(rpc::Access::kCluster, [this](control::ReportUsage request,
                                                                                const auto& responder) {
      if (!request.failing_nodes.empty())
        terms_.find_prober()->record_failures(server_.get_peer_host(responder.get_session_id()), request.failing_nodes);
      responder.send_reply({get_leader().get_activity().store_report(std::move(request))});
    });
    register_leader_handler<control::ReportLateNode>(
        rpc::Access::kCluster, [this](auto request, const auto& responder) {
          get_leader().get_health().record_late_node(request.node, runtime_.now());
          responder.send_reply({});
        });
    register_leader_handler<control::ReportStorage>(rpc::Access::kCluster,
                                                    [this](control::ReportStorage request, const auto& responder) {
                                                      StorageTable& storage = get_leader().get_health().get_storage();
                                                      storage.store_report(request.node, std::move(request.report));
                                                      responder.send_reply({storage.get_schedule()});
                                                    });
    register_leader_handler<control::GetTenantCredit>(
        rpc::Access::kClusterOrAdmin, [this](auto request, auto responder) {
          scope_.spawn(forward_credit_query(client_, get_map(), request, responder));
        });
    register_leader_handler<control::GetTenantOverview>(
        rpc::Access::kCluster, [this](const auto& request, const auto& responder) {
          const Tenant* tenant = state_.get_tenants().find_by_id(request.tenant);
          ActivityMonitor& activity = get_leader().get_activity();
          if (tenant == nullptr) return responder.send_error(absl::PermissionDeniedError("the tenant does not exist"));
          if (!activity.is_activity_measured()) return responder.send_error(make_unmeasured_error());
          responder.send_reply(activity.make_tenant_overview(*tenant, runtime_.now()));
        });
    register_leader_handler<control::SampleRecords>(rpc::Access::kAdmin, [this](auto request, auto responder) {
      scope_.spawn(sample_records(client_, get_map(), std::move(request), responder));
    });
    // Followers forward their dashboards' requests with the cluster secret.
    register_leader_handler<control::GetOverview>(
        rpc::Access::kClusterOrAdmin, [this](control::GetOverview request, const auto& responder) {
          request.query.max_tenant_count = std::min(request.query.max_tenant_count, kMaxOverviewTenantCount);
          get_leader().get_queries().add_request(responder, [this, request] { return get_overview(request.query); });
        });
  }

  ControllerConfig config_;
  Runtime& runtime_;
  ConsensusStore& store_;
  rpc::Client client_;
  rpc::Server server_;
  TermRunner terms_;
  ControlState& state_ = terms_.get_state();
  UpgradeTracker upgrade_{runtime_, state_.get_map()};
  ServiceStore service_store_;
  std::deque<std::pair<control::GetServiceHistory, rpc::Responder<control::GetServiceHistory>>> history_requests_;
  Signal history_signal_{runtime_};
  PollQueue<control::FindLeader> leader_polls_;
  FeedServer<control::WatchMap> map_server_;
  FeedServer<control::WatchTenants> tenant_server_;
  TaskScope scope_;
};

}  // namespace

Result<std::unique_ptr<Controller>> Controller::start(const ControllerConfig& config, Runtime& runtime,
                                                      ConsensusStore& store) {
  if (Status status = validate_config(config); !status.ok()) return status;
  auto controller = std::make_unique<ControllerProcess>(config, runtime, store);
  if (Status status = controller->start_serving(); !status.ok()) return status;
  return controller;
}

}  // namespace tierq
