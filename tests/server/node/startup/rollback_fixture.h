#pragma once

#include <gmock/gmock.h>

#include "server/node/cluster_fixture.h"
#include "storage/campaign/operator_mistakes.h"

namespace tierq {

class RollbackTest : public ClusterFixture {
 protected:
  void SetUp() override {
    config_.node_count = kGroupSize;
    start_and_save_state();
  }

  void start_and_save_state() {
    shorten_collection();
    start_cluster();
    mistakes_.emplace(*cluster_);
    snapshot_ = cluster_->get_consensus().get_entries();
    backup_ = run_task(cluster_->get_admin().fetch_backup()).value();
  }

  void kill_data_path() {
    cluster_->kill_process(cluster_->get_gateway_process(0), CrashKind::kPowerLoss);
    for (NodeId node = 0; node < cluster_->get_node_count(); ++node) kill_node(node, CrashKind::kPowerLoss);
  }

  void restart_data_path() {
    expect_ok(cluster_->restart_process(cluster_->get_gateway_process(0)));
    for (NodeId node = 0; node < cluster_->get_node_count(); ++node) restart_node(node);
  }

  // No process then remembers anything but what is on its disk.
  void restore_stopped_cluster(campaign::ConsensusSnapshot snapshot) {
    kill_data_path();
    mistakes_->restore_consensus(std::move(snapshot), /*restart_controllers=*/true);
    restart_data_path();
  }

  // For a change that too few nodes can store.
  void commit_unconfirmed_change(NodeId node, NodeAction action) {
    EXPECT_THAT(get_message(run_task(cluster_->get_admin().change_node(node, action))),
                testing::HasSubstr("the change is committed"));
  }

  void grow_cluster() {
    while (cluster_->get_node_count() < 2 * kGroupSize) expect_ok(cluster_->add_node().status());
    expect_whole();
    write_all_keys();
    expect_clean(60s);
  }

  void erase_key_space(KeySpace space) {
    for (NodeId node = 0; node < cluster_->get_node_count(); ++node) {
      WriteBatch batch;
      batch.erase_range(make_storage_key(space), get_prefix_end(make_storage_key(space)));
      cluster_->get_node_storage(node).write(std::move(batch), [](const Status& /*status*/) {});
    }
    run_for(100ms);
  }

  Status write_object(TenantId tenant, const Bytes& key = "object", Bytes metadata = {}) {
    auto writer = run_task(get_objects().create_object({tenant, get_deadline()}, key, {10, 10}));
    Status status =
        writer.ok() ? run_task((*writer)->write_stripe(0, Bytes(10, 'x'), get_deadline())) : writer.status();
    return status.ok() ? run_task((*writer)->commit(std::move(metadata), get_deadline())) : status;
  }

  Status head_object(TenantId tenant) {
    return run_task(get_objects().head_object({tenant, get_deadline()}, "object")).status();
  }

  Result<std::vector<Tenant>> rotate_keys() {
    return run_task(cluster_->get_admin().change_tenants({{.action = TenantAction::kRotateKeys, .name = "tenant"}}));
  }

  Status change_tenant(TenantChange change) {
    return run_task(cluster_->get_admin().change_tenants({std::move(change)})).status();
  }

  Result<Tenant> get_tenant(std::string name) { return run_task(cluster_->get_admin().get_tenant(std::move(name))); }
  Result<Bytes> fetch_backup() { return run_task(cluster_->get_admin().fetch_backup()); }

  // The nodes then find what they would after a change of the cluster secret.
  void make_stored_tables_unreadable() {
    WriteBatch batch;
    batch.put(make_storage_key(KeySpace::kFeedJournal, std::uint8_t{1}, std::uint32_t{0}), Bytes(100, 'x'));
    for (NodeId node = 0; node < kGroupSize; ++node)
      cluster_->get_node_storage(node).write(batch, [](const Status& /*status*/) {});
    run_for(100ms);
  }

  std::vector<std::pair<Bytes, Bytes>> dump_stores() {
    std::vector<std::pair<Bytes, Bytes>> entries;
    for (NodeId node = 0; node < cluster_->get_node_count(); ++node) {
      expect_ok(cluster_->get_node_storage(node).scan("A", "Z", [&](std::string_view key, std::string_view value) {
        entries.emplace_back(key, value);
        return true;
      }));
    }
    return entries;
  }

  void expect_stopped_cluster() {
    run_for(5s);
    EXPECT_THAT(get_message(run_task(cluster_->get_admin().get_status()).status()),
                testing::HasSubstr("tierq recover"));
    EXPECT_FALSE(cluster_->get_gateway(0).is_ready());
    EXPECT_TRUE(absl::IsUnavailable(head_object(tenant_)));
    for (NodeId node = 0; node < cluster_->get_node_count(); ++node)
      EXPECT_FALSE(cluster_->get_node(node).get_stats().ok());
    const auto entries = dump_stores();
    run_for(20s);
    EXPECT_TRUE(dump_stores() == entries);
  }

  // Requires a cluster that needs no recovery.
  RecoveryScope select_current_incarnation() {
    return {.incarnation_id = mistakes_->recover_state().value().incarnation_id};
  }

  Status adopt_node(NodeId node) { return run_task(cluster_->get_admin().adopt_node(node)); }

  RecoveryResult expect_recovery(Bytes backup = {}, bool allow_missing_nodes = false, RecoveryScope scope = {}) {
    const Result<RecoveryResult> result =
        mistakes_->recover_state(std::move(backup), allow_missing_nodes, std::move(scope));
    expect_ok(result.status());
    EXPECT_TRUE(result.ok() && result->was_needed);
    expect_ok(cluster_->wait_until_serving());
    read_all_keys();
    return result.value_or(RecoveryResult());
  }

  std::optional<campaign::OperatorMistakes> mistakes_;
  campaign::ConsensusSnapshot snapshot_;
  Bytes backup_;
};

}  // namespace tierq
