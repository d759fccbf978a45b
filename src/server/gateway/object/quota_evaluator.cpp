#include "server/gateway/object/quota_evaluator.h"

#include <absl/numeric/int128.h>

#include <algorithm>
#include <ranges>
#include <utility>

#include "control/placement/quorums.h"
#include "storage/store/dirty_flag.h"

namespace tierq {
namespace {

bool has_flag(const UsageLedger& ledger, TenantId tenant, DirtyFlagKind kind) {
  return ledger.get_byte_count(get_flag_counter_id(tenant, kind)) > 0;
}

// The frozen groups may take writes through other gateways, or have lost bytes. So the counted groups get only their
// share of the quota, and a refusal is never certain. spec/quota_escrow.pml models that.
Status check_escrow(TenantId tenant, std::uint64_t quota, const UsageLedger& ledger, LedgerGroups groups) {
  const std::int64_t total_bytes = ledger.get_byte_count(tenant);
  std::int64_t counted_bytes = total_bytes;
  auto counted_group_count = static_cast<std::int64_t>(groups.count);
  for (const FrozenGroups& frozen : ledger.frozen) {
    counted_bytes -= find_byte_count(frozen.tenants, tenant);
    counted_group_count -= std::ssize(frozen.groups);
  }
  // A negative sum belongs to the side that has the parts: that side subtracts it, and the other adds it back.
  if (ledger.negative_counts) {
    const std::int64_t frozen_bytes = total_bytes - counted_bytes;
    counted_bytes += std::min<std::int64_t>(frozen_bytes, 0) - find_byte_count(*ledger.negative_counts, tenant);
  }
  // Two further sides would each spend the same remainder beside this one. Each needs a commit quorum of its own nodes.
  absl::int128 divided_bytes = quota;
  if (groups.frozen_node_count >= 2 * kCommitQuorum)
    divided_bytes -= std::max<std::int64_t>(total_bytes - counted_bytes, 0);
  if (std::cmp_less(total_bytes, quota) &&
      absl::int128(counted_bytes) * groups.count < divided_bytes * counted_group_count)
    return absl::OkStatus();
  return absl::UnavailableError(
      "some groups are unavailable, and the tenant has used the part of its storage quota that does not depend on "
      "them; "
      "retry later");
}

Status make_uncertain_usage_error() {
  return absl::UnavailableError(
      "the tenant's storage quota is used up, but that may include deleted data that is still being counted; retry "
      "later");
}

}  // namespace

void QuotaEvaluator::add_ledger(MeasuredLedger previous, const UsageLedger& ledger) {
  if (!ledger.frozen.empty()) {
    if (!previous.ledger.frozen.empty()) return;
    complete_ledger_ = previous.ledger;
    complete_time_ = previous.time;
    return;
  }
  const MeasuredLedger complete =
      previous.ledger.frozen.empty() ? previous : MeasuredLedger{complete_ledger_, complete_time_};
  auto earlier_tenants = std::exchange(tenants_, {});
  const auto first_flag = std::ranges::lower_bound(ledger.totals, kFirstFlagCounterId, {}, &TenantBytes::tenant);
  for (const TenantBytes& counter : std::ranges::subrange(first_flag, ledger.totals.end())) {
    const TenantId tenant = get_flagged_tenant(counter.tenant);
    const auto [entry, is_new] = tenants_.try_emplace(tenant, std::move(earlier_tenants[tenant]));
    if (!is_new) continue;
    auto& [samples, unflagged_time] = entry->second;
    std::erase_if(samples, [&](const Sample& sample) { return sample.time + kMaxLedgerAge < complete.time; });
    samples.insert(samples.begin(), {complete.time, complete.ledger.get_byte_count(tenant),
                                     has_flag(complete.ledger, tenant, DirtyFlagKind::kStalled)});
    if (!has_flag(complete.ledger, tenant, DirtyFlagKind::kPending)) unflagged_time = complete.time;
  }
}

Status QuotaEvaluator::check_quota(TenantId tenant, std::uint64_t quota, MeasuredLedger latest, LedgerGroups groups,
                                   TimePoint now) const {
  if (latest.ledger.frozen.empty()) return check_complete_ledger(tenant, quota, latest, now);
  Status status = check_escrow(tenant, quota, latest.ledger, groups);
  if (status.ok() || complete_time_ < now - kMaxLedgerAge) return status;
  const Status earlier_status = check_complete_ledger(tenant, quota, {complete_ledger_, complete_time_}, now);
  const bool has_reached_quota =
      earlier_status.ok() && std::cmp_greater_equal(latest.ledger.get_byte_count(tenant), quota);
  return has_reached_quota ? status : earlier_status;
}

Status QuotaEvaluator::check_complete_ledger(TenantId tenant, std::uint64_t quota, MeasuredLedger complete,
                                             TimePoint now) const {
  const UsageLedger& ledger = complete.ledger;
  if (std::cmp_less(ledger.get_byte_count(tenant), quota)) return absl::OkStatus();

  // The last time at which the tenant is known to have been at its quota.
  TimePoint full_time = complete.time;
  if (has_flag(ledger, tenant, DirtyFlagKind::kStalled)) {
    const std::vector<Sample>& samples = tenants_.at(tenant).samples;
    const auto is_below_quota = [&](const Sample& sample) { return std::cmp_less(sample.byte_count, quota); };
    const auto decisive = std::ranges::find_if(
        samples, [&](const Sample& sample) { return !sample.is_stalled || is_below_quota(sample); });
    if (decisive == samples.end() || decisive->time < now - kMaxLedgerAge) return make_uncertain_usage_error();
    if (is_below_quota(*decisive)) return absl::OkStatus();
    full_time = decisive->time;
  }
  if (has_flag(ledger, tenant, DirtyFlagKind::kPending))
    full_time = std::min(full_time, tenants_.at(tenant).unflagged_time);
  if (full_time < now - kMaxLedgerAge) return make_uncertain_usage_error();
  return absl::OutOfRangeError("the tenant has reached its storage quota; delete objects or have the quota raised");
}

bool QuotaEvaluator::is_usage_uncertain(TenantId tenant, std::uint64_t quota, const UsageLedger& ledger) {
  return has_flag(ledger, tenant, DirtyFlagKind::kStalled) &&
         std::cmp_greater_equal(ledger.get_byte_count(tenant), quota);
}

}  // namespace tierq
