#pragma once

#include "control/client/service_record.h"
#include "server/monitoring/status_view.h"

// The JSON of the record of service.
namespace tierq::monitoring {

inline constexpr std::array<std::pair<const char*, double>, 3> kQuantiles = {
    {{"p50", 0.5}, {"p99", 0.99}, {"p999", 0.999}}};

// `time` counts from the Unix epoch.
std::string format_time(Duration time);

Duration sum_lengths(const std::vector<TimeRange>& ranges);
TenantService sum_service(const ServiceHistory& history);

Json describe_service(TimeRange range, Duration covered_time, const TenantService& service, const DiskProfile& profile);
Json describe_periods(const ServiceHistory& history);

// The totals, gaps and periods of the tenant `name`.
Json describe_service_history(const std::string& name, const ServiceHistory& history);

}  // namespace tierq::monitoring
