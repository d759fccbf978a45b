#include <fmt/format.h>

#include "control/client/tenant_change.h"
#include "net/http/text.h"
#include "server/controller/controller.h"
#include "server/monitoring/cluster_metrics.h"
#include "server/monitoring/overview_view.h"
#include "server/monitoring/route.h"

namespace tierq::monitoring {
namespace {

constexpr std::uint32_t kDefaultTenantCount = 25;

// These files contain ASCII only.
// clang-format off
constexpr char kPage[] = {
#embed "dashboard/index.html"
, 0};
constexpr char kStyle[] = {
#embed "dashboard/dashboard.css"
, 0};
constexpr char kMainScript[] = {
#embed "dashboard/dashboard.js"
, 0};
constexpr char kChartScript[] = {
#embed "dashboard/chart.js"
, 0};
constexpr char kFormatScript[] = {
#embed "dashboard/format.js"
, 0};
// clang-format on

Result<OverviewQuery> parse_query(std::string_view text) {
  OverviewQuery query{.max_tenant_count = kDefaultTenantCount, .with_nodes_and_history = true};
  while (!text.empty()) {
    std::string_view encoded = http::consume_token(text, '&');
    const std::string_view name = http::consume_token(encoded, '=');
    const std::optional<std::string> value = http::decode_query_component(encoded);
    const std::optional<std::uint64_t> count = http::parse_unsigned(encoded);
    const std::optional<TenantOrder> order = parse_tenant_order(encoded);
    if (name == "filter" && value) {
      query.name_filter = *value;
    } else if (name == "count" && count && *count <= kMaxOverviewTenantCount) {
      query.max_tenant_count = static_cast<std::uint32_t>(*count);
    } else if (name == "sort" && order) {
      query.order = *order;
    } else {
      return absl::InvalidArgumentError(
          fmt::format("invalid parameter {:?}: expected filter=TEXT, count=0..{} or sort={}", name,
                      kMaxOverviewTenantCount, fmt::join(kTenantOrderNames, "|")));
    }
  }
  return query;
}

Task<Result<Renderer>> collect_overview(Controller& controller, std::string query_text) {
  const Result<OverviewQuery> query = parse_query(query_text);
  if (!query.ok()) co_return query.status();
  Result<Overview> overview = co_await controller.fetch_overview(*query);
  if (!overview.ok()) co_return overview.status();
  co_return [overview = std::move(*overview)] {
    return describe_overview(overview).dump(-1, ' ', false, Json::error_handler_t::replace);
  };
}

Task<Result<Renderer>> collect_readiness(Controller& controller, std::string /*query*/) {
  co_return render_readiness(co_await controller.check_readiness());
}

Task<Result<Renderer>> collect_cluster_metrics(Controller& controller, std::string /*query*/) {
  const bool is_ready = (co_await controller.check_readiness()).ok();
  Result<Overview> result = co_await controller.wait_for_overview({.with_nodes_and_history = true});
  if (is_busy(result.status())) co_return result.status();
  co_return [is_ready, overview = std::move(result)] { return format_cluster_metrics(overview, is_ready); };
}

Task<Result<Renderer>> collect_tenant_metrics(Controller& controller, std::string /*query*/) {
  Result<Overview> result =
      co_await controller.wait_for_overview({.max_tenant_count = kMaxTenantCount, .order = TenantOrder::kName});
  if (is_busy(result.status())) co_return result.status();
  co_return [overview = std::move(result)] { return format_tenant_metrics(overview); };
}

}  // namespace

std::vector<Route> make_routes(Controller& controller) {
  constexpr std::string_view kScriptType = "text/javascript";
  const auto bind_controller = [&](auto collect) { return std::bind_front(collect, std::ref(controller)); };
  return {make_constant_route("/", "text/html; charset=utf-8", kPage),
          make_constant_route("/dashboard.css", "text/css", kStyle),
          make_constant_route("/dashboard.js", kScriptType, kMainScript),
          make_constant_route("/chart.js", kScriptType, kChartScript),
          make_constant_route("/format.js", kScriptType, kFormatScript),
          {"/readyz", kTextType, bind_controller(collect_readiness)},
          {"/metrics", kMetricsType, bind_controller(collect_cluster_metrics)},
          {"/metrics/tenants", kMetricsType, bind_controller(collect_tenant_metrics), /*needs_token=*/true},
          {"/api/overview", "application/json", bind_controller(collect_overview), /*needs_token=*/true}};
}

}  // namespace tierq::monitoring
