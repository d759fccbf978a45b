#include "server/monitoring/leader_reporter.h"

#include <cmath>

#include "control/client/credit_messages.h"
#include "control/client/monitoring_messages.h"
#include "server/monitoring/overview_view.h"
#include "server/monitoring/service_view.h"

namespace tierq::monitoring {
namespace {

constexpr Duration kFetchTimeout = 3s;
constexpr Duration kServiceLifetime = 1s;  // Also of an error.
constexpr Duration kRecordLifetime = 10s;
constexpr std::size_t kMaxEntryCount = 1024;

struct Document {
  std::string_view name;
  Duration length;
};
constexpr auto kDocuments = std::to_array<Document>(
    {{"service.json", 0s}, {"record-hour.json", 1h}, {"record-day.json", 24h}, {"record-month.json", 31 * 24h}});

// The leader's error may name the cluster's addresses.
Status hide_details(const Status& status) {
  return is_busy(status) ? status : absl::UnavailableError("no controller can report on the tenant's service now");
}

}  // namespace

Task<Result<std::string>> LeaderReporter::fetch_report(TenantId tenant, std::string name, TimePoint deadline) {
  const auto* const document = std::ranges::find(kDocuments, name, &Document::name);
  if (document == kDocuments.end()) {
    co_return absl::NotFoundError(
        "the reports are service.json, record-hour.json, record-day.json and record-month.json");
  }
  const Key key(tenant, document->length);
  if (entries_.size() >= kMaxEntryCount && !entries_.contains(key))
    co_return make_busy_status("the gateway holds too many reports", kServiceLifetime);
  const auto [position, is_new] = entries_.try_emplace(key);
  if (is_new) position->second = std::make_shared<Entry>();
  const std::shared_ptr<Entry> entry = position->second;
  if (is_new) tasks_.spawn(keep_report(key, entry));
  if (!entry->is_ready) co_await entry->result.wait_for_change(link_.get_runtime(), deadline);
  co_return entry->is_ready ? entry->result.get_value() : hide_details(absl::DeadlineExceededError(""));
}

Task<> LeaderReporter::keep_report(Key key, std::shared_ptr<Entry> entry) {
  const auto [tenant, length] = key;
  const TimePoint deadline = link_.get_runtime().now() + kFetchTimeout;
  const Result<std::string> report =
      co_await (length == 0s ? fetch_service(tenant, deadline) : fetch_record(tenant, length, deadline));
  entry->is_ready = true;
  entry->result.set_value(report.ok() ? report : hide_details(report.status()));
  co_await sleep_for(link_.get_runtime(), report.ok() && length > 0s ? kRecordLifetime : kServiceLifetime);
  entries_.erase(key);
}

Task<Result<std::string>> LeaderReporter::fetch_service(TenantId tenant, TimePoint deadline) {
  const auto overview = co_await link_.call_controller(control::GetTenantOverview{tenant}, kFetchTimeout, deadline);
  if (!overview.ok()) co_return overview.status();
  const auto credit = co_await link_.call_controller(control::GetTenantCredit{tenant}, kFetchTimeout, deadline);
  Json result = describe_tenant_overview(overview->tenant);
  result["burst_seconds"] = to_seconds(overview->tenant.policy.burst);
  result["quota_bytes"] = to_json_or_null(overview->tenant.quota_bytes);
  result["credit_units"] = credit.ok() && credit->credit_units ? Json(std::llround(*credit->credit_units)) : Json();
  result["window_seconds"] = to_seconds(overview->window);
  co_return result.dump(2) + "\n";
}

Task<Result<std::string>> LeaderReporter::fetch_record(TenantId tenant, Duration length, TimePoint deadline) {
  const Duration now = link_.get_runtime().get_wall_time().time_since_epoch();
  const control::GetServiceHistory request{.range = {std::max(now - length, Duration{}), now}, .tenant = tenant};
  const Result<ServiceHistory> history = co_await link_.call_controller(request, kFetchTimeout, deadline);
  if (!history.ok()) co_return history.status();
  const Tenant* entry = gateway_.get_tenants().find_tenant(tenant);
  co_return describe_service_history(entry == nullptr ? "" : entry->name, *history).dump(2) + "\n";
}

}  // namespace tierq::monitoring
