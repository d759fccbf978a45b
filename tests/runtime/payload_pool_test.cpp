#include "runtime/sim/payload_pool.h"

#include <gtest/gtest.h>

#include <string>
#include <utility>
#include <vector>

namespace tierq {
namespace {

TEST(PayloadPool, ReusesASmallBufferExceptUnderAddressSanitizer) {
  PayloadPool pool;
  std::vector<char> first = pool.copy_payload("the first frame");
  const char* const first_data = first.data();
  pool.release_payload(std::move(first));
  const std::vector<char> other_allocation(256);  // It would get a freed buffer.
  const std::vector<char> second = pool.copy_payload("second");
  EXPECT_EQ(std::string(second.begin(), second.end()), "second");
  EXPECT_EQ(second.data() == first_data, !__has_feature(address_sanitizer));
}

}  // namespace
}  // namespace tierq
