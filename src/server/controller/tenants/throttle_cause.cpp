#include "server/controller/tenants/throttle_cause.h"

#include "control/placement/price.h"
#include "server/controller/tenants/owed_rate.h"

namespace tierq {
namespace {

// Admission delays every tenant now and then, such as for the lease of its first tokens.
constexpr double kMinThrottledFraction = 0.1;

// Only a tenant with demand throughout the window can be judged against its reservation.
constexpr double kMinBackloggedFraction = 0.95;

// The gateways' windows are not aligned, so a shortfall of a few percent may be an error of measurement.
constexpr double kMinReservedFraction = 0.9;

bool is_shed(const ClusterStatus& status, std::string_view name) {
  return std::ranges::find(status.shedding, name) != status.shedding.end();
}

}  // namespace

ThrottleCause find_throttle_cause(const TenantPolicy& policy, const TenantActivity& activity, Duration window,
                                  const ClusterStatus& status) {
  const auto* const shortage = std::ranges::max_element(activity.shortage_fractions);
  const bool has_shortage = *shortage >= kMinThrottledFraction;
  if (activity.backlog_fraction < kMinThrottledFraction && activity.busy_rate == 0 && !has_shortage) {
    return ThrottleCause::kNone;
  }

  // A small reservation may not pay for one whole operation within the window.
  const double stripe_rate =
      to_io_units(status.disk_profile, get_max_stripe_price(status.disk_profile)) / to_seconds(window);
  if (activity.backlog_fraction >= kMinBackloggedFraction &&
      activity.service_rate + stripe_rate < kMinReservedFraction * get_owed_rate(policy)) {
    const bool is_tier_shed = is_shed(status, kIoClassNames[static_cast<std::size_t>(policy.tier)]);
    return is_tier_shed ? ThrottleCause::kShed : ThrottleCause::kBelowReservation;
  }
  // Requests that wait for the limit hold memory and connections, so the limit is the first cause.
  const double wait_fraction = std::max(activity.backlog_fraction, has_shortage ? *shortage : 0);
  if (policy.limit && activity.limit_fraction >= wait_fraction / 2) return ThrottleCause::kLimit;
  for (const ClassOverview& entry : list_class_overviews(policy, activity, {})) {
    if (entry.policy.limit && entry.rates.service > 0 &&
        entry.rates.service + stripe_rate >= kMinReservedFraction * *entry.policy.limit) {
      return ThrottleCause::kClassLimit;
    }
  }
  if (has_shortage) {
    constexpr std::array kCauses{ThrottleCause::kCpu, ThrottleCause::kMemory, ThrottleCause::kConnections};
    return kCauses.at(shortage - activity.shortage_fractions.begin());
  }
  return is_shed(status, "unreserved") ? ThrottleCause::kShed : ThrottleCause::kSpareCapacity;
}

}  // namespace tierq
