#include "control/client/overview.h"

namespace tierq {

// A difference of two sums may be a rounding error below zero.
void ClassAmounts::add_scaled(const ClassAmounts& other, double factor) {
  for (const auto field : {&ClassAmounts::service, &ClassAmounts::completed_count, &ClassAmounts::busy_count,
                           &ClassAmounts::latency_seconds, &ClassAmounts::queued_count}) {
    constexpr double kRoundingError = 1e-9;
    const double sum = this->*field + (factor * other.*field);
    this->*field = sum > kRoundingError * this->*field ? sum : 0;
  }
}

std::vector<ClassOverview> list_class_overviews(const TenantPolicy& policy, const TenantActivity& activity,
                                                const TenantTotals& totals) {
  if (policy.classes.empty()) return {};
  std::vector<ClassOverview> classes;
  for (const TrafficClass& definition : policy.list_classes())
    classes.push_back({.name = definition.name, .policy = policy.resolve_class(definition)});
  ClassOverview& rest = classes.front();
  rest.rates = {activity.service_rate, activity.operation_rate, activity.busy_rate,
                activity.operation_rate * to_seconds(activity.mean_latency),
                static_cast<double>(activity.queued_count)};
  rest.totals = {totals.service, static_cast<double>(totals.completed_count), static_cast<double>(totals.busy_count),
                 totals.latency_seconds};
  for (std::size_t index = 1; index < classes.size(); ++index) {
    if (index <= activity.classes.size()) classes[index].rates = activity.classes[index - 1];
    if (index <= totals.classes.size()) classes[index].totals = totals.classes[index - 1];
    rest.rates.add_scaled(classes[index].rates, -1);
    rest.totals.add_scaled(classes[index].totals, -1);
  }
  std::erase_if(classes, [](const ClassOverview& entry) { return entry.name.empty(); });
  return classes;
}

}  // namespace tierq
