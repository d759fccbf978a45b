#include "control/metering/latency_histogram.h"

#include <gtest/gtest.h>

namespace tierq {
namespace {

TEST(LatencyHistogramTest, UpperBoundsAreInclusive) {
  for (std::size_t index = 0; index + 1 < LatencyHistogram::kBucketCount; ++index) {
    LatencyHistogram histogram;
    histogram.record_latency(LatencyHistogram::get_upper_bound(index));
    histogram.record_latency(LatencyHistogram::get_upper_bound(index) + 1ns);
    EXPECT_EQ(histogram.counts[index], 1) << index;
    EXPECT_EQ(histogram.counts[index + 1], 1) << index;
  }
}

TEST(LatencyHistogramTest, ExtremeValuesGoToTheOuterBuckets) {
  LatencyHistogram histogram;
  EXPECT_EQ(histogram.estimate_quantile(0.99), std::nullopt);
  histogram.record_latency(0ns);
  histogram.record_latency(24h);
  EXPECT_EQ(histogram.counts.front(), 1);
  EXPECT_EQ(histogram.counts.back(), 1);
}

TEST(LatencyHistogramTest, EstimatesQuantilesOfAUniformDistribution) {
  LatencyHistogram histogram;
  for (Duration latency = 10us; latency <= 20ms; latency += 10us) histogram.record_latency(latency);
  EXPECT_NEAR(to_seconds(*histogram.estimate_quantile(0.5)), 0.010, 1e-5);
  EXPECT_NEAR(to_seconds(*histogram.estimate_quantile(0.99)), 0.0198, 1e-5);
}

}  // namespace
}  // namespace tierq
