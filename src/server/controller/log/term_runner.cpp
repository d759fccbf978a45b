#include "server/controller/log/term_runner.h"

#include "base/check.h"
#include "base/codec.h"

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

// Epoch 1, which names the cluster.
StateChange make_first_change(const ControllerConfig& config, Random& random) {
  return {.map = MapDelta{.cluster_id = random.draw_bits() | 1U,
                          .epoch = 1,
                          .disk_profile = config.disk_profile,
                          .format_version = config.initial_format_version},
          .tenants = TenantDelta{.version = 1}};
}

// False for a state without groups. That may stand in for a lost etcd, whose cluster need not be finalized.
bool is_finalized_after(const ClusterMap& map, const StateChange& change) {
  if (change.history && change.history->recovered_snapshot) {
    const StateSnapshot snapshot = decode_snapshot(*change.history->recovered_snapshot).value_or(StateSnapshot());
    return decode_map(snapshot.map).value_or(ClusterMap()).is_upgrade_finalized();
  }
  if (!change.map) return map.is_upgrade_finalized() && !map.groups.empty();
  return change.map->format_version >= kCurrentFormatVersion && !(map.groups.empty() && change.map->groups.empty());
}

}  // namespace

TermRunner::TermRunner(const ControllerConfig& config, rpc::Client& client, ConsensusStore& store,
                       std::function<void(Change)> on_change)
    : config_(config),
      runtime_(client.get_runtime()),
      client_(client),
      on_change_(std::move(on_change)),
      state_(runtime_),
      log_(runtime_, store, config.key_prefix, state_),
      election_(client, log_, state_, config.initial_node_count),
      work_signal_(runtime_),
      tick_timer_(runtime_.get_timers(), [this] { run_tick(); }) {}

void TermRunner::start_terms() {
  tick_timer_.start_immediately();
  scope_.spawn(run_terms());
}

bool TermRunner::is_leader() const { return leader_ && log_.get_write_start_time() > runtime_.now() - kMaxWriteTime; }

Task<> TermRunner::run_terms() {
  while (true) {
    const Duration leaderless_time = co_await election_.win_leadership(config_.advertised_address);
    term_id_ = runtime_.get_random().draw_bits() | 1U;
    if (state_.get_map().epoch == 0 && !co_await append_change(make_first_change(config_, runtime_.get_random())))
      continue;
    runtime_.get_logger().info("leading from epoch {}", state_.get_map().epoch);
    start_leader(leaderless_time);
    last_contact_time_ = runtime_.now();
    on_change_(Change::kElection);
    co_await run_term();
    runtime_.get_logger().info("no longer leading at epoch {}", state_.get_map().epoch);
    tenant_administrator_.reset();
    remover_.reset();
    prober_.reset();
    leader_.reset();
    recovery_.cancel_recovery();
    on_change_(Change::kMap);
    on_change_(Change::kTenants);
  }
}

// After a recovery, this also ends the work that began under the replaced state.
void TermRunner::start_leader(Duration leaderless_time) {
  tenant_administrator_.reset();
  prober_.emplace(client_, state_.get_map());
  leader_.emplace(config_, client_, state_, *prober_, leaderless_time);
  rollback_detector_.start_term(leader_->get_maps());
  const NodeObservations observations = wire::decode<NodeObservations>(log_.get_note()).value_or(NodeObservations());
  leader_->get_maps().adopt_observations(observations);
  for (const NodeObservation& observation : observations) {
    if (observation.is_unreachable && observation.node < state_.get_map().nodes.size())
      prober_->mark_unreachable(observation.node);
  }
  remover_.emplace(config_, client_, state_, [this](TenantId tenant) { leader_->finish_removal(tenant); });
  tenant_administrator_.emplace(runtime_, state_, rollback_detector_, *leader_, *remover_, work_signal_);
}

Task<> TermRunner::run_term() {
  TimePoint renewal_time = runtime_.now() + kRenewalInterval;
  for (bool is_leading = true; is_leading;) {
    if (rollback_detector_.has_suspicion()) {
      is_leading = co_await verify_suspicions();
    } else if (std::optional<Proposal> proposal = take_proposal()) {
      stage_observations();
      leader_->get_leases().begin_write(runtime_.now());
      is_leading = co_await commit_proposal(std::move(*proposal));
    } else if (may_have_later_format_entries()) {
      leader_->get_leases().begin_write(runtime_.now());
      is_leading = co_await cut_log();
    } else if (runtime_.now() >= renewal_time) {
      stage_observations();
      leader_->get_leases().begin_write(runtime_.now());
      is_leading = co_await (is_isolated() ? log_.verify_leadership() : renew_term());
    } else {
      const TimePoint plan_time = is_rolled_back() ? kNever : leader_->get_maps().get_plan_time();
      co_await work_signal_.wait_until(std::min(renewal_time, plan_time));
      continue;
    }
    if (is_leading) leader_->get_leases().finish_write();
    renewal_time = runtime_.now() + kRenewalInterval;
  }
}

// The entries before a recovery on an empty etcd have the current format, which version 0.6.0 cannot read.
bool TermRunner::may_have_later_format_entries() {
  return !state_.get_map().has_format4() && state_.get_map_feed().get_history().lineage.get_incarnation_id() != 0 &&
         log_.is_read_from_start();
}

// Takes one step towards a log that every controller reads from a snapshot.
Task<bool> TermRunner::cut_log() {
  return log_.is_shorter_than_retention() ? append_change({}) : log_.write_snapshot(state_.encode_snapshot());
}

// An idle map gets no further epoch that would record that the groups serve without a node that is down.
Task<bool> TermRunner::renew_term() {
  const ClusterMap& map = state_.get_map();
  const auto is_down = [](const NodeInfo& node) { return !node.address.empty() && !node.up && !node.out; };
  if (map.has_format4() && state_.get_map_feed().get_history().lineage.served_version < map.epoch &&
      std::ranges::any_of(map.nodes, is_down) && rollback_detector_.find_served_epoch() == map.epoch) {
    return append_change({.history = HistoryChange{.served_epoch = map.epoch}});
  }
  return log_.renew_leadership();
}

void TermRunner::stage_observations() {
  NodeObservations observations = leader_->get_maps().make_observations();
  for (NodeObservation& observation : observations) {
    observation.is_unreachable =
        observation.node < state_.get_map().nodes.size() && prober_->is_unreachable(observation.node);
  }
  log_.stage_note(wire::encode(observations));
}

std::optional<Proposal> TermRunner::take_proposal() {
  std::optional<Proposal> proposal = recovery_.take_proposal();
  if (proposal || is_rolled_back()) return proposal;
  proposal = leader_->take_proposal();
  if (!proposal) return tenant_administrator_->take_proposal();
  // A recovery takes the settings from the state with the newest tenant table, so a change of one advances that.
  if (StateChange& change = proposal->change;
      change.request_id && change.map && change.map->nodes.empty() && rollback_detector_.check_confirmed().ok()) {
    const TenantTable& tenants = state_.get_tenants();
    change.tenants = TenantDelta{.version = tenants.get_version() + 1, .last_id = tenants.get_last_id()};
  }
  return proposal;
}

// A deposed leader lacks versions too. One that renews its lease after it saw them has every committed version.
Task<bool> TermRunner::verify_suspicions() {
  const std::vector<RollbackDetector::Claim> claims = rollback_detector_.take_suspicions();
  if (!co_await log_.renew_leadership()) co_return false;
  std::optional<std::string> evidence = rollback_detector_.judge_claims(claims);
  if (!evidence || is_rolled_back()) co_return true;
  if (!co_await append_change({.history = HistoryChange{.rollback_evidence = std::move(evidence)}})) co_return false;
  runtime_.get_logger().error("{}", get_message(state_.check_no_rollback()));
  on_change_(Change::kMap);
  on_change_(Change::kTenants);
  co_return true;
}

Task<bool> TermRunner::append_change(StateChange change) {
  if (!change.history) change.history.emplace();
  change.history->term_id = term_id_;
  if (change.map && state_.get_map().has_format4())
    change.history->served_epoch = rollback_detector_.find_served_epoch();
  return log_.append_entry(wire::encode(change), is_finalized_after(state_.get_map(), change));
}

Task<bool> TermRunner::commit_proposal(Proposal proposal) {
  const bool is_recovery = is_rolled_back();
  if (!co_await append_change(proposal.change)) co_return false;
  if (is_recovery) {
    runtime_.get_logger().info("recovered the state at epoch {}", state_.get_map().epoch);
    start_leader(Duration::zero());
    aging_epoch_ = 0;
  }
  if (proposal.change.map || is_rolled_back()) on_change_(Change::kMap);
  if (proposal.change.tenants || is_rolled_back()) on_change_(Change::kTenants);
  if (proposal.send_reply) proposal.send_reply();
  co_return !log_.needs_snapshot() || co_await log_.write_snapshot(state_.encode_snapshot());
}

bool TermRunner::is_isolated() const {
  const Duration silence = runtime_.now() - last_contact_time_;
  return silence >= kMinIsolationTime && silence < kMaxIsolationTime;
}

void TermRunner::run_tick() {
  const TimePoint now = runtime_.now();
  tick_timer_.start_at(now + kTickInterval);
  const Duration elapsed = std::min(now - std::exchange(last_tick_time_, now), 2 * kTickInterval);
  on_change_(Change::kTime);
  age_epochs(now);
  if (!leader_) {
    leading_tick_time_ = kNever;
    return;
  }
  if (is_leader()) {
    const TimePoint previous_time = std::exchange(leading_tick_time_, now);
    if (previous_time < now - kMaxLeadingGap) leader_->get_maps().start_grace_period(now - previous_time - elapsed);
  }
  if (is_leader() && !is_isolated()) leader_->get_maps().advance_time(elapsed);
  leader_->send_due_replies();
  leader_->get_health().take_sample(now);
  if (const std::optional<StorageUsage> usage = leader_->get_health().get_storage().estimate_cluster_usage())
    leader_->get_maps().sample_disk_speeds(usage->shard_bytes);
  leader_->get_activity().take_sample(now);
  work_signal_.notify();
}

// Followers keep this time too, so that failovers do not hold back collection.
void TermRunner::age_epochs(TimePoint now) {
  if (aging_epoch_ <= state_.get_map().min_write_epoch && !state_.get_map().groups.empty()) {
    aging_epoch_ = state_.get_map().epoch;
    aging_start_time_ = now;
  }
  if (leader_ && aging_epoch_ > state_.get_map().min_write_epoch && now - aging_start_time_ >= config_.write_timeout) {
    leader_->get_maps().set_min_write_epoch(aging_epoch_);
  }
}

}  // namespace tierq
