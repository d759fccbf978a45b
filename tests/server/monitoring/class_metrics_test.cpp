#include <gmock/gmock.h>

#include "server/monitoring/cluster_metrics.h"

namespace tierq::monitoring {
namespace {

using testing::HasSubstr;

TEST(ClassMetricsTest, TheDefaultClassHasWhatTheOthersLeave) {
  Overview overview;
  overview.tenants.push_back({.name = "web",
                              .policy = {.limit = 400, .classes = {{.name = "batch", .limit = ClassRate{0.25, true}}}},
                              .totals = {.service = 50, .classes = {{.service = 30}}}});
  const std::string text = format_tenant_metrics(overview);
  EXPECT_THAT(text, HasSubstr("class_served_units_total{tenant=\"web\",traffic_class=\"batch\"} 30\n"));
  EXPECT_THAT(text, HasSubstr("class_served_units_total{tenant=\"web\",traffic_class=\"default\"} 20\n"));
  EXPECT_THAT(text, HasSubstr("class_limit_units_per_second{tenant=\"web\",traffic_class=\"batch\"} 100\n"));
}

}  // namespace
}  // namespace tierq::monitoring
