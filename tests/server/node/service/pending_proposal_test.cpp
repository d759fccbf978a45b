#include "server/node/cluster_fixture.h"
#include "storage/protocol/conditional_writer.h"
#include "storage/protocol/consensus_key.h"

namespace tierq {
namespace {

// The writer of a conditional delete stops between its proposal and its commit.
class PendingProposalTest : public ClusterFixture {
 protected:
  static constexpr const char* kName = "conditional";

  void SetUp() override {
    start_cluster();
    key_ = make_tenant_key(tenant_, kName);
    expect_ok(put_object(std::nullopt));
    maps_.emplace(cluster_->get_rpc_client(), cluster_->get_access());
    run_for(1s);
  }

  void TearDown() override {
    maps_.reset();
    ClusterFixture::TearDown();
  }

  Status put_object(std::optional<Version> expected_version) {
    RequestContext context = make_context();
    context.expected_version = expected_version;
    const auto writer = run_task(get_objects().create_object(context, kName, Layout::for_size(1))).value();
    expect_ok(run_task(writer->write_stripe(0, "x", get_deadline())));
    return run_task(writer->commit({}, get_deadline()));
  }

  Result<Record> head_object() { return run_task(get_objects().head_object(make_context(), kName)); }

  void interrupt_delete() {
    ShardReader shard_reader(*maps_);
    ShardWriter shard_writer(*maps_);
    RecordWriter records(*maps_);
    StripeRestorer restorer(*maps_, shard_reader, shard_writer, records);
    ConditionalWriter writer(*maps_, records, restorer);
    const TimePoint deadline = cluster_->get_simulator().now() + 5s;
    const Lookup base = run_task(writer.read_base(key_, head_object().value().version, deadline)).value();
    const Record record = writer.make_successor(base);
    const ShardRestorer stop_commit = []() -> Task<Status> { co_return absl::CancelledError("the writer stops"); };
    ASSERT_TRUE(absl::IsCancelled(run_task(writer.commit_record(key_, record, base.record, deadline, &stop_commit))));
    expect_ok(head_object().status());
  }

  Version read_promise() {
    const Bytes promise_key = make_promise_key(key_);
    return run_task(look_up_record(*maps_, promise_key, {.deadline = get_deadline()})).value().record.version;
  }

  std::size_t count_stored_entries() {
    const Bytes prefix = make_storage_key(KeySpace::kNodeMetadata, std::string_view("proposal"));
    std::size_t entry_count = 0;
    for (NodeId node = 0; node < cluster_->get_node_count(); ++node) {
      expect_ok(cluster_->get_node_storage(node).scan(prefix, get_prefix_end(prefix),
                                                      [&](auto /*key*/, auto /*value*/) { return ++entry_count > 0; }));
    }
    return entry_count;
  }

  Bytes key_;
  std::optional<MapClient> maps_;
};

TEST_F(PendingProposalTest, NodesCommitItWithinSeconds) {
  interrupt_delete();
  run_for(3s);
  EXPECT_TRUE(absl::IsNotFound(head_object().status()));
  run_for(3s);
  EXPECT_EQ(count_stored_entries(), 0);
}

TEST_F(PendingProposalTest, NodesCommitItAfterAPowerLossOfAllOfThem) {
  interrupt_delete();
  for (NodeId node = 0; node < cluster_->get_node_count(); ++node) kill_node(node, CrashKind::kPowerLoss);
  run_for(10s);
  for (NodeId node = 0; node < cluster_->get_node_count(); ++node) restart_node(node);
  expect_ok(cluster_->wait_until_serving());
  run_for(6s);
  EXPECT_TRUE(absl::IsNotFound(head_object().status()));
}

TEST_F(PendingProposalTest, ItUndoesNoLaterPlainWrite) {
  interrupt_delete();
  expect_ok(put_object(std::nullopt));
  const Version promise = read_promise();
  run_for(6s);
  expect_ok(head_object().status());
  EXPECT_EQ(read_promise(), promise);
  EXPECT_EQ(count_stored_entries(), 0);
}

// The entries are gone before any member would look the key up.
TEST_F(PendingProposalTest, TheWritersNoticeSettlesACommittedOne) {
  expect_ok(put_object(head_object().value().version));
  EXPECT_GE(count_stored_entries(), kCommitQuorum);
  run_for(1500ms);
  EXPECT_EQ(count_stored_entries(), 0);
}

}  // namespace
}  // namespace tierq
