#include "server/node/cluster_fixture.h"

namespace tierq {
namespace {

using StaleGatewayTest = ClusterFixture;

TEST_F(StaleGatewayTest, WritesSucceedLongAfterTheGatewayLostTheControllers) {
  config_.controller.write_timeout = 3s;
  start_cluster();
  for (std::size_t index = 0; index < cluster_->get_controller_count(); ++index) {
    cluster_->get_simulator().get_network().add_partition({&cluster_->get_gateway_process(0)},
                                                          {&cluster_->get_controller_process(index)});
  }
  for (const std::optional<Version> expected_version : {std::optional<Version>(), std::optional(Version{})}) {
    run_for(15s);
    RequestContext context = make_context();
    context.expected_version = expected_version;
    const auto writer =
        run_task(get_objects().create_object(context, expected_version ? "conditional" : "plain", {1, kKiB})).value();
    expect_ok(run_task(writer->write_stripe(0, "x", get_deadline())));
    expect_ok(run_task(writer->commit({}, get_deadline())));
  }
}

}  // namespace
}  // namespace tierq
