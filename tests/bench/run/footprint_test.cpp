#include "bench/run/footprint.h"

#include <gmock/gmock.h>

#include "bench/scenario/parser.h"

namespace tierq::bench {
namespace {

using testing::HasSubstr;

std::string check_text(const std::string& text, Deployment deployment = Deployment::kSimulator) {
  const auto scenario = scenario::parse_scenario("duration = '60s'\n[cluster]\n" + text, "test.toml");
  return get_message(check_memory(scenario.value(), deployment, 128 * kGiB));
}

TEST(CheckMemory, NamesThePartThatDoesNotFit) {
  EXPECT_EQ(check_text("nodes = 1000\n[[tenants]]\nname = 'a'\nload = '60%'"), "");
  EXPECT_THAT(check_text("nodes = 4096\ndisks_per_node = 128"), HasSubstr("524288 disks; lower cluster.nodes"));
  EXPECT_THAT(check_text("nodes = 12\n[[tenants]]\nname = 'a'\nload = '100000%'"),
              HasSubstr("lower the tenants' load"));
}

TEST(CheckMemory, CountsEveryTenantAtEveryGatewayThread) {
  const std::string tenants = "\n[[tenants]]\nname = 'a'\ncount = 50000\nkeys = 100000\nload = 1";
  EXPECT_EQ(check_text("nodes = 12\ngateways = 2" + tenants), "");
  EXPECT_THAT(check_text("nodes = 12\ngateways = 150\ngateway_threads = 8" + tenants),
              HasSubstr("50000 tenants at each of 1200 gateway threads"));
}

TEST(CheckMemory, CountsTheOverwrittenShardsOfASimulation) {
  const std::string text = "nodes = 1000\n[[tenants]]\nname = 'a'\nload = '60%'\nread_fraction = 0";
  EXPECT_THAT(check_text(text), HasSubstr("writes; lower the tenants' keys or load"));
  EXPECT_EQ(check_text(text, Deployment::kProcessesOnDisk), "");
}

TEST(CheckMemory, CountsStoredDataUnlessItIsOnADisk) {
  const std::string text = "nodes = 18\n[data]\ncold_per_node = '30GB'\ncold_size_scale = 1";
  EXPECT_THAT(check_text(text), HasSubstr("raise data.size_scale or data.cold_size_scale"));
  EXPECT_THAT(check_text(text, Deployment::kProcessesOnTmpfs), HasSubstr("stored data"));
  EXPECT_EQ(check_text(text, Deployment::kProcessesOnDisk), "");
}

}  // namespace
}  // namespace tierq::bench
