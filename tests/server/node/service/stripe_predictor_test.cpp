#include "server/gateway/stripe/stripe_predictor.h"

#include <gtest/gtest.h>

#include <string>

#include "base/random.h"

namespace tierq {
namespace {

// Reads 1,000 new keys of `tenant`, and returns how many of them were predicted to be stripes.
int count_predicted_stripes(StripePredictor& predictor, TenantId tenant, std::uint64_t stripe_percentage,
                            std::size_t node_count) {
  Random random(tenant);
  int count = 0;
  for (int index = 0; index < 1000; ++index) {
    const std::string key = std::to_string(random.draw_bits());
    count += predictor.predict_stripe(tenant, key, node_count) ? 1 : 0;
    predictor.record_read(tenant, key, random.draw_below(100) < stripe_percentage);
  }
  return count;
}

TEST(StripePredictorTest, ALargeClusterPredictsEachTenantsMoreFrequentKind) {
  StripePredictor predictor;
  EXPECT_GE(count_predicted_stripes(predictor, 1, 100, 600), 990);
  EXPECT_LE(count_predicted_stripes(predictor, 2, 30, 600), 10);
}

TEST(StripePredictorTest, ASmallClusterPredictsAStripeUnlessThoseAreRare) {
  StripePredictor predictor;
  EXPECT_GE(count_predicted_stripes(predictor, 1, 30, 18), 980);
  EXPECT_LE(count_predicted_stripes(predictor, 2, 0, 18), 30);
}

TEST(StripePredictorTest, AKeysLastKindOutweighsItsTenant) {
  StripePredictor predictor;
  predictor.record_read(1, "key", /*is_stripe=*/true);
  EXPECT_TRUE(predictor.predict_stripe(1, "key", 600));
  predictor.record_write("key", /*is_stripe=*/false);
  EXPECT_FALSE(predictor.predict_stripe(1, "key", 18));
}

}  // namespace
}  // namespace tierq
