#include "cli/config/policy_values.h"

#include <gtest/gtest.h>

#include "cli/config/tenant_file.h"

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

TEST(PolicyValuesTest, ARateBelowOneNeedsAUnit) {
  EXPECT_EQ(get_message(parse_rate("0.3", {}).status()),
            R"(a rate below 1 needs a unit: write "30%" for a share of the capacity, or "0.3 units/s")");
  EXPECT_DOUBLE_EQ(convert_rate("0.3 units/s"), 0.3);
  EXPECT_DOUBLE_EQ(convert_rate("0.3units/s"), 0.3);
  EXPECT_DOUBLE_EQ(convert_rate("0"), 0);
  EXPECT_DOUBLE_EQ(convert_rate("1"), 1);
  EXPECT_EQ(get_rate_text("0.3 units/s"), "");
  EXPECT_FALSE(parse_rate("-1 units/s", {}).ok());
  EXPECT_FALSE(parse_tenant_file("[[tenant]]\nname = 'a'\nreservation = 0.3", "file", {}).ok());
  EXPECT_TRUE(parse_tenant_file("[[tenant]]\nname = 'a'\nreservation = '0.3 units/s'", "file", {}).ok());
}

}  // namespace
}  // namespace tierq::config
