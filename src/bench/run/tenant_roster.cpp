#include "bench/run/tenant_roster.h"

#include <fmt/format.h>

#include "bench/load/payload.h"
#include "bench/load/request_sender.h"
#include "bench/run/cold_sample.h"
#include "runtime/signal.h"
#include "runtime/storage_keys.h"
#include "server/s3/schema.h"
#include "storage/store/key_location.h"

namespace tierq::bench {
namespace {

constexpr Duration kRetryDelay = 100ms;

// A scenario may reserve more than 80% of the capacity on purpose, to make the cluster degrade.
constexpr TenantChangeOptions kChangeOptions{.allow_overcommit = true};

Status make_refusal(const Status& status) {
  return {status.code(), "the cluster refused the scenario's tenants: " + get_message(status)};
}

}  // namespace

TenantRoster::TenantRoster(const scenario::Scenario& scenario, AdminClient& admin, Runtime& runtime)
    : scenario_(scenario),
      admin_(admin),
      runtime_(runtime),
      plans_(plan_tenants(scenario)),
      assignments_(plans_.size()) {
  for (const scenario::TenantGroup& group : scenario.groups) group_policies_.push_back(group.policy);
  group_policies_.emplace_back();
  assign_clients();
}

// Gives each tenant, busiest first, to the client with the lowest request rate so far.
void TenantRoster::assign_clients() {
  std::vector<std::pair<double, std::size_t>> rates;
  for (std::size_t index = 0; index < plans_.size(); ++index) {
    if (plans_[index].group_index == scenario_.groups.size()) continue;
    const scenario::TenantGroup& group = scenario_.groups[plans_[index].group_index];
    const double load =
        group.saturate ? scenario_.get_capacity() / group.count : group.load * plans_[index].group_share;
    rates.emplace_back(-load / get_mean_price(scenario_, group), index);
  }
  std::ranges::sort(rates);
  std::vector<double> client_rates(scenario_.client_count);
  for (const auto& [negated_rate, index] : rates) {
    const auto client = std::ranges::min_element(client_rates);
    *client -= negated_rate;
    assignments_[index].client = client - client_rates.begin();
  }
  for (std::size_t index = 0; index < plans_.size(); ++index)
    assignments_[index].client = assignments_[find_owner(index)].client;
}

std::size_t TenantRoster::find_owner(std::size_t index) const {
  const auto find_first = [&](std::uint32_t group) {
    return std::ranges::lower_bound(plans_, group, {}, &scenario::TenantPlan::group_index) - plans_.begin();
  };
  const std::uint32_t group = plans_[index].group_index;
  if (group == scenario_.groups.size()) return index;
  return index - find_first(group) + find_first(scenario_.groups[group].owner_index.value_or(group));
}

// Yields the tenant of each plan. That of a class's plan has just got the class's key.
Task<Result<std::vector<Tenant>>> TenantRoster::add_tenants() {
  std::vector<TenantChange> changes;
  std::vector<std::size_t> result_indexes;
  for (std::size_t index = 0; index < plans_.size(); ++index) {
    const scenario::TenantPlan& owner = plans_[find_owner(index)];
    if (&owner == &plans_[index]) {
      const TenantPolicy policy = owner.derive_policy(group_policies_[owner.group_index]);
      changes.push_back(TenantChange::for_policy(TenantAction::kAdd, owner.name, policy));
      append_class_changes(owner.name, {}, policy.classes, changes);
    } else {
      changes.push_back({.action = TenantAction::kAddKey,
                         .name = owner.name,
                         .key_scope = {.class_name = scenario_.groups[plans_[index].group_index].class_name},
                         .key_nonce = index});
    }
    result_indexes.push_back(changes.size() - 1);
  }
  Result<std::vector<Tenant>> results = co_await admin_.change_tenants(std::move(changes), kChangeOptions);
  if (!results.ok()) co_return results;
  std::vector<Tenant> tenants;
  tenants.reserve(plans_.size());
  for (const std::size_t index : result_indexes) tenants.push_back(std::move(results->at(index)));
  co_return tenants;
}

std::vector<TenantChange> TenantRoster::make_changes(TenantAction action, std::uint32_t group_index,
                                                     const TenantPolicy& group_policy) const {
  std::vector<TenantChange> changes;
  for (const scenario::TenantPlan& plan :
       std::ranges::equal_range(plans_, group_index, {}, &scenario::TenantPlan::group_index)) {
    changes.push_back(TenantChange::for_policy(action, plan.name, plan.derive_policy(group_policy)));
  }
  return changes;
}

Task<Status> TenantRoster::create_tenants(const ClusterMap& map) {
  if (plans_.empty()) co_return absl::OkStatus();
  const Result<std::vector<Tenant>> tenants = co_await add_tenants();
  std::vector<std::uint32_t> key_counts(plans_.size());
  if (!tenants.ok()) co_return make_refusal(tenants.status());
  for (std::uint32_t index = 0; index < plans_.size(); ++index) {
    const Tenant& tenant = (*tenants)[index];
    const std::size_t owner = find_owner(index);
    const std::string access_key = owner == index ? tenant.access_key : make_access_key(tenant.id, index);
    assignments_[index].credentials = {.access_key = access_key, .secret_key = tenant.get_key(access_key).secret_key};
    assignments_[index].first_key_number =
        std::exchange(key_counts[owner], key_counts[owner] + plans_[index].get_key_count());
    if (plans_[index].group_index == scenario_.groups.size() && is_cold_data_sampled(scenario_)) {
      ColdSample sample = choose_cold_sample(scenario_, map, tenant.id, plans_[index].get_key_count());
      assignments_[index].key_numbers = std::move(sample.key_numbers);
      cold_sample_fraction_ = sample.fraction;
    }
    record_.push_back(make_record(index, tenant, map));
  }

  for (std::uint32_t group = 0; group < scenario_.groups.size(); ++group) {
    if (scenario_.groups[group].owner_index) continue;
    const std::vector<history::PolicyChange> policies = list_group_policies(scenario_, group);
    for (std::size_t index = 1; index < policies.size(); ++index) {
      const auto result = co_await admin_.change_tenants(
          make_changes(TenantAction::kSet, group, policies[index].policy), {.dry_run = true, .allow_overcommit = true});
      if (!result.ok()) co_return make_refusal(result.status());
    }
  }
  co_return absl::OkStatus();
}

history::TenantRecord TenantRoster::make_record(std::uint32_t index, const Tenant& tenant,
                                                const ClusterMap& map) const {
  const scenario::TenantPlan& plan = plans_[index];
  history::TenantRecord record{.name = plan.name,
                               .id = tenant.id,
                               .policies = {{.policy = tenant.policy}},
                               .gateways = load::list_tenant_gateways(scenario_, plan, index),
                               .client = assignments_[index].client};
  for (const scenario::KeyRange& range : plan.key_ranges) {
    for (std::uint32_t key = range.first_key; key < range.first_key + range.key_count; ++key) {
      const Bytes name = load::make_key_name(assignments_[index].get_key_number(record.keys.size()));
      const Bytes stored_key =
          make_tenant_key(tenant.id, plan.protocol == scenario::Protocol::kS3
                                         ? s3::make_object_key({std::string(load::kBucketName), name})
                                         : native::kKeyPrefix + name);
      const auto hash = static_cast<std::uint32_t>(KeyLocation(stored_key, map.groups.size()).get_hash());
      record.keys.push_back({.initial_value = load::get_preloaded_value_id(key),
                             .hash = range.layout.get_stripe_count() > 1 ? history::KeyHash() : hash});
    }
  }
  if (plan.group_index == scenario_.groups.size()) return record;
  const scenario::TenantGroup& group = scenario_.groups[plan.group_index];
  record.timeout = group.timeout;
  record.retries_immediately = group.retry == scenario::RetryMode::kImmediate;
  record.max_attempt_count = group.retry == scenario::RetryMode::kNone ? 1 : group.max_attempt_count;
  if (!group.saturate) return record;
  const load::DemandSchedule schedule(group, scenario_.duration);
  for (auto period = schedule.find_period({}); period; period = schedule.find_period(period->end)) {
    record.saturated.push_back(*period);
  }
  return record;
}

void TenantRoster::change_group(const scenario::PolicyChange& change, TimePoint origin) {
  pending_changes_.push_back(change);
  if (pending_changes_.size() == 1) tasks_.spawn(apply_changes(origin));
}

Task<> TenantRoster::apply_changes(TimePoint origin) {
  TimePoint start_time = runtime_.now();
  while (!pending_changes_.empty()) {
    const scenario::PolicyChange change = pending_changes_.front();
    const std::uint32_t group = change.group_index;
    TenantPolicy policy = group_policies_[group];
    change.apply_to(policy);
    const TenantChangeOptions options = change.expects_refusal ? TenantChangeOptions{} : kChangeOptions;
    const Status status =
        (co_await admin_.change_tenants(make_changes(TenantAction::kSet, group, policy), options)).status();
    if (absl::IsUnavailable(status) || absl::IsDeadlineExceeded(status)) {
      co_await sleep_for(runtime_, kRetryDelay);
      continue;
    }
    pending_changes_.pop_front();
    const Duration latency = runtime_.now() - std::exchange(start_time, runtime_.now());
    if (!status.ok()) {
      change.expects_refusal ? refusals_.push_back({runtime_.now() - origin, get_message(status)})
                             : status_.Update(make_refusal(status));
      continue;
    }
    if (change.expects_refusal) {
      status_.Update(absl::FailedPreconditionError(
          fmt::format("the cluster accepted a change of the tenants \"{}\" that has expect_refusal = true",
                      scenario_.groups[group].name)));
    }
    group_policies_[group] = policy;
    for (std::size_t index = 0; index < plans_.size(); ++index) {
      if (plans_[index].group_index != group) continue;
      record_[index].policies.push_back(
          {.from = runtime_.now() - origin, .policy = plans_[index].derive_policy(policy), .command_latency = latency});
    }
  }
}

std::uint64_t TenantRoster::get_key_count() const {
  return plans_.empty() ? 0 : plans_.back().key_ranges.back().first_key + plans_.back().key_ranges.back().key_count;
}

std::vector<history::TenantRecord> TenantRoster::take_record() && {
  tasks_.cancel_all();
  return std::move(record_);
}

}  // namespace tierq::bench
