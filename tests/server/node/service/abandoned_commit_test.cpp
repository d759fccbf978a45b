#include "server/node/cluster_fixture.h"

namespace tierq {
namespace {

// The client of a plain write on gateway 0 leaves during its commit, and then writes conditionally on gateway 1, as
// the completion of a multipart upload does. The plain write has the higher rank.
class AbandonedCommitTest : public ClusterFixture {
 protected:
  void SetUp() override {
    config_.gateway_count = 2;
    start_cluster();
    cancellation_.emplace(cluster_->get_gateway_process(0), [] {});
    context_ = make_context();
    context_.cancellation = &*cancellation_;
  }

  void start_commit(absl::FunctionRef<void()> apply_fault) {
    writer_ = run_task(get_objects().create_object(context_, key_, Layout::for_size(1))).value();
    expect_ok(run_task(writer_->write_stripe(0, "a", get_deadline())));
    apply_fault();
    tasks_.spawn(discard_status(writer_->commit("earlier", get_deadline())));
  }

  void write_after_client_has_gone() {
    cancellation_->request_cancel();
    ObjectService& objects = cluster_->get_gateway(1).get_objects();
    RequestContext context{.tenant = tenant_, .deadline = cluster_->get_gateway_process(1).now() + 10s};
    context.expected_version = run_task(objects.head_object(context, key_)).value().version;
    const auto writer = run_task(objects.create_object(context, key_, Layout::for_size(1))).value();
    expect_ok(run_task(writer->write_stripe(0, "b", context.deadline)));
    expect_ok(run_task(writer->commit("later", context.deadline)));
  }

  Bytes read_final_metadata() {
    cluster_->heal_partitions();
    run_for(10s);
    return run_task(get_objects().head_object(make_context(), key_)).value_or(Record{}).metadata;
  }

  static Task<> discard_status(Task<Status> task) { (co_await std::move(task)).IgnoreError(); }

  const Bytes key_ = campaign::RegisterClient::get_key_name(0);
  std::optional<Cancellation> cancellation_;
  RequestContext context_;
  std::unique_ptr<ObjectWriter> writer_;
  TaskScope tasks_;
};

TEST_F(AbandonedCommitTest, ALostCommitIsNotRepeated) {
  start_commit([&] { cluster_->isolate_process(cluster_->get_gateway_process(0)); });
  run_for(10ms);
  write_after_client_has_gone();
  EXPECT_EQ(read_final_metadata(), "later");
}

TEST_F(AbandonedCommitTest, ALostDeleteIsNotRepeated) {
  Record deleted;
  context_.deleted_record = &deleted;
  // The partition begins while the replies to the lookup are in transit.
  cluster_->get_gateway_process(0).set_link_fault({.round_trip = 20ms});
  tasks_.spawn(discard_status(get_objects().delete_object(context_, key_)));
  run_for(15ms);
  cluster_->isolate_process(cluster_->get_gateway_process(0));
  run_for(20ms);
  ASSERT_TRUE(deleted.exists);
  write_after_client_has_gone();
  EXPECT_EQ(read_final_metadata(), "later");
}

TEST_F(AbandonedCommitTest, ADelayedCommitUndoesNoLaterWrite) {
  SimProcess& gateway = cluster_->get_gateway_process(0);
  start_commit([&] { gateway.set_link_fault({.round_trip = 800ms}); });
  run_for(10ms);
  gateway.set_link_fault({});
  write_after_client_has_gone();
  EXPECT_EQ(read_final_metadata(), "later");
}

}  // namespace
}  // namespace tierq
