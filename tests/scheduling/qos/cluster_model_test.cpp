#include "scheduling/qos_model/cluster_model.h"

#include <gtest/gtest.h>

namespace tierq::qos_model {
namespace {

// Four saturating tenants, each on a gateway of its own, with weights 1, 2, 4 and 8.
ModelSpec make_saturated_spec(double total_reservation) {
  ModelSpec spec{.disk_count = 18, .duration = 15s};
  for (int index = 0; index < 4; ++index) {
    spec.tenants.push_back({.tier = static_cast<Tier>(index % 3),
                            .reservation = total_reservation / 4,
                            .weight = static_cast<double>(1U << index),
                            .concurrency = 200,
                            .gateways = {index}});
  }
  return spec;
}

TEST(ClusterModel, WeightsHoldAcrossGatewaysWithShortQueuesAndBusyDisks) {
  for (const double reservation : {0.0, 0.4, 0.8}) {
    const ModelSpec spec = make_saturated_spec(reservation);
    const ModelResult result = run_model(spec);
    EXPECT_LT(get_weight_error(spec, result), 0.05) << reservation;
    EXPECT_GT(result.tenant_utilization, 0.95) << reservation;
    EXPECT_LT(result.mean_queue_length, 9) << reservation;
  }
}

TEST(ClusterModel, WeightsFailWithoutTheExchangeOfVirtualTime) {
  ModelSpec spec = make_saturated_spec(0);
  spec.exchanges_virtual_time = false;
  EXPECT_GT(get_weight_error(spec, run_model(spec)), 0.1);
}

TEST(ClusterModel, ReservationsAndTheRepairFloorHoldWhenSoldOut) {
  for (const double feedback_loss : {0.0, 0.5, 1.0}) {
    ModelSpec spec = make_saturated_spec(0.79);
    spec.has_repair = true;
    spec.feedback_loss = feedback_loss;
    const ModelResult result = run_model(spec);
    EXPECT_GE(result.repair_share, 0.15) << feedback_loss;
    for (const TenantResult& tenant : result.tenants) EXPECT_GE(tenant.min_window_rate, 0.79 / 4) << feedback_loss;
  }
}

TEST(ClusterModel, AdmissionDelaysNothingInAnUnsaturatedCluster) {
  for (const double load : {0.62, 0.8}) {
    const ModelResult result =
        run_model({.duration = 4s, .has_repair = true, .tenants = make_zipf_tenants(30, 0.6, load)});
    EXPECT_LT(result.delayed_fraction, 0.001) << load;
    EXPECT_GT(result.repair_share, 0.98 - load) << load;
  }
}

TEST(ClusterModel, RepairInIdleGapsAddsLittleToTheTail) {
  ModelSpec spec{.duration = 5s, .tenants = make_zipf_tenants(30, 0.6, 0.62)};
  const double before = run_model(spec).get_latency_percentile(0.99);
  spec.has_repair = true;
  EXPECT_LT(run_model(spec).get_latency_percentile(0.99), 1.4 * before);
}

TEST(ClusterModel, ATenantInsideItsReservationKeepsItsLatency) {
  const TenantSpec tenant{.tier = Tier::kBronze, .reservation = 0.1, .load = 0.04};
  const double idle = run_model({.disk_count = 18, .tenants = {tenant}}).get_latency_percentile(0.99);
  ModelSpec spec = make_saturated_spec(0.69);
  spec.tenants.push_back(tenant);
  EXPECT_LT(run_model(spec).get_latency_percentile(0.99, 4), 2 * idle);
}

TEST(ClusterModel, DisksEnforceTheLimitOfAGatewayThatIgnoresIt) {
  const ModelResult result = run_model({.disk_count = 18,
                                        .warmup = 0s,
                                        .duration = 15s,
                                        .ignores_limits = true,
                                        .tenants = {{.limit = 0.1, .concurrency = 50, .gateways = {0}}}});
  EXPECT_LE(result.tenants[0].max_window_rate, 0.1 * 1.1);
  EXPECT_GE(result.tenants[0].min_window_rate, 0.099);
}

TEST(ClusterModel, ABrownoutShedsSpareTrafficThenBronzeThenSilverInProportion) {
  ModelSpec spec{.disk_count = 18, .warmup = 5s, .slowdown = 2, .slow_disk_count = 18};
  spec.tenants = {
      {.tier = Tier::kGold, .reservation = 0.3, .concurrency = 200, .gateways = {0}},
      {.tier = Tier::kSilver, .reservation = 0.1, .concurrency = 200, .gateways = {1}},
      {.tier = Tier::kSilver, .reservation = 0.2, .concurrency = 200, .gateways = {2}},
      {.tier = Tier::kBronze, .reservation = 0.2, .concurrency = 200, .gateways = {3}},
      {.tier = Tier::kGold, .weight = 100, .concurrency = 200, .gateways = {3}},
  };
  const ModelResult result = run_model(spec);
  EXPECT_GE(result.tenants[0].min_window_rate, 0.3);
  EXPECT_NEAR(result.tenants[1].rate, 0.19 / 3, 0.005);
  EXPECT_NEAR(result.tenants[2].rate, 0.19 * 2 / 3, 0.01);
  EXPECT_LT(result.tenants[3].rate, 0.005);
  EXPECT_LT(result.tenants[4].rate, 0.005);
}

TEST(ClusterModel, OneSlowDiskThrottlesNoOne) {
  ModelSpec spec{.duration = 4s, .slowdown = 10, .slow_disk_count = 1, .tenants = make_zipf_tenants(30, 0, 0.6)};
  for (TenantSpec& tenant : spec.tenants) tenant.read_fraction = 1;
  const ModelResult result = run_model(spec);
  EXPECT_LT(result.delayed_fraction, 0.001);
}

TEST(ClusterModel, SpareCapacityIsLentAgainWithinASecondOfAnOverload) {
  ModelSpec spec{.disk_count = 18, .warmup = 4s, .duration = 1s};
  spec.tenants = {{.reservation = 1.2, .concurrency = 200, .stop = 3s}, {.concurrency = 200}};
  EXPECT_GT(run_model(spec).tenants[1].rate, 0.95);
}

}  // namespace
}  // namespace tierq::qos_model
