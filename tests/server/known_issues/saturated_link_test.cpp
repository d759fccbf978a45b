#include "server/known_issues/known_issue_fixture.h"

namespace tierq {
namespace {

// Links that are bound by their packet rate, under small reads that arrive at a fixed rate.
class KnownIssueSaturatedLink : public KnownIssueTest {
 protected:
  static constexpr int kReservedRate = 100;

  KnownIssueSaturatedLink() {
    config_.node_count = 12;
    start_with_small_objects();
    reserved_tenant_ =
        cluster_->add_tenant("reserved", {.tier = Tier::kGold, .reservation = 2 * kReservedRate}).value().id;
    campaign::RegisterClient client(*cluster_, reserved_tenant_, kKeyCount, 1);
    for (std::uint32_t key = 0; key < kKeyCount; ++key) expect_ok(client.write_key(key, kSmallLayout));
  }

  // Returns the fraction of the reserved tenant's reads that succeed within 1 s, beside `flood_factor` times as many
  // of the other tenant.
  double run_reads(Duration duration, int flood_factor) {
    success_count_ = 0;
    const auto read_count = static_cast<int>(kReservedRate * to_seconds(duration));
    for (int index = 0; index < read_count * (1 + flood_factor); ++index) {
      const TenantId tenant = index % (1 + flood_factor) == 0 ? reserved_tenant_ : tenant_;
      cluster_->get_gateway_process(0).spawn(read_object(tenant, random_.draw_below(kKeyCount)));
      run_for(Duration(1s) / (kReservedRate * (1 + flood_factor)));
    }
    run_for(1s);
    return static_cast<double>(success_count_) / read_count;
  }

 private:
  Task<> read_object(TenantId tenant, std::uint32_t key) {
    const TimePoint deadline = cluster_->get_gateway_process(0).now() + 1s;
    const auto reader = co_await get_objects().open_object({.tenant = tenant, .deadline = deadline},
                                                           campaign::RegisterClient::get_key_name(key));
    if (reader.ok() && (co_await (*reader)->read_stripe(0, deadline)).ok() && tenant == reserved_tenant_)
      ++success_count_;
  }

  TenantId reserved_tenant_ = 0;
  Random random_{1};
  int success_count_ = 0;
};

TEST_F(KnownIssueSaturatedLink, AReservationHoldsBesideAFloodThroughItsGateway) {
  EXPECT_EQ(run_reads(1s, 19), 1);
  set_packet_rate(cluster_->get_gateway_process(0), 2000);
  EXPECT_EQ(run_reads(3s, 0), 1);
  const double success_fraction = run_reads(10s, 19);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(success_fraction, 1), "success_fraction");
}

TEST_F(KnownIssueSaturatedLink, ServiceReturnsAfterAPauseOfAThirdOfTheNodes) {
  const auto measure_after_pause = [&](double packet_rate) {
    for (NodeId node = 0; node < cluster_->get_node_count(); ++node)
      set_packet_rate(cluster_->get_node_process(node), packet_rate);
    EXPECT_EQ(run_reads(3s, 2), 1);
    for (NodeId node = 0; node < 4; ++node) cluster_->pause_process(cluster_->get_node_process(node));
    run_reads(4s, 2);
    for (NodeId node = 0; node < 4; ++node) cluster_->resume_process(cluster_->get_node_process(node));
    run_reads(1s, 2);
    return run_reads(5s, 2);
  };
  EXPECT_EQ(measure_after_pause(100'000), 1);
  const double success_fraction = measure_after_pause(350);
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(success_fraction, 0.9), "success_fraction");
}

}  // namespace
}  // namespace tierq
