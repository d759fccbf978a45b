#include "base/config/toml_reader.h"

#include <gmock/gmock.h>

namespace tierq::config {
namespace {

using testing::HasSubstr;
using testing::StartsWith;

class TomlReaderTest : public testing::Test {
 protected:
  // Returns the error message, which is empty on success.
  std::string read_text(std::string_view text) {
    return get_message(read_toml_text(text, "a.toml", [&](const Field& root) {
      root.get("name").require().read_string(name);
      root.get("disk").get("count").read_integer(count, 1);
      root.get("disk").get("io_time").read_duration(io_time);
      for (const Field& group : root.get("groups").get_elements()) group.get("weight").read_number(weight);
    }));
  }

  std::string name;
  std::uint8_t count = 12;
  Duration io_time = 1ms;
  double weight = 1;
};

TEST_F(TomlReaderTest, KeepsDefaultsOfAbsentKeys) {
  EXPECT_EQ(read_text("name = 'x'\n[[groups]]\nweight = 4"), "");
  EXPECT_EQ(name, "x");
  EXPECT_EQ(count, 12);
  EXPECT_EQ(weight, 4);
}

TEST_F(TomlReaderTest, AcceptsByteOrderMarkAndCrlf) {
  EXPECT_EQ(read_text("\xEF\xBB\xBFname = 'x'\r\n\r\n[disk]\r\nio_time = '8ms'\r\n"), "");
  EXPECT_EQ(io_time, 8ms);
}

TEST_F(TomlReaderTest, ErrorNamesFileLineKeyAndValue) {
  EXPECT_EQ(read_text("name = 'x'\n[disk]\ncount = 256"),
            "a.toml:3: disk.count = 256: expected an integer from 1 to 255");
  EXPECT_THAT(read_text("name = 'x'\n[disk]\nio_time = 5"),
              StartsWith("a.toml:3: disk.io_time = 5: expected a duration"));
  EXPECT_EQ(read_text("name = 'x'\ndisk.io_time = '-1s'"), "a.toml:2: disk.io_time = \"-1s\": expected at least 0s");
  EXPECT_THAT(read_text("name = 'x'\n[[groups]]\n[[groups]]\nweight = nan"),
              StartsWith("a.toml:4: groups[1].weight = nan:"));
  EXPECT_EQ(read_text("name = 'x'\ndisk = 3"), "a.toml:2: disk = 3: expected a table");
  EXPECT_THAT(read_text("name = 'x'\n[groups]"), HasSubstr("[[groups]]"));
  EXPECT_THAT(read_text("\nname = "), StartsWith("a.toml:2: "));
}

TEST_F(TomlReaderTest, RejectsUnknownKeysAtAnyDepth) {
  EXPECT_EQ(read_text("name = 'x'\n[disk]\nCount = 1"),
            "a.toml:3: unknown key disk.Count; expected one of: count, io_time");
  EXPECT_THAT(read_text("name = 'x'\n[[groups]]\nsize = 1"), StartsWith("a.toml:3: unknown key groups[0].size"));
}

TEST_F(TomlReaderTest, ReportsMisspelledKeyBeforeMissingKey) {
  EXPECT_THAT(read_text("nmae = 'x'"), HasSubstr("unknown key nmae"));
  EXPECT_EQ(read_text(""), "a.toml:1: name: this key is required");
}

TEST_F(TomlReaderTest, RefusesDeepNesting) {
  std::string dotted_key;
  for (int count_so_far = 0; count_so_far < 100'000; ++count_so_far) dotted_key += "a.";
  EXPECT_THAT(read_text(dotted_key + "a = 1"), HasSubstr("at most"));
  EXPECT_THAT(read_text("a = " + std::string(100'000, '[')), HasSubstr("depth"));
}

TEST_F(TomlReaderTest, QuotedTextStaysText) {
  const std::string text = "a\"b\\c\n[disk]\ncount = 1 'é'";
  EXPECT_EQ(read_text("name = " + quote_toml_string(text)), "");
  EXPECT_EQ(name, text);
  EXPECT_EQ(count, 12);
}

}  // namespace
}  // namespace tierq::config
