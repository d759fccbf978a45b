#include "cli/config/tenant_file.h"

#include <gmock/gmock.h>

namespace tierq::config {
namespace {

using testing::HasSubstr;

Result<std::vector<TenantDefinition>> parse_text(std::string_view text, double capacity = 1000) {
  return parse_tenant_file(text, "tenants.toml", {.capacity = capacity});
}

std::string get_error(std::string_view text) { return get_message(parse_text(text).status()); }

TEST(TenantFileTest, CompletesEveryPolicyFromTheDefaults) {
  const auto tenants = parse_text(
      "\xEF\xBB\xBF[defaults]\r\ntier = 'Bronze'\r\nlimit = 500\r\n\r\n"
      "[[tenant]]\r\nname = 'plain'\r\n"
      "[[tenant]]\r\nname = 'web'\r\ntier = 'gold'\r\nreservation = '10%'\r\nlimit = 'None'\r\nweight = 2.5\r\n"
      "[[tenant]]\r\nname = 'logs'\r\nreservation = 20\r\nlimit = '30@4KiB'\r\nburst = '5s'\r\n");
  ASSERT_TRUE(tenants.ok()) << tenants.status();
  ASSERT_EQ(tenants->size(), 3);
  EXPECT_EQ(tenants->at(0).name, "plain");
  EXPECT_EQ(tenants->at(0).policy, (TenantPolicy{.tier = Tier::kBronze, .limit = 500}));
  EXPECT_EQ(tenants->at(1).policy, (TenantPolicy{.tier = Tier::kGold, .reservation = 100, .weight = 2.5}));
  EXPECT_EQ(tenants->at(2).policy, (TenantPolicy{.tier = Tier::kBronze, .reservation = 20, .limit = 30, .burst = 5s}));
}

TEST(TenantFileTest, ReadsTrafficClasses) {
  const std::string head = "[[tenant]]\nname = 'web'\nreservation = 100\n[[tenant.class]]\nname = 'ui'\n";
  EXPECT_THAT(parse_text(head + "reservation = '50%'\nweight = 2\nlimit = 80\n").value().at(0).policy.classes,
              testing::ElementsAre(TrafficClass{"ui", {0.5, true}, 2, ClassRate{80}}));
  EXPECT_THAT(get_error(head + "reservation = 101\n"), HasSubstr("above the tenant's reservation of 100"));
  EXPECT_THAT(get_error(head + "[[tenant.class]]\nname = 'ui'\n"), HasSubstr("another class"));
}

TEST(TenantFileTest, AnUnchangedPercentageFollowsTheInstalledCapacityButNoOutage) {
  TenantFileBaseline baseline;
  baseline.tenants["web"] = {
      "web", {.reservation = 100, .limit = 200}, {.reservation_text = "10%", .limit_text = "20%"}};
  const auto apply_file = [&](const std::string& reservation, double capacity, double full_capacity) {
    baseline.full_capacity = full_capacity;
    const std::string text = "[[tenant]]\nname = 'web'\nlimit = '20%'\nreservation = " + reservation;
    return parse_tenant_file(text, "tenants.toml", {.capacity = capacity}, baseline).value().at(0).policy;
  };
  EXPECT_EQ(apply_file("'10%'", 500, 1000), (TenantPolicy{.reservation = 100, .limit = 200}));
  EXPECT_EQ(apply_file("150", 500, 1000), (TenantPolicy{.reservation = 150, .limit = 200}));
  EXPECT_EQ(apply_file("'5%'", 500, 1000), (TenantPolicy{.reservation = 25, .limit = 200}));
  EXPECT_EQ(apply_file("'10%'", 2000, 2000), (TenantPolicy{.reservation = 200, .limit = 400}));
  EXPECT_EQ(apply_file("'10%'", 500, 500), (TenantPolicy{.reservation = 50, .limit = 100}));
}

TEST(TenantFileTest, ErrorsNameTheLineKeyAndValue) {
  EXPECT_THAT(get_error(""), HasSubstr("tenants.toml:1: tenant: this key is required"));
  EXPECT_THAT(get_error("[[tenant]]\nweight = 2"), HasSubstr(":1: tenant[0].name: this key is required"));
  EXPECT_THAT(get_error("[[tenant]]\n[[tenant.class]]\nname = 'a'"), HasSubstr("tenant[0].name: this key is required"));
  EXPECT_THAT(get_error("[[tenant]]\nname = 'a'\nlimits = 2"), HasSubstr(":3: unknown key tenant[0].limits"));
  EXPECT_THAT(get_error("[[tenant]]\nname = 'a b'"), HasSubstr(R"(:2: tenant[0].name = "a b": tenant name)"));
  EXPECT_THAT(get_error("[[tenant]]\nname = 'a'\nlimit = '1,000'"), HasSubstr(R"(:3: tenant[0].limit = "1,000")"));
  EXPECT_THAT(get_error("[[tenant]]\nname = 'a'\n[[tenant]]\nname = 'a'"),
              HasSubstr(R"(:4: tenant[1].name = "a": tenants.toml:1: tenant[0] has the same name)"));
  EXPECT_THAT(get_error("defaults.limit = 5\n[[tenant]]\nname = 'a'\nreservation = 6"),
              HasSubstr(R"(:3: tenant[0].name = "a": limit = 5 is below reservation = 6 I/O units/s)"));
}

TEST(TenantFileTest, RefusesAPercentageOfNoCapacity) {
  EXPECT_THAT(get_message(parse_text("[[tenant]]\nname = 'a'\nreservation = '5%'", 0).status()),
              HasSubstr("no node is up"));
}

}  // namespace
}  // namespace tierq::config
