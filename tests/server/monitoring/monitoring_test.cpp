#include <gmock/gmock.h>

#include <boost/asio/read.hpp>
#include <boost/asio/write.hpp>

#include "runtime/real/real_runtime.h"
#include "runtime/tcp/address.h"
#include "server/monitoring/cluster_metrics.h"
#include "server/monitoring/monitoring_server.h"
#include "server/monitoring/status_view.h"

namespace tierq::monitoring {
namespace {

using testing::HasSubstr;

TEST(MonitoringServerTest, HealthCheckFailsWhileTheEventLoopDoesNotRun) {
  RealRuntime runtime;
  const auto server = MonitoringServer::start({}, runtime, {});
  ASSERT_TRUE(server.ok()) << server.status();

  boost::asio::io_context context;
  boost::asio::ip::tcp::socket socket(context);
  socket.connect(*resolve_address((*server)->get_address()));
  boost::asio::write(socket, boost::asio::buffer(std::string_view("GET /healthz HTTP/1.0\r\n\r\n")));
  std::string response;
  boost::system::error_code error;
  boost::asio::read(socket, boost::asio::dynamic_buffer(response), error);
  EXPECT_THAT(response, testing::AllOf(HasSubstr(" 503 "), HasSubstr("event loop does not respond")));

  EXPECT_THAT(get_message(MonitoringServer::start({.listen_address = (*server)->get_address()}, runtime, {}).status()),
              HasSubstr("cannot listen on"));
}

TEST(TenantMetricsTest, NamesStayText) {
  const Overview overview{.tenants = {{.name = "a\"} 1\n\\"}}};
  EXPECT_THAT(format_tenant_metrics(overview), HasSubstr(R"(tierq_tenant_weight{tenant="a\"} 1\n\\"} 1)"));
}

TEST(HealthTest, LevelFollowsTheWorstProblem) {
  ClusterStatus status{.group_count = 10, .groups_by_missing_count = {10}, .gateway_count = 1};
  EXPECT_EQ(format_health(status), "healthy");
  EXPECT_EQ(explain_idle_repair(status), "no backlog");

  EXPECT_EQ(
      format_health({.group_count = 1, .unchecked_slot_count = 9, .groups_by_missing_count = {1}, .gateway_count = 1}),
      "warning: 9 group members catching up");

  status.down_node_count = 1;
  status.groups_by_missing_count = {4, 5, 1};
  status.slow_disks.resize(2);
  EXPECT_EQ(format_health(status), "warning: 1 node down; 6 groups with reduced redundancy; 2 disks slow");
  EXPECT_THAT(explain_idle_repair(status), HasSubstr("out_timeout"));

  EXPECT_EQ(format_health({.group_count = 3, .groups_by_missing_count = {0, 0, 0, 1, 2}, .gateway_count = 1}),
            "critical: 2 groups with too few shards to read; 1 group without redundancy");
  EXPECT_EQ(
      format_health({.is_degraded = true, .shedding = {"scrub", "rebalance"}, .group_count = 1, .gateway_count = 1}),
      "critical: reservations exceed 80% of the capacity, shedding scrub, rebalance");
}

}  // namespace
}  // namespace tierq::monitoring
