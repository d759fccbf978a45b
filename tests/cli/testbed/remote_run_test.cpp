#include "cli/testbed/remote_run.h"

#include <gmock/gmock.h>

#include "base/config/files.h"
#include "bench/run/small_scenario.h"
#include "cli/cluster/local_cluster.h"
#include "cli/cluster/port_allocator.h"
#include "cli/testbed/host.h"

namespace tierq::bench {
namespace {

using testing::HasSubstr;

TEST(FindLostProcesses, ReportsOnlyThoseThatFellSilentForGoodInTheMeasuredTime) {
  const history::Samples samples{.nodes = {{{.time = 1s}, {.time = 40s}}, {{.time = 5s}}, {{.time = 31s}}, {}},
                                 .gateways = {{{.time = 39s}}, {{.time = 1s}, {.time = 4s}}},
                                 .status = {{.time = 40s}}};
  const std::vector<history::Fault> faults = find_lost_processes(samples, 30s);
  ASSERT_EQ(faults.size(), 2);
  EXPECT_EQ(faults[0].role, Role::kGateway);
  EXPECT_EQ(faults[0].interval.begin, 4s);
  EXPECT_EQ(faults[1].role, Role::kNode);
  EXPECT_THAT(faults[1].targets, testing::ElementsAre(1));
  EXPECT_EQ(faults[1].interval.begin, 5s);
  EXPECT_EQ(faults[1].interval.end, history::kForever);
}

TEST(RemoteRun, UsesEachGeneratorForOneRun) {
  const auto directory = ScratchDirectory::create({std::filesystem::temp_directory_path()}, 0);
  ASSERT_TRUE(directory.ok()) << directory.status();
  RemoteRun run{.scenario = make_small_scenario("2s", "")};
  config::LocalClusterConfig config{.node_count = run.scenario.node_count, .gateway_count = 2, .test_mode = true};
  apply_scenario(run.scenario, config.node, config.controller);
  RealRuntime runtime("test");
  PortAllocator ports(runtime.get_random().draw_bits());
  const std::filesystem::path secret_file = directory->get_path() / "client-secret";
  const auto cluster = LocalCluster::start(runtime, directory->get_path() / "cluster", config,
                                           {.program = TIERQ_PROGRAM, .die_with_parent = true});
  ASSERT_TRUE(cluster.ok()) << cluster.status();
  run.access = (*cluster)->get_access();
  ASSERT_TRUE(config::write_private_file(secret_file, run.access.cluster_secret).ok());

  std::vector<Process> generators;
  for (std::uint16_t index = 0; index < 2; ++index) {
    run.gateway_addresses.push_back((*cluster)->get_address({ProcessRole::kGateway, index}));
    run.client_addresses.push_back(format_loopback_address(ports.allocate_port().value()));
    generators.push_back(Process::spawn({.arguments = {TIERQ_PROGRAM, "load-generator", "--listen",
                                                       run.client_addresses.back(), "--secret-file", secret_file},
                                         .log_file = directory->get_path() / "generators.log",
                                         .die_with_parent = true})
                             .value());
  }
  run.scenario.client_count = 2;

  const Result<history::RunRecord> record = run_on_remote_cluster(run, {});
  ASSERT_TRUE(record.ok()) << record.status();
  EXPECT_TRUE(record->faults.empty());
  EXPECT_NE(record->tenants[0].client, record->tenants[1].client);
  expect_promise_held(*record, "saved");
  EXPECT_THAT(get_message(run_on_remote_cluster(run, {}).status()), HasSubstr("has been used by another run"));
  for (Process& generator : generators) {
    generator.send_signal(SIGKILL);
    generator.wait_for_exit(10s);
  }
}

}  // namespace
}  // namespace tierq::bench
