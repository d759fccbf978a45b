#include "server/controller/controller.h"

#include <fmt/format.h>

#include "net/rpc/call.h"
#include "runtime/signal.h"
#include "server/controller/election.h"
#include "server/controller/feed_server.h"
#include "server/controller/leader.h"
#include "server/controller/poll_queue.h"
#include "server/controller/recovery_service.h"
#include "server/controller/rollback_detector.h"
#include "server/controller/service_store.h"
#include "server/controller/tenant_remover.h"

namespace tierq {
namespace {

// After a longer pause or lapse of its lease, a leader must expect that the nodes search for another.
constexpr Duration kMaxLeadingGap = 500ms;

constexpr Duration kTickInterval = 50ms;
constexpr Duration kRenewalInterval = 200ms;

// A leader whose write to the consensus store takes longer stops calling itself the leader.
constexpr Duration kMaxWriteTime = 2s;

// A leader that nobody has heard for a time in this range may be cut off from everything but the consensus store. It
// blames no node and lets a follower take over. If none does, the others really are down.
constexpr Duration kMinIsolationTime = 500ms;
constexpr Duration kMaxIsolationTime = 4s;

constexpr std::size_t kTenantPageSize = 4096;

constexpr Duration kForwardingTimeout = 1s;

// A leader that fails leaves a gap of up to this length in the record of service.
constexpr Duration kServiceFlushInterval = 10s;

Status make_not_leader_error() { return absl::UnavailableError("the controller is not the leader"); }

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

// Epoch 1, which names the cluster.
StateChange make_first_change(const ControllerConfig& config, Random& random) {
  return {.map = MapDelta{.cluster_id = random.draw_bits() | 1U, .epoch = 1, .disk_profile = config.disk_profile},
          .tenants = TenantDelta{.version = 1}};
}

class ControllerProcess final : public Controller {
 public:
  ControllerProcess(ControllerConfig config, Runtime& runtime, ConsensusStore& store)
      : config_(std::move(config)),
        runtime_(runtime),
        client_(runtime, config_.cluster_secret),
        server_(runtime, config_.cluster_secret),
        state_(runtime),
        log_(runtime, store, config_.key_prefix, state_),
        election_(client_, log_, state_),
        service_store_(runtime, store, config_.key_prefix, state_.get_tenants()),
        leader_polls_([this](const auto&, const auto& responder) { responder.send_reply(describe_role()); }),
        map_server_(runtime, state_.get_map_feed()),
        tenant_server_(runtime, state_.get_tenant_feed()),
        work_signal_(runtime),
        tick_timer_(runtime.get_timers(), [this] { run_tick(); }) {}

  Status start_serving() {
    if (Status status = server_.listen(config_.listen_address); !status.ok()) return status;
    if (config_.advertised_address.empty()) config_.advertised_address = server_.get_address();
    server_.set_advertised_address(config_.advertised_address);
    server_.add_secret(config_.alternate_secret, rpc::Access::kCluster);
    server_.add_secret(config_.admin_token, rpc::Access::kAdmin);
    register_cluster_handlers();
    register_admin_handlers();
    register_monitoring_handlers();
    tick_timer_.start_immediately();
    scope_.spawn(run_terms());
    scope_.spawn(maintain_service_record());
    return absl::OkStatus();
  }

  [[nodiscard]] std::string get_address() const override { return config_.advertised_address; }
  [[nodiscard]] const ClusterMap& get_map() const override { return state_.get_map(); }

  [[nodiscard]] bool is_leader() const override {
    return leader_ && log_.get_write_start_time() > runtime_.now() - kMaxWriteTime;
  }

  Result<ClusterStatus> get_status() override {
    if (!is_leader()) return make_not_leader_error();
    if (is_rolled_back()) return state_.check_no_rollback();
    ClusterStatus status = leader_->get_activity().make_status();
    describe_leader(status);
    return status;
  }

  Result<Overview> get_overview(const OverviewQuery& query) override {
    if (!is_leader()) return make_not_leader_error();
    if (is_rolled_back()) return state_.check_no_rollback();
    if ((query.max_tenant_count > 0 || query.with_nodes_and_history) &&
        !leader_->get_activity().is_activity_measured()) {
      return absl::UnavailableError("the new leader is waiting for the reports of the nodes and gateways");
    }
    Overview overview = leader_->get_activity().make_overview(query, runtime_.now());
    describe_leader(overview.status);
    return overview;
  }

  Task<Result<Overview>> fetch_overview(OverviewQuery query) override {
    if (is_leader()) co_return get_overview(query);
    const std::string& address = log_.get_head().leader_address;
    if (address.empty()) co_return absl::UnavailableError("no controller leads");
    co_return co_await rpc::call(client_.get_peer(address), control::GetOverview{std::move(query)},
                                 runtime_.now() + kForwardingTimeout);
  }

 private:
  void describe_leader(ClusterStatus& status) const {
    status.leader_address = get_address();
    status.ignored_settings = find_ignored_settings(config_, get_map(), state_.get_placement_settings());
  }

  // One task writes and reads, so that a reader sees everything recorded before its request.
  Task<> maintain_service_record() {
    while (true) {
      if (history_requests_.empty()) co_await history_signal_.wait_until(runtime_.now() + kServiceFlushInterval);
      for (ServiceBatch& batch :
           leader_ ? leader_->get_activity().take_service_batches() : std::vector<ServiceBatch>()) {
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
    const Tenant* tenant = state_.get_tenants().find_by_name(request.tenant_name);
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

  Task<> run_terms() {
    while (true) {
      const Duration leaderless_time = co_await election_.win_leadership(get_address());
      term_id_ = runtime_.get_random().draw_bits() | 1U;
      if (get_map().epoch == 0 && !co_await append_change(make_first_change(config_, runtime_.get_random()))) continue;
      rollback_detector_.start_term();
      runtime_.get_logger().info("leading from epoch {}", get_map().epoch);
      leader_.emplace(config_, runtime_, state_, leaderless_time);
      remover_.emplace(config_, client_, state_, [this](TenantId tenant) { leader_->finish_removal(tenant); });
      last_contact_time_ = runtime_.now();
      leader_polls_.answer_all();
      co_await run_term();
      runtime_.get_logger().info("no longer leading at epoch {}", get_map().epoch);
      remover_.reset();
      leader_.reset();
      recovery_.cancel_recovery();
      map_server_.answer_all();
      tenant_server_.answer_all();
    }
  }

  Task<> run_term() {
    TimePoint renewal_time = runtime_.now() + kRenewalInterval;
    for (bool is_leading = true; is_leading;) {
      if (rollback_detector_.has_suspicion()) {
        is_leading = co_await verify_suspicions();
      } else if (std::optional<Proposal> proposal = take_proposal()) {
        is_leading = co_await commit_proposal(std::move(*proposal));
      } else if (runtime_.now() >= renewal_time) {
        is_leading = co_await (is_isolated() ? log_.verify_leadership() : log_.renew_leadership());
      } else {
        const TimePoint plan_time = is_rolled_back() ? kNever : leader_->get_maps().get_plan_time();
        co_await work_signal_.wait_until(std::min(renewal_time, plan_time));
        continue;
      }
      renewal_time = runtime_.now() + kRenewalInterval;
    }
  }

  [[nodiscard]] bool is_rolled_back() const { return !state_.check_no_rollback().ok(); }

  std::optional<Proposal> take_proposal() {
    std::optional<Proposal> proposal = recovery_.take_proposal(term_id_);
    if (!proposal && !is_rolled_back()) proposal = leader_->take_proposal();
    return proposal;
  }

  // A deposed leader lacks versions too. One that renews its lease after it saw them has every committed version.
  Task<bool> verify_suspicions() {
    const std::vector<RollbackDetector::Claim> claims = rollback_detector_.take_suspicions();
    if (!co_await log_.renew_leadership()) co_return false;
    std::optional<std::string> evidence = rollback_detector_.find_evidence(claims);
    if (!evidence || is_rolled_back()) co_return true;
    if (!co_await append_change({.history = HistoryChange{.rollback_evidence = std::move(evidence)}})) co_return false;
    runtime_.get_logger().error("{}", get_message(state_.check_no_rollback()));
    map_server_.answer_all();
    tenant_server_.answer_all();
    co_return true;
  }

  Task<bool> append_change(StateChange change) {
    if (!change.history) change.history.emplace();
    change.history->term_id = term_id_;
    return log_.append_entry(wire::encode(change));
  }

  Task<bool> commit_proposal(Proposal proposal) {
    const bool is_recovery = is_rolled_back();
    if (!co_await append_change(proposal.change)) co_return false;
    if (is_recovery) {
      runtime_.get_logger().info("recovered the state at epoch {}", get_map().epoch);
      leader_.emplace(config_, runtime_, state_, Duration::zero());
      aging_epoch_ = 0;
    }
    if (proposal.change.map) map_server_.answer_all();
    if (proposal.change.tenants) tenant_server_.answer_all();
    if (proposal.send_reply) proposal.send_reply();
    co_return !log_.needs_snapshot() || co_await log_.write_snapshot(state_.encode_snapshot());
  }

  [[nodiscard]] bool is_isolated() const {
    const Duration silence = runtime_.now() - last_contact_time_;
    return silence >= kMinIsolationTime && silence < kMaxIsolationTime;
  }

  void run_tick() {
    const TimePoint now = runtime_.now();
    tick_timer_.start_at(now + kTickInterval);
    const Duration elapsed = std::min(now - std::exchange(last_tick_time_, now), 2 * kTickInterval);
    leader_polls_.answer_expired(now);
    map_server_.answer_expired(now);
    tenant_server_.answer_expired(now);
    age_epochs(now);
    if (!leader_) {
      leading_tick_time_ = kNever;
      return;
    }
    if (is_leader()) {
      const TimePoint previous_time = std::exchange(leading_tick_time_, now);
      if (previous_time < now - kMaxLeadingGap) leader_->get_maps().start_grace_period();
    }
    if (is_leader() && !is_isolated()) leader_->get_maps().advance_time(elapsed);
    leader_->get_health().take_sample(now);
    leader_->get_activity().take_sample(now);
    work_signal_.notify();
  }

  // Followers keep this time too, so that failovers do not hold back collection.
  void age_epochs(TimePoint now) {
    if (aging_epoch_ <= get_map().min_write_epoch && !get_map().groups.empty()) {
      aging_epoch_ = get_map().epoch;
      aging_start_time_ = now;
    }
    if (leader_ && aging_epoch_ > get_map().min_write_epoch && now - aging_start_time_ >= config_.write_timeout) {
      leader_->get_maps().set_min_write_epoch(aging_epoch_);
    }
  }

  [[nodiscard]] control::FindLeader::Reply describe_role() const {
    return {is_leader(), election_.has_caught_up() ? log_.get_applied_sequence() : 0, get_map().cluster_id,
            is_rolled_back()};
  }

  // A follower serves what it has, so that a gateway can start while no leader can be elected.
  template <typename Request>
  void register_feed(FeedServer<Request>& feed, control::FeedKind kind, rpc::Access access) {
    server_.register_handler<Request>(
        [this, &feed, kind](const Request& request, const rpc::Responder<Request>& responder) {
          if (is_leader()) rollback_detector_.check_reader(kind, request.cursor);
          if (is_leader() && is_rolled_back()) {
            responder.send_error(state_.check_no_rollback());
          } else if (is_leader() || (election_.has_caught_up() && feed.has_changes(request.cursor))) {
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
      is_rolled_back() ? responder.send_error(state_.check_no_rollback()) : handler(std::move(request), responder);
    });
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
    server_.register_handler<control::FindLeader>(
        [this](const control::FindLeader& request, const auto& responder) {
          if (request.was_answered) last_contact_time_ = runtime_.now();
          if (request.wait_for_election && !is_leader()) {
            leader_polls_.add_poll(request, responder, runtime_.now());
          } else {
            responder.send_reply(describe_role());
          }
        },
        rpc::Access::kClusterOrAdmin);
    register_recovery_handler<control::Heartbeat>(
        rpc::Access::kCluster, [this](control::Heartbeat heartbeat, const auto& responder) {
          if (heartbeat.was_answered) last_contact_time_ = runtime_.now();
          if (const Status status = rollback_detector_.check_node(heartbeat); !status.ok()) {
            responder.send_error(status);
            return;
          }
          MapManager& maps = leader_->get_maps();
          const TimePoint plan_time = maps.get_plan_time();
          Result<control::Heartbeat::Reply> reply = maps.handle_heartbeat(std::move(heartbeat));
          if (reply.ok()) {
            reply->repair_share = leader_->get_health().get_repair_share();
            reply->repair_ceiling = leader_->get_health().get_repair_settings().ceiling;
          }
          responder.send_result(reply);
          if (maps.get_plan_time() != plan_time) work_signal_.notify();
        });
  }

  void register_admin_handlers() {
    const rpc::Access admin = config_.admin_token.empty() ? rpc::Access::kClusterOrAdmin : rpc::Access::kAdmin;
    register_leader_handler<control::GetStatus>(admin, [this](const auto&, const auto& responder) {
      if (leader_->get_health().is_capacity_measured(runtime_.now())) {
        responder.send_result(get_status());
      } else {
        responder.send_error(absl::UnavailableError("the new leader is waiting for the nodes' reports"));
      }
    });
    register_leader_handler<control::ListNodes>(admin, [this](const auto&, const auto& responder) {
      responder.send_reply({leader_->get_health().list_nodes()});
    });
    register_leader_handler<control::ListTenants>(admin, [this](const auto& request, const auto& responder) {
      responder.send_reply(list_tenants(state_.get_tenants(), request));
    });
    register_leader_handler<control::GetServiceHistory>(admin, [this](const auto& request, auto responder) {
      history_requests_.emplace_back(request, responder);
      history_signal_.notify();
    });
    register_leader_handler<control::ListTenantTerms>(
        admin, [this](const auto&, const auto& responder) { responder.send_reply({state_.list_terms()}); });
    const auto queue_change = [this](auto request, auto responder) {
      leader_->queue_request(std::move(request), responder);
      work_signal_.notify();
    };
    register_leader_handler<control::ChangeTenants>(admin, [this, queue_change](auto&& request, auto responder) {
      if (const Status status = rollback_detector_.check_confirmed(); !status.ok()) {
        responder.send_error(status);
        return;
      }
      remover_->check_changes(request.changes, [queue_change, request, responder](const Status& status) {
        status.ok() ? queue_change(request, responder) : responder.send_error(status);
      });
    });
    register_leader_handler<control::ReadBackup>(admin, [this](const auto& request, const auto& responder) {
      responder.send_result(recovery_.read_backup(request));
    });
    register_recovery_handler<control::WriteBackup>(admin, [this](const auto& request, const auto& responder) {
      responder.send_result(recovery_.write_backup(request));
    });
    register_recovery_handler<control::RecoverState>(
        admin, [this](const auto& request, const auto& responder) { recovery_.start_recovery(request, responder); });
    register_leader_handler<control::ChangeNode>(admin, queue_change);
    register_leader_handler<control::SetMaintenance>(admin, queue_change);
    register_leader_handler<control::PauseRebalance>(admin, queue_change);
    register_leader_handler<control::ChangeRepairSettings>(admin, queue_change);
  }

  void register_monitoring_handlers() {
    register_leader_handler<control::ReportUsage>(
        rpc::Access::kCluster, [this](control::ReportUsage request, const auto& responder) {
          responder.send_reply(leader_->get_activity().store_report(std::move(request)));
        });
    register_leader_handler<control::ReportStorage>(rpc::Access::kCluster,
                                                    [this](control::ReportStorage request, const auto& responder) {
                                                      StorageTable& storage = leader_->get_health().get_storage();
                                                      storage.store_report(request.node, std::move(request.report));
                                                      responder.send_reply({storage.get_schedule()});
                                                    });
    // Followers forward their dashboards' requests with the cluster secret.
    register_leader_handler<control::GetOverview>(
        rpc::Access::kClusterOrAdmin, [this](control::GetOverview request, const auto& responder) {
          request.query.max_tenant_count = std::min(request.query.max_tenant_count, kMaxOverviewTenantCount);
          responder.send_result(get_overview(request.query));
        });
  }

  ControllerConfig config_;
  Runtime& runtime_;
  rpc::Client client_;
  rpc::Server server_;
  ControlState state_;
  ReplicatedLog log_;
  Election election_;
  ServiceStore service_store_;
  std::deque<std::pair<control::GetServiceHistory, rpc::Responder<control::GetServiceHistory>>> history_requests_;
  Signal history_signal_{runtime_};
  std::optional<Leader> leader_;
  PollQueue<control::FindLeader> leader_polls_;
  FeedServer<control::WatchMap> map_server_;
  FeedServer<control::WatchTenants> tenant_server_;
  TimePoint last_contact_time_;           // Of the last message whose sender had heard this controller.
  TimePoint leading_tick_time_ = kNever;  // The last tick of this term with a valid lease.
  TimePoint last_tick_time_;
  Epoch aging_epoch_ = 0;  // Becomes `min_write_epoch` once it is `write_timeout` old.
  TimePoint aging_start_time_;
  std::uint64_t term_id_ = 0;
  Signal work_signal_;
  RollbackDetector rollback_detector_{state_, work_signal_};
  RecoveryService recovery_{client_, state_, rollback_detector_, work_signal_};
  std::optional<TenantRemover> remover_;  // Set while `leader_` is.
  Timer tick_timer_;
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
