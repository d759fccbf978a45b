// Recoveries of clusters that have the format of 0.6.0.
#include "control/client/messages.h"
#include "control/client/recovery_messages.h"
#include "server/controller/log/control_state.h"
#include "server/node/startup/rollback_fixture.h"

namespace tierq {
namespace {

// Refuses what version 0.6.0 cannot decode.
class PlainLogSink final : public LogSink {
 public:
  bool apply_entry(std::string_view entry) override { return is_plain(wire::decode<StateChange>(entry)); }
  bool apply_snapshot(std::string_view snapshot) override { return is_plain(decode_snapshot(snapshot)); }
  void reset_state() override {}

 private:
  static bool is_plain(const auto& value) { return value && !wire::needs_format4(*value); }
};

class EarlierRecoveryTest : public RollbackTest {
 protected:
  EarlierRecoveryTest() { config_.controller.initial_format_version = kPreviousFormatVersion; }

  // What the controllers of this release write to an empty etcd.
  campaign::ConsensusSnapshot make_new_state() {
    SimCluster cluster({}, *policy_);
    for (std::size_t index = 0; index < cluster.get_controller_count(); ++index)
      expect_ok(cluster.restart_process(cluster.get_controller_process(index)));
    cluster.get_simulator().run_for(2s);
    EXPECT_TRUE(cluster.find_leader());
    return cluster.get_consensus().get_entries();
  }

  // Sends the heartbeat of a node of 0.6.0 that has the current versions, and has reserved `reserved_epoch`.
  Status send_earlier_heartbeat(std::uint64_t reserved_epoch) {
    const control::GetServedVersions::Reply versions = call_node(0, control::GetServedVersions{}).value();
    control::Heartbeat heartbeat{
        .identity = {.id = 0, .address = cluster_->get_node_address(0)},
        .process_id = fetch_map().nodes[0].process_id,
        .map_cursor = versions.map_cursor,
        .report = {.stored_tenants = StoredTenants{versions.tenant_cursor}, .prepared_version = reserved_epoch}};
    heartbeat.map_cursor.incarnation_id.reset();
    heartbeat.report.stored_tenants->cursor.incarnation_id.reset();
    rpc::Peer& leader =
        cluster_->get_rpc_client().get_peer(cluster_->get_controller(cluster_->find_leader().value()).get_address());
    return run_task(rpc::call(leader, heartbeat, cluster_->get_simulator().now() + 1s)).status();
  }
};

// That release numbered the recovered table apart from the map, so the table's version can be below the reserved epoch.
TEST_F(EarlierRecoveryTest, AnEpochThatANodeOfRelease6HasReservedIsComparedOnlyWithTheMap) {
  restore_stopped_cluster({});
  const RecoveryResult result = expect_recovery();
  ASSERT_GT(fetch_map().epoch, result.epoch);
  expect_ok(send_earlier_heartbeat(fetch_map().epoch));
}

TEST_F(EarlierRecoveryTest, AnEpochThatANodeOfRelease6HasReservedIsRefusedByAStateWithoutIt) {
  EXPECT_FALSE(send_earlier_heartbeat(1'000'000).ok());
}

TEST_F(EarlierRecoveryTest, AControllerOfRelease6CanFollowTheLogAfterALossOfEtcd) {
  restore_stopped_cluster(make_new_state());
  expect_recovery();
  SimProcess& process = cluster_->add_client();
  const std::unique_ptr<ConsensusStore> store = cluster_->get_consensus().connect(process);
  PlainLogSink sink;
  ReplicatedLog log(process, *store, config_.controller.key_prefix, sink);
  expect_ok(run_task(log.catch_up()));
}

TEST_F(EarlierRecoveryTest, TheIncarnationOutlastsTheRetainedTerms) {
  restore_stopped_cluster({});
  const std::uint64_t incarnation_id = expect_recovery().incarnation_id;
  expect_ok(run_task(cluster_->get_admin().finalize_upgrade()));
  const Bytes backup = fetch_backup().value();
  for (std::size_t count = 0; count < Lineage::kMinRetainedTermCount; ++count) {
    expect_ok(cluster_->restart_process(cluster_->get_controller_process(cluster_->find_leader().value())));
    expect_ok(run_task(cluster_->get_admin().set_rebalance_paused(false)));
  }
  EXPECT_EQ(mistakes_->recover_state().value().incarnation_id, incarnation_id);
  restore_stopped_cluster({});
  expect_recovery(backup);
}

}  // namespace
}  // namespace tierq
