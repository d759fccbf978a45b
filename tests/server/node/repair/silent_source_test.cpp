#include "server/node/cluster_fixture.h"
#include "storage/protocol/node_health.h"
#include "storage/protocol/shard_reader.h"

namespace tierq {
namespace {

using SilentSourceTest = ClusterFixture;

// After one of these silences, the read's own check of its source replaces the connection, and so ends the read's call.
TEST_F(SilentSourceTest, ARepairReadEndsWithTheConnectionToItsOnlySource) {
  constexpr NodeId kSource = 0;
  start_cluster();
  const Bytes key = make_tenant_key(tenant_, "object");
  const Record record{.layout = Layout::for_size(1)};
  for (Duration silence = 1s; silence <= 3s; silence += 100ms) {
    SimProcess& process = cluster_->add_client();
    rpc::Client client(process, cluster_->get_access().cluster_secret);
    MapClient maps(client, cluster_->get_access());
    run_for(1s);
    cluster_->isolate_process(process);
    EXPECT_FALSE(run_task(rpc::call(maps.get_node_peer(kSource), GetNodeStats{}, process.now() + 1ms)).ok());
    for (const TimePoint end_time = process.now() + silence; process.now() < end_time; run_for(100ms))
      check_node_responsive(maps, kSource);

    ShardReader reader(maps);
    const Result<Shard> shard =
        run_task(reader.read_shard({key, record, 0}, 0, {{.location = {0, {kSource, 0}}}},
                                   {.io_class = IoClass::kRepair, .deadline = process.now() + 1min}));
    EXPECT_TRUE(absl::IsUnavailable(shard.status())) << shard.status();
    cluster_->heal_partitions();
  }
}

}  // namespace
}  // namespace tierq
