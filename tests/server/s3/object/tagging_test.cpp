#include "server/s3/race_fixture.h"

namespace tierq::s3 {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

Bytes make_tagging_body(int tag_count, const std::string& value = "value") {
  Bytes body = "<Tagging><TagSet>";
  for (int index = 0; index < tag_count; ++index)
    body += fmt::format("<Tag><Key>key{}</Key><Value>{}</Value></Tag>", index, value);
  return body + "</TagSet></Tagging>";
}

class TaggingTest : public testing::Test, public RaceFixture {
 protected:
  std::vector<std::string> list_tag_keys(const std::string& path) {
    return run_call({"GET", path + "?tagging="}).get_values("//Key");
  }
};

TEST_F(TaggingTest, APutAndACopyStoreTags) {
  ASSERT_EQ(get_outcome({"PUT", "/bucket/key", "data", {{"x-amz-tagging", "b=1&a%20x="}}}), "200");
  EXPECT_THAT(list_tag_keys("/bucket/key"), ElementsAre("a x", "b"));
  Fields head = run_call({"HEAD", "/bucket/key"}).fields;
  EXPECT_EQ(head["x-amz-tagging-count"], "2");
  EXPECT_FALSE(head.contains("x-tierq-tag-b"));
  Fields copy{{"x-amz-copy-source", "bucket/key"}, {"x-amz-metadata-directive", "REPLACE"}, {"x-amz-tagging", "c=1"}};
  run_call({"PUT", "/bucket/copy", "", copy});
  EXPECT_THAT(list_tag_keys("/bucket/copy"), ElementsAre("a x", "b"));
  copy["x-amz-tagging-directive"] = "REPLACE";
  run_call({"PUT", "/bucket/copy", "", copy});
  EXPECT_THAT(list_tag_keys("/bucket/copy"), ElementsAre("c"));
}

TEST_F(TaggingTest, NewTagsKeepTheContentTheETagAndTheDate) {
  const Bytes data = make_random_bytes((2 * kStripeSize) + 1);
  run_call({"PUT", "/bucket/plain", data});
  upload_multipart_object("/bucket/parts", {data});
  store.is_at_quota = true;
  for (const std::string path : {"/bucket/plain", "/bucket/parts"}) {
    Reply before = run_call({"HEAD", path});
    simulator.run_for(5s);
    ASSERT_EQ(get_outcome({"PUT", path + "?tagging=", make_tagging_body(2)}), "200");
    EXPECT_THAT(list_tag_keys(path), ElementsAre("key0", "key1"));
    ASSERT_EQ(get_outcome({"DELETE", path + "?tagging="}), "204");
    EXPECT_THAT(list_tag_keys(path), IsEmpty());
    simulator.run_for(3h);
    Reply after = run_call({"GET", path});
    EXPECT_TRUE(after.body == data);
    for (const char* name : {"etag", "last-modified"}) EXPECT_EQ(after.fields[name], before.fields[name]);
  }
}

TEST_F(TaggingTest, NewTagsUndoNoWrite) {
  for (int step_index = 0;; ++step_index) {
    run_call({"PUT", "/bucket/key", "old"});
    if (!start_stalled_call({"PUT", "/bucket/key?tagging=", make_tagging_body(1)}, step_index)) break;
    run_call({"PUT", "/bucket/key", "new"}, 1);
    simulator.run_for(2 * kStallDuration);
    EXPECT_EQ(outcomes.back(), "200");
    EXPECT_EQ(run_call({"GET", "/bucket/key"}).body, "new");
  }
}

TEST_F(TaggingTest, NewTagsDoNotSupersedeACompletion) {
  for (int step_index = 0;; ++step_index) {
    upload_multipart_object("/bucket/key", {"old"});
    const std::string upload = simulator.run_task(create_upload("/bucket/key"));
    const std::string etag = run_call({"PUT", get_part_target(upload, 1), "new"}).fields["etag"];
    simulator.run_for(20s);
    if (!start_stalled_call({"POST", upload, make_completion_body({{1, etag}})}, step_index)) break;
    for (const int tag_count : {1, 2}) run_call({"PUT", "/bucket/key?tagging=", make_tagging_body(tag_count)}, 1);
    simulator.run_for(2 * kStallDuration);
    EXPECT_EQ(outcomes.back(), "200");
    EXPECT_EQ(run_call({"GET", "/bucket/key"}).body, "new") << step_index;
  }
}

TEST_F(TaggingTest, RefusesInvalidTags) {
  run_call({"PUT", "/bucket/key", "data"});
  EXPECT_EQ(get_outcome({"PUT", "/bucket/key?tagging=", make_tagging_body(10, std::string(256, 'x'))}), "200");
  EXPECT_EQ(get_outcome({"PUT", "/bucket/key?tagging=", make_tagging_body(11)}), "InvalidTag");
  EXPECT_EQ(get_outcome({"PUT", "/bucket/key?tagging=", make_tagging_body(1, std::string(257, 'x'))}), "InvalidTag");
  EXPECT_EQ(get_outcome({"PUT", "/bucket/key", "", {{"x-amz-tagging", "a=1&a=2"}}}), "InvalidTag");
  EXPECT_EQ(get_outcome({"PUT", "/bucket/key?tagging=", "<Tagging/>"}), "MalformedXML");
  EXPECT_EQ(get_outcome({"PUT", "/bucket/missing?tagging=", make_tagging_body(1)}), "NoSuchKey");
  EXPECT_EQ(get_outcome({"PUT", "/bucket?tagging=", make_tagging_body(51)}), "InvalidTag");
}

TEST_F(TaggingTest, ABucketInheritsNoTagsFromAnEarlierOne) {
  EXPECT_EQ(get_outcome({"GET", "/bucket?tagging="}), "NoSuchTagSet");
  ASSERT_EQ(get_outcome({"PUT", "/bucket?tagging=", make_tagging_body(50, std::string(256, 'x'))}), "200");
  EXPECT_EQ(list_tag_keys("/bucket").size(), 50);
  ASSERT_EQ(get_outcome({"DELETE", "/bucket"}), "204");
  run_call({"PUT", "/bucket"});
  EXPECT_EQ(get_outcome({"GET", "/bucket?tagging="}), "NoSuchTagSet");
  simulator.run_for(2h);
  EXPECT_EQ(count_keys("c"), 0);
}

TEST_F(TaggingTest, AnUnfinalizedClusterStoresNoTags) {
  store.is_finalized = false;
  EXPECT_EQ(get_outcome({"PUT", "/bucket/key", "", {{"x-amz-tagging", "a=1"}}}), "NotImplemented");
  EXPECT_EQ(get_outcome({"PUT", "/bucket/key?tagging=", make_tagging_body(1)}), "NotImplemented");
  EXPECT_EQ(get_outcome({"PUT", "/bucket?tagging=", make_tagging_body(1)}), "NotImplemented");
  EXPECT_EQ(count_keys(""), 1);
}

}  // namespace
}  // namespace tierq::s3
