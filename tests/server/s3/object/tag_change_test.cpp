// Changes of tags on a simulated cluster, at their limits.
#include <fmt/format.h>
#include <gtest/gtest-spi.h>

#include "server/s3/load_fixture.h"

namespace tierq::s3 {
namespace {

class TagChangeTest : public LoadTest {
 protected:
  void SetUp() override {
    start_cluster();
    client_ = &add_client();
  }

  // Ten tags of the maximum size.
  Reply put_tags(int number) {
    std::string tags;
    for (int index = 0; index < 10; ++index)
      tags += fmt::format("<Tag><Key>{:k<128}</Key><Value>{:v<256}</Value></Tag>", index, number);
    return run_call(*client_, {"PUT", "/bucket/key?tagging=", "<Tagging><TagSet>" + tags + "</TagSet></Tagging>"});
  }

  Client* client_ = nullptr;
};

INSTANTIATE_TEST_SUITE_P(Seed, TagChangeTest, testing::Values(1));

TEST_P(TagChangeTest, TheLargestRecordChangesAnyNumberOfTimes) {
  Fields fields{{"content-disposition", std::string(4800, 'x')}};
  for (int index = 0; index < 240; ++index) fields[fmt::format("x-amz-meta-{:02x}", index)] = "v";
  ASSERT_EQ(run_call(*client_, {"PUT", "/bucket/key", "data", fields}).get_outcome(), "200");
  for (int number = 0; number < 70; ++number) ASSERT_EQ(put_tags(number).get_outcome(), "200") << number;
}

TEST_P(TagChangeTest, SucceedsBesideWritersOfItsKey) {
  put_object(*client_, "/bucket/key", 1);
  start_loops(*client_, {"PUT", "/bucket/key", "data"}, 6);
  for (int number = 0; number < 6; ++number) {
    const Duration start_time = get_time();
    EXPECT_EQ(put_tags(number).get_outcome(), "200");
    EXPECT_LT(get_time() - start_time, 1s);
  }
}

TEST_P(TagChangeTest, KeepsItsClientWaitingWithoutAnEarlySuccess) {
  put_object(*client_, "/bucket/key", 1);
  EXPECT_TRUE(put_tags(0).has_interim_responses);
}

using KnownIssueTagChange = TagChangeTest;
INSTANTIATE_TEST_SUITE_P(Seed, KnownIssueTagChange, testing::Values(1));

TEST_P(KnownIssueTagChange, EndsBeforeTheFirstInterimResponseWhateverTheObjectsSize) {
  const auto measure_seconds = [&](std::size_t object_size) {
    set_policy({client_}, {});
    put_object(*client_, "/bucket/key", object_size);
    set_policy({client_}, {.limit = 5});
    run_for(15s);
    const Duration start_time = get_time();
    EXPECT_EQ(put_tags(0).get_outcome(), "200");
    return to_seconds(get_time() - start_time);
  };
  EXPECT_LT(measure_seconds(1), 5);
  const double duration_seconds = measure_seconds(20 * kStripeSize);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(duration_seconds, 50), "duration_seconds");
}

}  // namespace
}  // namespace tierq::s3
