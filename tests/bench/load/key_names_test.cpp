#include "bench/load/key_names.h"

#include <gtest/gtest.h>

#include <set>

namespace tierq::load {
namespace {

TEST(VerifyListing, AcceptsTheNamesInByteOrder) {
  for (const std::uint32_t key_count : {1, 2, 10, 11, 100, 235}) {
    std::set<Bytes> names;
    for (std::uint32_t key = 0; key < key_count; ++key) names.insert(make_key_name(key));
    for (std::uint32_t key = 0; key < key_count; ++key) {
      const native::KeyPage page{.keys = {names.upper_bound(make_key_name(key)), names.end()}};
      EXPECT_TRUE(verify_listing(page, key, key_count, false)) << key << " of " << key_count;
    }
  }
}

TEST(VerifyListing, RejectsAMissingKeyUnlessItMayHaveBeenDeleted) {
  for (const native::KeyPage& page : {native::KeyPage{.keys = {"7", "9"}}, native::KeyPage{.keys = {"7", "8"}}}) {
    EXPECT_FALSE(verify_listing(page, 6, 12, false));
    EXPECT_TRUE(verify_listing(page, 6, 12, true));
  }
  EXPECT_TRUE(verify_listing({.keys = {"7", "8"}, .is_truncated = true}, 6, 12, false));
}

TEST(VerifyListing, RejectsUnknownRepeatedAndMisorderedKeys) {
  for (const std::vector<Bytes>& keys : {std::vector<Bytes>{"7", "77"}, {"7", "7"}, {"8", "7"}, {"6"}, {"x"}}) {
    EXPECT_FALSE(verify_listing({.keys = keys}, 6, 12, true));
  }
}

}  // namespace
}  // namespace tierq::load
