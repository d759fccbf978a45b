#include "server/controller/tenants/tenant_administrator.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>

#include "base/codec.h"
#include "control/placement/group_quorum.h"
#include "runtime/completion.h"
#include "server/controller/tenants/tenant_planner.h"
#include "storage/protocol/messages.h"

namespace tierq {
namespace {

constexpr std::size_t kMaxRequestCount = 1024;

// Ends before the administrative client repeats its request, which then waits again.
constexpr Duration kStorageTimeout = 1s;
constexpr Duration kPollInterval = 5ms;

// `results` has the tenant of each of `changes`.
Result<SettingsChange> plan_terms(const ControlState& state, const std::vector<TenantChange>& changes,
                                  const std::vector<Tenant>& results) {
  std::map<TenantId, TenantTerms> changed;
  for (std::size_t index = 0; index < changes.size(); ++index) {
    const TenantChange& change = changes[index];
    if (std::max(change.terms.reservation_text.size(), change.terms.limit_text.size()) > kMaxRateTextLength) {
      return absl::InvalidArgumentError(
          fmt::format("tenant {:?}: a rate exceeds {} characters", change.name, kMaxRateTextLength));
    }
    const TenantId id = results[index].id;
    update_terms(changed.try_emplace(id, state.get_terms(id)).first->second, change);
  }
  SettingsChange settings;
  for (auto& [id, terms] : changed) {
    if (terms != state.get_terms(id)) settings.terms.push_back({id, std::move(terms)});
  }
  return settings;
}

}  // namespace

void TenantAdministrator::start_change(control::ChangeTenants request,
                                       rpc::Responder<control::ChangeTenants> responder) {
  Status status = detector_.check_confirmed();
  if (request_count_ >= kMaxRequestCount)
    status = absl::UnavailableError("the controller's queue of administrative requests is full");
  status.ok() ? tasks_.spawn(answer_request(std::move(request), responder)) : responder.send_error(status);
}

// A node stores only one history, and a recovery prepares at least three members of a group. So neither a leader with a
// copy of etcd, nor one of an incarnation that a recovery has replaced, can collect `kCommitQuorum` members.
// A gateway that is cut off from the controllers learns of the change from any group that it can use.
Task<> TenantAdministrator::answer_request(control::ChangeTenants request,
                                           rpc::Responder<control::ChangeTenants> responder) {
  ++request_count_;
  Result<control::TenantList> reply = co_await commit_change(request);
  if (reply.ok() && !request.options.dry_run) {
    const Status status = co_await wait_until_stored(kCommitQuorum);
    record_outcome(request, status.ok());
    if (!status.ok()) {
      reply = absl::UnavailableError(fmt::format(
          "the change is committed, but {}. Until they have, a gateway may accept earlier keys, and a loss of etcd may "
          "undo the change. Start or reconnect the nodes, and hand out only keys from a command that has succeeded",
          get_message(status)));
    }
  } else if (!request.options.dry_run && (absl::IsAlreadyExists(reply.status()) || absl::IsNotFound(reply.status()))) {
    // The request may repeat one that an earlier leader committed, so these errors must be as durable as a success.
    if (const Status status = co_await wait_until_stored(kCommitQuorum); !status.ok())
      reply = absl::UnavailableError(fmt::format("{}, but {}", get_message(reply.status()), get_message(status)));
  }
  --request_count_;
  responder.send_result(reply);
}

bool TenantAdministrator::is_repetition(const control::ChangeTenants& request) const {
  const auto is_repeated = [&](const TenantChange& change) {
    const auto entry = unconfirmed_changes_.find(change.name);
    return entry != unconfirmed_changes_.end() && entry->second == wire::encode(change) &&
           (state_.get_tenants().find_by_name(change.name) != nullptr) == (change.action == TenantAction::kAdd);
  };
  return !request.options.dry_run && !request.changes.empty() && std::ranges::all_of(request.changes, is_repeated);
}

void TenantAdministrator::record_outcome(const control::ChangeTenants& request, bool is_stored) {
  for (const TenantChange& change : request.changes) {
    unconfirmed_changes_.erase(change.name);
    const bool is_repeatable = change.action != TenantAction::kAdd && change.action != TenantAction::kRemove;
    if (!is_stored && !is_repeatable && unconfirmed_changes_.size() < kMaxTenantCount)
      unconfirmed_changes_[change.name] = wire::encode(change);
  }
}

Task<Result<control::TenantList>> TenantAdministrator::commit_change(const control::ChangeTenants& request) {
  const std::vector<Tenant> guarded_tenants = list_guarded_tenants(request);
  // This first check spares a tenant that has objects the fence.
  Status status = co_await remover_.check_no_objects(guarded_tenants);
  const std::vector<Tenant> fenced_tenants =
      status.ok() && !request.options.dry_run ? guarded_tenants : std::vector<Tenant>();
  for (const Tenant& tenant : fenced_tenants) ++fence_counts_[tenant.id];
  const absl::Cleanup release_fences = [&] {
    for (const Tenant& tenant : fenced_tenants) {
      if (--fence_counts_[tenant.id] == 0) fence_counts_.erase(tenant.id);
    }
  };
  if (!fenced_tenants.empty()) status = co_await check_empty_behind_fence(fenced_tenants);
  if (!status.ok() && !state_.has_applied(request.request_id)) co_return status;
  co_return co_await await_callback<Result<control::TenantList>>(runtime_, [&](const CommitCallback& on_done) {
    commits_.emplace_back([&, on_done] { return propose_change(request, guarded_tenants, on_done); });
    signal_.notify();
  });
}

std::vector<Tenant> TenantAdministrator::list_guarded_tenants(const control::ChangeTenants& request) const {
  std::vector<Tenant> tenants;
  for (const TenantChange& change : request.changes) {
    if (change.action != TenantAction::kRemove || change.deletes_objects) continue;
    if (const Tenant* tenant = state_.get_tenants().find_by_name(change.name)) tenants.push_back(*tenant);
  }
  if (!tenants.empty() && state_.has_applied(request.request_id)) tenants.clear();
  return tenants;
}

// Of the `kCommitQuorum` members that acknowledge a write, a majority of the group is then fenced. Those members stored
// the record before the fence, so the listing finds it.
Task<Status> TenantAdministrator::check_empty_behind_fence(const std::vector<Tenant>& tenants) {
  static_assert((2 * kCommitQuorum) - kGroupSize + kReadQuorum > kGroupSize);
  const auto is_fenced = [&](const Tenant& tenant) {
    return state_.get_tenants().get_fenced_ids().contains(tenant.id) || state_.get_tenants().is_removed(tenant.id);
  };
  // Fences precede the queue, so at this entry's turn ours are committed, and no proposal that lifts one is in
  // progress.
  const bool are_fenced = co_await await_callback<bool>(runtime_, [&](const auto& on_done) {
    commits_.emplace_back([&, on_done]() -> std::optional<Proposal> {
      on_done(std::ranges::all_of(tenants, is_fenced));
      return std::nullopt;
    });
    signal_.notify();
  });
  if (!are_fenced) co_return absl::UnavailableError("too few nodes have confirmed the controllers' state");
  if (const Status status = co_await wait_until_stored(kCommitQuorum); !status.ok()) {
    co_return absl::UnavailableError(fmt::format("tenant {:?} was not removed, because a write could still succeed: {}",
                                                 tenants.front().name, get_message(status)));
  }
  co_return co_await remover_.check_no_objects(tenants);
}

Task<Status> TenantAdministrator::wait_until_stored(std::size_t quorum) {
  const std::uint64_t version = state_.get_tenants().get_version();
  for (const TimePoint deadline = runtime_.now() + kStorageTimeout;; co_await sleep_for(runtime_, kPollInterval)) {
    const std::size_t total_count = state_.get_map().groups.size();
    const std::size_t group_count = detector_.count_storing_groups(version, quorum);
    if (group_count == total_count) co_return absl::OkStatus();
    if (runtime_.now() >= deadline) {
      co_return absl::UnavailableError(
          fmt::format("too few nodes have stored the tenant table: fewer than {} members in {} of the {} groups",
                      quorum, total_count - group_count, total_count));
    }
  }
}

std::optional<Proposal> TenantAdministrator::take_proposal() {
  std::optional<Proposal> proposal = propose_fences();
  for (; !proposal && !commits_.empty(); commits_.pop_front()) proposal = commits_.front()();
  return proposal;
}

std::optional<Proposal> TenantAdministrator::propose_fences() const {
  const TenantTable& table = state_.get_tenants();
  TenantDelta delta{.version = table.get_version() + 1, .last_id = table.get_last_id()};
  for (const TenantId id : table.get_fenced_ids()) {
    if (!fence_counts_.contains(id)) delta.changed.push_back(*table.find_by_id(id));
  }
  for (const auto& [id, count] : fence_counts_) {
    const Tenant* tenant = table.find_by_id(id);
    if (tenant != nullptr && !table.get_fenced_ids().contains(id)) delta.changed.push_back(*tenant);
  }
  if (delta.changed.empty() || !detector_.check_confirmed().ok()) return std::nullopt;
  return Proposal{make_change(std::move(delta), {})};
}

StateChange TenantAdministrator::make_change(TenantDelta delta, SettingsChange settings) const {
  for (const Tenant& tenant : delta.changed) {
    if (!fence_counts_.contains(tenant.id)) continue;
    delta.removed.push_back(tenant.id);
    // The entry erases the terms of all ids in `removed`, and then applies these in order.
    settings.terms.insert(settings.terms.begin(), {tenant.id, state_.get_terms(tenant.id)});
  }
  return {.tenants = std::move(delta), .settings = std::move(settings)};
}

std::optional<Proposal> TenantAdministrator::propose_change(const control::ChangeTenants& request,
                                                            const std::vector<Tenant>& empty_tenants,
                                                            const CommitCallback& on_done) {
  const TenantTable& tenants = state_.get_tenants();
  if (state_.has_applied(request.request_id) || is_repetition(request)) {
    control::TenantList reply;
    for (const TenantChange& change : request.changes) {
      const Tenant* tenant = tenants.find_by_name(change.name);
      reply.tenants.push_back(tenant != nullptr ? *tenant : Tenant{.name = change.name});
    }
    on_done(std::move(reply));
    return std::nullopt;
  }
  Result<TenantPlan> plan =
      plan_tenant_changes(tenants, request.changes, request.options, leader_.get_health().get_capacity(),
                          leader_.get_health().get_deliverable_fraction(), runtime_);
  // Version 0.7.0 numbers the classes without gaps, and all processes must agree.
  if (plan.ok() && !state_.get_map().is_upgrade_finalized()) {
    for (Tenant& tenant : plan->delta.changed) tenant.policy.vacant_class_mask = 0;
  }
  if (plan.ok() && wire::needs_format4(plan->delta) && !state_.get_map().has_format4()) {
    plan = absl::FailedPreconditionError(
        "version 0.6.0 knows no added keys and no traffic classes; run `tierq upgrade finalize` first");
  }
  if (plan.ok() && !std::ranges::equal(list_guarded_tenants(request), empty_tenants, {}, &Tenant::id, &Tenant::id)) {
    plan = absl::UnavailableError("a tenant was added or replaced during the check for objects");
  }
  Result<SettingsChange> settings = plan.ok() ? plan_terms(state_, request.changes, plan->results) : plan.status();
  if (!settings.ok()) {
    on_done(settings.status());
    return std::nullopt;
  }
  auto send_reply = [on_done, reply = control::TenantList{std::move(plan->results)}] { on_done(reply); };
  if (request.options.dry_run) {
    send_reply();
    return std::nullopt;
  }
  std::optional<RemovedTenants> removed;
  if (!plan->delta.removed.empty()) {
    removed = state_.get_removed_tenants();
    for (const TenantId id : plan->delta.removed) removed->push_back({id, state_.get_map().epoch});
  }
  StateChange change = make_change(std::move(plan->delta), std::move(*settings));
  change.request_id = request.request_id;
  change.removed_tenants = std::move(removed);
  return Proposal{std::move(change), std::move(send_reply)};
}

}  // namespace tierq
