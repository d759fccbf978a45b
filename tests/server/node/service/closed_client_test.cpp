#include "server/node/cluster_fixture.h"

namespace tierq {
namespace {

// Another commit of the same connection is in progress, so the client's tasks outlive the connection.
class ClosedClientTest : public ClusterFixture {
 protected:
  void SetUp() override {
    start_cluster();
    cancellation_.emplace(cluster_->get_gateway_process(0), [] {});
    guard_.emplace(&*cancellation_);
  }

  RequestContext make_client_context() {
    RequestContext context = make_context();
    context.cancellation = &*cancellation_;
    return context;
  }

  std::optional<Cancellation> cancellation_;
  std::optional<Cancellation::Guard> guard_;
};

TEST_F(ClosedClientTest, AnAdmittedDeleteBeginsNoCommit) {
  const Bytes key = campaign::RegisterClient::get_key_name(0);
  restrict_gateway_to({});
  Status status;
  TaskScope tasks;
  const auto delete_key = [&]() -> Task<> {
    RequestContext context = make_client_context();
    context.deadline += 1min;
    status = co_await get_objects().delete_object(context, key);
  };
  tasks.spawn(delete_key());
  run_for(100ms);
  cancellation_->request_cancel();
  cluster_->heal_partitions();
  run_for(10s);
  EXPECT_TRUE(absl::IsCancelled(status)) << status;
  expect_ok(run_task(get_objects().head_object(make_context(), key)).status());
}

TEST_F(ClosedClientTest, AWrittenObjectBeginsNoCommit) {
  const auto writer = run_task(get_objects().create_object(make_client_context(), "key", Layout::for_size(1))).value();
  expect_ok(run_task(writer->write_stripe(0, "a", get_deadline())));
  cancellation_->request_cancel();
  EXPECT_TRUE(absl::IsCancelled(run_task(writer->commit({}, get_deadline()))));
  EXPECT_TRUE(absl::IsNotFound(run_task(get_objects().head_object(make_context(), "key")).status()));
}

}  // namespace
}  // namespace tierq
