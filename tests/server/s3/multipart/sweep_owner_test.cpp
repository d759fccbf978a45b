#include <fmt/format.h>

#include "server/s3/cluster_service_fixture.h"
#include "server/s3/s3_server.h"

namespace tierq::s3 {
namespace {

constexpr Duration kMaxRoundInterval = kPartSweepInterval * 5 / 4 + 1min;

class SweepOwnerTest : public ServiceTest {
 protected:
  // The listings of the tenants' parts within `duration`.
  std::size_t count_sweeps(Duration duration) {
    std::size_t count = 0;
    store.get_delay = [&count](MemoryObjectService::Step step, const Bytes& key) {
      count += step == MemoryObjectService::Step::kList && key == kPartKeyPrefix ? 1 : 0;
      return 1ms;
    };
    simulator.run_for(duration);
    store.get_delay = [](MemoryObjectService::Step /*step*/, const Bytes& /*key*/) { return 1ms; };
    return count;
  }
};

TEST_F(SweepOwnerTest, OneOfTwoGatewaysSweepsEachIdleTenantDaily) {
  EXPECT_EQ(count_sweeps(kFullSweepInterval), 2);
  EXPECT_EQ(count_sweeps(kFullSweepInterval), 2);
}

TEST_F(SweepOwnerTest, LiveMultipartObjectsCostASweepOnlyTheirPage) {
  store.max_page_size = 1000;
  const auto count_priced_steps = [&] {
    restart_gateway(0);
    restart_gateway(1);
    jobs = {};
    const std::size_t initial_count = store.priced_step_count;
    simulator.run_for(kMaxRoundInterval);
    return store.priced_step_count - initial_count;
  };
  const std::size_t empty_count = count_priced_steps();
  for (int index = 0; index < 20; ++index) upload_multipart_object(fmt::format("/bucket/{}", index), {"part"});
  simulator.run_for(5min);
  EXPECT_EQ(count_priced_steps(), empty_count);
}

using LeaderJobTest = ClusterServiceTest;

TEST_F(LeaderJobTest, TheLeaderGrantsAJobToOneOfManyThreads) {
  int grant_count = 0;
  const JobClaimer::Handlers handlers{
      .take_state = [](TenantId /*tenant*/) { return JobClaimer::JobState{.needs_run = true}; },
      .handle_decision = [&](TenantId /*tenant*/, bool is_granted) -> Task<> {  // NOLINT(*-capturing-lambda-coroutines)
        grant_count += is_granted ? 1 : 0;
        co_return;
      }};
  for (int thread = 0; thread < 8; ++thread) {
    JobClaimer claimer(cluster_->get_gateway_process(0), JobKind::kPartSweep,
                       make_job_environment(cluster_->get_gateway(0)), handlers);
    cluster_->get_simulator().run_task(claimer.run_round({}));
  }
  EXPECT_EQ(grant_count, 1);
}

}  // namespace
}  // namespace tierq::s3
