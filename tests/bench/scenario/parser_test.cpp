#include "bench/scenario/parser.h"

#include <gmock/gmock.h>

namespace tierq::scenario {
namespace {

using testing::HasSubstr;

// Three lines, so that the text of a test starts at line 4.
Result<Scenario> parse_with_header(const std::string& text) {
  return parse_scenario("duration = \"60s\"\n[cluster]\nnodes = 12\n" + text, "test.toml");
}

TEST(ScenarioParser, ReadsTrafficClassesAsGroupsWithAnOwner) {
  const auto parse_classes = [](const std::string& text) {
    return parse_with_header("[[tenants]]\nname = 'web'\ncount = 2\nreservation = 400\n[[tenants.classes]]\n" + text);
  };
  const Scenario scenario = parse_classes("name = 'ui'\nreservation = '25%'\nlimit = 300\nload = 50\n").value();
  ASSERT_EQ(scenario.groups.size(), 2);
  EXPECT_EQ(scenario.groups[1].owner_index, 0);
  EXPECT_EQ(scenario.groups[1].count, 2);
  EXPECT_EQ(scenario.groups[1].load, 50);
  EXPECT_EQ(scenario.groups[1].policy, (TenantPolicy{.reservation = 100, .limit = 300}));
  const auto get_error = [&](const std::string& text) { return get_message(parse_classes(text).status()); };
  EXPECT_THAT(get_error("name = 'ui'\nreservation = 500\n"), HasSubstr("test.toml:9: "));
  EXPECT_THAT(get_error("name = 'default'\n"), HasSubstr("expected a name other than"));
  EXPECT_THAT(get_error("name = 'ui'\nlist_fraction = 0.1\n"), HasSubstr("cannot list"));
}

TEST(ScenarioParser, ReadsEveryKey) {
  const auto scenario = parse_with_header(R"(disks_per_node = 10
gateways = 3
scatter_width = 10
out_timeout = "2s"
[disk]
io_time = "0.9ms"
bandwidth = "40960kB/s"
[data]
cold_per_node = "20GB"
size_scale = 256
[[tenants]]
name = "web"
count = 200
tenant_skew = 1.0
tier = "gold"
reservation = "30%"
limit = 50000
burst = "2s"
weight = 4
load = "28%"
on_off = ["2s", "8s"]
start = "1s"
stop = "50s"
read_fraction = 0.8
delete_fraction = 0.1
sizes = { "4KiB" = 0.75, "1MiB" = 0.25 }
keys = 100000
key_skew = 0.5
gateways = 1
timeout = "1s"
retry = "immediate"
[[events]]
at = "20s"
action = "kill"
count = "all"
duration = "1s"
disk_state = "stale"
repeat = 5
interval = "4s"
same_targets = true
[[events]]
at = "1s"
action = "clock_skew"
role = "gateway"
offset = "-30s"
[[events]]
at = "2s"
action = "set_tenants"
name = "web"
reservation = "10%"
limit = "none"
)");
  ASSERT_TRUE(scenario.ok()) << scenario.status();
  EXPECT_EQ(scenario->name, "test");
  EXPECT_EQ(scenario->gateway_count, 3);
  EXPECT_EQ(scenario->scatter_width, 10);
  EXPECT_EQ(scenario->out_timeout, 2s);
  EXPECT_EQ(scenario->cold_bytes_per_node, 20'000'000'000);
  EXPECT_DOUBLE_EQ(scenario->get_capacity(), 120'000);

  const TenantGroup& group = scenario->groups.at(0);
  EXPECT_EQ(group.policy.tier, Tier::kGold);
  EXPECT_DOUBLE_EQ(group.policy.reservation, 36'000);
  EXPECT_EQ(group.policy.limit, 50'000);
  EXPECT_EQ(group.policy.burst, 2s);
  EXPECT_DOUBLE_EQ(group.load, 33'600);
  EXPECT_EQ(group.on_off->off_time, 8s);
  EXPECT_EQ(group.stop, 50s);
  EXPECT_EQ(group.sizes.at(1).modeled_size, kMiB);
  EXPECT_EQ(group.gateway_count, 1);
  EXPECT_EQ(group.retry, RetryMode::kImmediate);

  EXPECT_EQ(scenario->events.at(0).count, std::nullopt);
  EXPECT_EQ(scenario->events.at(0).disk_state, DiskState::kStale);
  EXPECT_EQ(scenario->events.at(1).offset, -30s);
  EXPECT_EQ(list_steps(*scenario).size(), 12);
  const TenantPolicy changed = list_group_policies(*scenario, 0).at(1).policy;
  EXPECT_DOUBLE_EQ(changed.reservation, 12'000);
  EXPECT_EQ(changed.limit, std::nullopt);
  EXPECT_EQ(changed.weight, 4);
}

TEST(ScenarioParser, NamesTheLineKeyAndValueOfAnError) {
  const std::string tenant = "[[tenants]]\nname = \"a\"\n";
  const std::string event = "[[events]]\nat = \"1s\"\n";
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"gatways = 2", "test.toml:4: unknown key cluster.gatways"},
      {"out_timeout = 2", "test.toml:4: cluster.out_timeout = 2: expected a duration with a unit"},
      {"scatter_width = 7", "test.toml:4: cluster.scatter_width = 7"},
      {"[disk]\nbandwidth = \"200MB\"", "test.toml:5: disk.bandwidth = \"200MB\""},
      {"[[tenants]]\nload = 1", "test.toml:4: tenants[0].name: this key is required"},
      {tenant + tenant, "test.toml:7: tenants[1].name = \"a\": another tenant group"},
      {tenant + "reservation = 0.3", "test.toml:6: tenants[0].reservation = 0.3: a rate below 1 needs a unit"},
      {tenant + "reservation = '0.5 units/s'\nlimit = '0.3 units/s'", "test.toml:7: tenants[0].limit"},
      {tenant + "reservation = 10\nlimit = 5", "test.toml:7: tenants[0].limit = 5: the limit of 5"},
      {tenant + "reservation = \"101%\"", "test.toml:6: tenants[0].reservation = \"101%\""},
      {tenant + "load = \"lots\"", "test.toml:6: tenants[0].load = \"lots\""},
      {tenant + "weight = 0", "test.toml:6: tenants[0].weight = 0"},
      {tenant + "delete_fraction = 0.2", "test.toml:6: tenants[0].delete_fraction = 0.2: with read_fraction = 0.9"},
      {tenant + "sizes = { \"4KiB\" = 0.5 }", "test.toml:6: tenants[0].sizes: the shares sum to 0.5"},
      {tenant + "sizes = { \"4\" = 1 }", "test.toml:6: tenants[0].sizes.4 = 1: expected a size with a unit"},
      {tenant + "on_off = [\"1s\"]", "test.toml:6: tenants[0].on_off"},
      {tenant + "start = \"5s\"\nstop = \"5s\"", "test.toml:7: tenants[0].stop = \"5s\""},
      {"gateways = 2\n" + tenant + "gateways = 3", "test.toml:7: tenants[0].gateways = 3: the cluster has only 2"},
      {event + "action = \"explode\"", "test.toml:6: events[0].action = \"explode\": expected one of: kill"},
      {event + "action = \"kill\"\ncount = 13", "test.toml:7: events[0].count = 13: the cluster has only 12 nodes"},
      {event + "action = \"kill\"\nfactor = 2", "test.toml:7: unknown key events[0].factor"},
      {event + "action = \"kill\"\nrepeat = 2", "events[0].interval: this key is required"},
      {event + "action = \"kill\"\ndisk_state = \"empty\"", "test.toml:7: events[0].disk_state = \"empty\""},
      {event + "action = \"kill\"\nrole = \"controller\"\ncount = 3\nduration = \"1s\"\ndisk_state = \"empty\"",
       "test.toml:10: events[0].disk_state = \"empty\": a majority of the 5 controllers"},
      {event + "action = \"slow_disk\"\nrole = \"client\"", "test.toml:7: events[0].role = \"client\""},
      {event + "action = \"slow_network\"", "at least one of the keys round_trip and loss"},
      {event + "action = \"slow_network\"\nloss = 1", "test.toml:7: events[0].loss = 1"},
      {event + "action = \"corrupt\"\nduration = \"1s\"", "test.toml:7: events[0].duration = \"1s\""},
      {event + "action = \"add_nodes\"\ncount = \"all\"", "test.toml:7: events[0].count = \"all\""},
      {event + "action = \"set_tenants\"\nname = \"b\"\nweight = 2", "test.toml:7: events[0].name = \"b\""},
      {tenant + "limit = 5\n" + event + "action = \"set_tenants\"\nname = \"a\"\nreservation = 6",
       "test.toml:11: events[0].reservation = 6"},
      {"[[events]]\nat = \"61s\"\naction = \"kill\"", "test.toml:5: events[0].at = \"61s\""},
  };
  for (const auto& [text, expected] : cases) {
    EXPECT_THAT(get_message(parse_with_header(text).status()), HasSubstr(expected)) << text;
  }
}

TEST(ScenarioParser, CountsAddedNodesAsTargets) {
  const auto scenario = parse_with_header(R"(
[[events]]
at = "2s"
action = "pause"
count = 14
[[events]]
at = "1s"
action = "add_nodes"
count = 2
)");
  EXPECT_TRUE(scenario.ok()) << scenario.status();
}

TEST(ScenarioParser, ReadsChoicesInAnyLetterCase) {
  const auto scenario = parse_with_header("[[tenants]]\nname = 'web'\nload = 5\nkeys = 10\ntier = 'GOLD'\n");
  ASSERT_TRUE(scenario.ok()) << scenario.status();
  EXPECT_EQ(scenario->groups.at(0).policy.tier, Tier::kGold);
}

TEST(ScenarioParser, ReadsAByteOrderMarkAndCarriageReturns) {
  const auto scenario = parse_scenario(
      "\xEF\xBB\xBF"
      "duration = \"1s\"\r\n\r\n[cluster]\r\nnodes = 9\r\n",
      "test.toml");
  ASSERT_TRUE(scenario.ok()) << scenario.status();
  EXPECT_EQ(scenario->node_count, 9);
}

TEST(ScenarioParser, ReadsTheShippedScenarios) {
  int file_count = 0;
  for (const auto& entry : std::filesystem::directory_iterator(SCENARIO_DIRECTORY)) {
    EXPECT_EQ(read_scenario_file(entry.path()).status(), absl::OkStatus());
    ++file_count;
  }
  EXPECT_GE(file_count, 3);
}

}  // namespace
}  // namespace tierq::scenario
