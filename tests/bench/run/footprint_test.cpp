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

TEST(CheckMemory, CountsStoredDataUnlessItIsOnADisk) {
  const std::string text = "nodes = 18\n[data]\ncold_per_node = '30GB'\ncold_size_scale = 1";
  EXPECT_THAT(check_text(text), HasSubstr("raise data.size_scale or data.cold_size_scale"));
  EXPECT_THAT(check_text(text, Deployment::kProcessesOnTmpfs), HasSubstr("stored data"));
  EXPECT_EQ(check_text(text, Deployment::kProcessesOnDisk), "");
}

}  // namespace
}  // namespace tierq::bench
