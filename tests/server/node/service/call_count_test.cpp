#include <algorithm>
#include <functional>
#include <limits>

#include "server/node/cluster_fixture.h"

namespace tierq {
namespace {

class CallCountTest : public ClusterFixture {
 protected:
  // The gateway's calls for `request`, including the notices and the reports of its tenant that follow it.
  std::uint64_t count_calls(const std::function<void()>& request) {
    const std::uint64_t count = count_calls_in_interval(request);
    return count - count_calls_in_interval([] {});
  }

 private:
  std::uint64_t count_calls_in_interval(const std::function<void()>& request) {
    std::uint64_t min_count = std::numeric_limits<std::uint64_t>::max();
    // The number of periodic calls varies.
    for (int attempt = 0; attempt < 20; ++attempt) {
      const std::uint64_t initial_count = get_call_count();
      request();
      run_for(600ms);
      min_count = std::min(min_count, get_call_count() - initial_count);
    }
    return min_count;
  }

  std::uint64_t get_call_count() { return cluster_->get_gateway(0).get_stats().call_count; }
};

TEST_F(CallCountTest, AnOverwriteReleasesShardsWithoutNotices) {
  config_.node.collection_delay = 2s;
  start_cluster();
  const Layout layout{600, 512 * kKiB};
  // The claim, the shards, the commit and its confirmation, but no fifth round.
  EXPECT_LT(count_calls([&] { expect_ok(client_->write_key(0, layout)); }), 5 * kGroupSize);
  expect_clean(10s);
}

TEST_F(CallCountTest, ADeleteNeedsNoNotices) {
  start_cluster();
  std::uint32_t key = 0;
  EXPECT_LT(count_calls([&] { expect_ok(client_->delete_key(key++)); }), kReadQuorum + (3 * kGroupSize));
}

}  // namespace
}  // namespace tierq
