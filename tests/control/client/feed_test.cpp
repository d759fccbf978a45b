#include "control/client/feed.h"

#include <gtest/gtest.h>

#include "runtime/sim/simulator.h"

namespace tierq {
namespace {

// The replicated value is the concatenation of the deltas.
class FeedTest : public testing::Test, public FeedSink {
 protected:
  static constexpr std::uint64_t kClusterId = 7;

  bool apply_delta(std::string_view delta) override {
    copy_ += delta;
    return true;
  }

  bool apply_snapshot(std::string_view snapshot) override {
    copy_ = snapshot;
    return true;
  }

  void append_delta(const Bytes& delta) {
    original_ += delta;
    source_.append_delta(kClusterId, source_.get_version() + 1, delta);
  }

  FeedUpdate read_update() { return *source_.read_update(reader_.get_cursor()); }

  Simulator simulator_;
  Bytes original_;
  Bytes copy_;
  FeedSource source_{simulator_.get_supervisor(), [this] { return original_; }};
  FeedReader reader_{simulator_.get_supervisor(), *this};
};

TEST_F(FeedTest, AppliesOverlappingAndRepeatedUpdatesOnce) {
  append_delta("a");
  const FeedUpdate first = read_update();
  append_delta("b");
  const FeedUpdate second = read_update();
  EXPECT_TRUE(reader_.apply_update(first));
  EXPECT_TRUE(reader_.apply_update(second));
  EXPECT_FALSE(reader_.apply_update(first));
  EXPECT_FALSE(reader_.apply_update(read_update()));
  EXPECT_EQ(copy_, "ab");
}

TEST_F(FeedTest, SendsTheAttachmentOnlyToAReaderThatAsksWithAnOlderOne) {
  append_delta("a");
  source_.set_attachment({1, "first"});
  const FeedUpdate first = source_.read_update(reader_.get_cursor(), 0).value();
  append_delta("b");
  source_.set_attachment({2, "second"});
  reader_.apply_update(read_update());
  EXPECT_EQ(reader_.get_attachment().version, 0);
  reader_.apply_update(source_.read_update(reader_.get_cursor(), 0).value());
  reader_.apply_update(first);
  EXPECT_EQ(reader_.get_attachment().data, "second");
  append_delta("c");
  EXPECT_FALSE(source_.read_update(reader_.get_cursor(), 2).value().attachment);
}

TEST_F(FeedTest, KeepsALargeDeltaWhileSmallOnesFollow) {
  append_delta(Bytes(2 * kMiB, 'a'));
  append_delta("b");
  EXPECT_FALSE(source_.needs_snapshot(reader_.get_cursor()));
  append_delta(Bytes(kMiB, 'c'));
  EXPECT_TRUE(source_.needs_snapshot(reader_.get_cursor()));
}

TEST_F(FeedTest, FinishesASnapshotWhileChangesContinue) {
  append_delta(Bytes(kMiB, 'a'));
  append_delta(Bytes(kMiB, 'a'));
  for (int step = 0; step < 17; ++step) {
    append_delta("b");
    const FeedUpdate update = read_update();
    ASSERT_TRUE(reader_.apply_update(update));
    ASSERT_FALSE(reader_.apply_update(update));
  }
  EXPECT_TRUE(reader_.apply_update(read_update()));
  EXPECT_TRUE(copy_ == original_);
}

TEST_F(FeedTest, AbandonsAStalledDownloadForAnOlderSnapshot) {
  append_delta(Bytes(kMiB, 'a'));
  append_delta(Bytes(kMiB, 'a'));
  ASSERT_TRUE(reader_.apply_update({.cluster_id = kClusterId, .chunk = SnapshotChunk{5, 100, 0, "part"}}));
  EXPECT_FALSE(reader_.apply_update(read_update()));
  simulator_.run_for(2s);
  for (int step = 0; step < 16; ++step) ASSERT_TRUE(reader_.apply_update(read_update()));
  EXPECT_TRUE(copy_ == original_);
}

TEST_F(FeedTest, RefusesAnotherCluster) {
  append_delta("a");
  ASSERT_TRUE(reader_.apply_update(read_update()));
  EXPECT_FALSE(reader_.apply_update({.cluster_id = 8, .latest_version = 2, .first_delta_version = 2, .deltas = {"b"}}));
  EXPECT_TRUE(absl::IsFailedPrecondition(source_.read_update({.cluster_id = 8}).status()));
}

}  // namespace
}  // namespace tierq
