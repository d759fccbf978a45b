#include "server/node/cluster_fixture.h"

namespace tierq {
namespace {

class SharedLookupTest : public ClusterFixture {
 protected:
  void SetUp() override {
    config_.gateway_count = 2;
    start_cluster();
    run_task(write_value(0));
  }

  // Through the gateway that does not read.
  Task<> write_value(int value) {
    const Bytes data = std::to_string(value);
    const RequestContext context{.tenant = tenant_, .deadline = cluster_->get_gateway_process(1).now() + 10s};
    const auto writer =
        (co_await cluster_->get_gateway(1).get_objects().create_object(context, "hot", Layout::for_size(data.size())))
            .value();
    expect_ok(co_await writer->write_stripe(0, data, context.deadline));
    expect_ok(co_await writer->commit({}, context.deadline));
    acknowledged_value_ = value;
  }

  Task<> read_value() {
    const int min_value = acknowledged_value_;
    const auto reader = (co_await get_objects().open_object(make_context(), "hot")).value();
    EXPECT_GE(std::stoi((co_await reader->read_stripe(0, get_deadline())).value()), min_value);
    ++read_count_;
  }

  void start_reads(TaskScope& scope, int count) {
    for (int index = 0; index < count; ++index) scope.spawn(read_value());
  }

  int acknowledged_value_ = 0;
  int read_count_ = 0;
};

TEST_F(SharedLookupTest, ConcurrentReadersShareTheirCallsAndSeeEveryEarlierWrite) {
  const auto write_values = [&]() -> Task<> {
    for (int value = 1; value <= 20; ++value) co_await write_value(value);
  };
  TaskScope tasks;
  tasks.spawn(write_values());
  for (int round = 0; round < 1000; ++round) {
    start_reads(tasks, 2);
    run_for(50us);
  }
  run_for(1s);
  EXPECT_EQ(read_count_, 2000);
  EXPECT_EQ(acknowledged_value_, 20);
  EXPECT_LT(sum_node_stats(&NodeStats::read_count), 1000);
}

TEST_F(SharedLookupTest, ReadersFinishWhenThoseBeforeThemAreCancelled) {
  for (Duration delay = 0us; delay < 2ms; delay += 50us) {
    read_count_ = 0;
    TaskScope cancelled;
    TaskScope remaining;
    start_reads(cancelled, 4);
    start_reads(remaining, 3);
    run_for(delay);
    cancelled.cancel_all();
    run_for(100ms);
    EXPECT_TRUE(remaining.is_empty()) << delay.count();
    EXPECT_GE(read_count_, 3);
  }
}

}  // namespace
}  // namespace tierq
