#include "cli/config/policy_values.h"

#include <gtest/gtest.h>

namespace tierq::config {
namespace {

double convert_rate(std::string_view text) { return parse_rate(text, {.capacity = 1000}).value(); }

TEST(PolicyValuesTest, CustomersUnitsStateTheSizeThatTheyAssume) {
  EXPECT_DOUBLE_EQ(convert_rate("100/s"), 100);
  EXPECT_DOUBLE_EQ(convert_rate("100/s@512KiB"), convert_rate("100@512KiB"));
  EXPECT_DOUBLE_EQ(convert_rate("50MiB/s"), convert_rate("50@1MiB"));
  EXPECT_DOUBLE_EQ(convert_rate("4MiB/s@4KiB"), 1024);
  EXPECT_EQ(get_rate_text("100/s"), "100/s@4KiB");
  EXPECT_EQ(get_rate_text("50MB/s"), "50MB/s@1MiB");
  EXPECT_EQ(get_rate_text("20@1MB"), "20@1MB");
  EXPECT_EQ(get_rate_text("5000"), "");
  for (const char* text : {"", "/s", "50MB", "-1/s", "50MB/s@0B", "50MB/s@", "1@2@3", "fast"}) {
    EXPECT_FALSE(parse_rate(text, {}).ok()) << text;
  }
}

}  // namespace
}  // namespace tierq::config
