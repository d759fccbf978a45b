#include "base/config/units.h"

#include <gtest/gtest.h>

namespace tierq::config {
namespace {

TEST(UnitsTest, ParsesDurationsExactly) {
  EXPECT_EQ(*parse_duration("500us"), 500us);
  EXPECT_EQ(*parse_duration("0.5ms"), 500us);
  EXPECT_EQ(*parse_duration("0.1s"), 100ms);
  EXPECT_EQ(*parse_duration("2m"), 2min);
  EXPECT_EQ(*parse_duration("7 d"), 168h);
  EXPECT_EQ(*parse_signed_duration("-30s"), -30s);
}

TEST(UnitsTest, RejectsMalformedDurations) {
  for (const char* text : {"", "10", "s", ".s", "1.2.3s", "-1s", "1e3s", "10S", "10sec", "nans", "4000d",
                           "999999999999999999999999999999999999999999s"}) {
    EXPECT_FALSE(parse_duration(text).ok()) << text;
  }
}

TEST(UnitsTest, DistinguishesDecimalAndBinarySizes) {
  EXPECT_EQ(*parse_size("4KiB"), 4096);
  EXPECT_EQ(*parse_size("4KB"), 4000);
  EXPECT_EQ(*parse_size("1.5MiB"), 1536 * kKiB);
  EXPECT_EQ(*parse_size("1TB"), 1'000'000'000'000);
  EXPECT_FALSE(parse_size("4096").ok());
  EXPECT_FALSE(parse_size("4Mb").ok());
  EXPECT_FALSE(parse_size("99999999999999999999PiB").ok());
}

TEST(UnitsTest, ParsesBandwidthsAndPercentages) {
  EXPECT_EQ(*parse_bandwidth("200MB/s"), 200'000'000);
  EXPECT_FALSE(parse_bandwidth("200MB").ok());
  EXPECT_FALSE(parse_bandwidth("0MB/s").ok());
  EXPECT_EQ(*parse_percentage("30%"), 0.3);
  EXPECT_FALSE(parse_percentage("30").ok());
}

TEST(UnitsTest, FormattedValuesParseBack) {
  for (const Duration value : std::initializer_list<Duration>{0s, 1ns, 1500us, 90s, 48h, -3ms}) {
    EXPECT_EQ(*parse_signed_duration(format_duration(value)), value);
  }
  for (const std::uint64_t value : {0UL, 1UL, 4096UL, 200'000'000UL, 1'000'001UL}) {
    EXPECT_EQ(*parse_size(format_size(value)), value);
  }
  EXPECT_EQ(format_size(200'000'000), "200MB");
}

}  // namespace
}  // namespace tierq::config
