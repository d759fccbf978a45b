#include <set>

#include "net/http/text.h"
#include "server/s3/service_fixture.h"

namespace tierq::s3 {
namespace {

using BucketTest = ServiceTest;
using testing::ElementsAre;

TEST_F(BucketTest, CreatesListsAndDeletesBuckets) {
  EXPECT_EQ(get_outcome({"PUT", "/bucket"}), "200");
  EXPECT_EQ(get_outcome({"PUT", "/another.one"}), "200");
  for (const char* name : {"/ab", "/Upper", "/a..b", "/-abc", "/192.0.2.1"}) {
    EXPECT_EQ(get_outcome({"PUT", name}), "InvalidBucketName") << name;
  }
  EXPECT_THAT(run_call({"GET", "/"}).get_values("//Bucket/Name"), ElementsAre("another.one", "bucket"));
  EXPECT_EQ(run_call({"GET", "/?max-buckets=1"}).get_value("//ContinuationToken"), "bucket");

  run_call({"PUT", "/bucket/key"});
  simulator.run_task(create_upload("/bucket/open"));
  EXPECT_EQ(get_outcome({"DELETE", "/bucket"}), "BucketNotEmpty");
  run_call({"DELETE", "/bucket/key"});
  EXPECT_EQ(get_outcome({"DELETE", "/bucket"}), "204");
  EXPECT_EQ(get_outcome({"PUT", "/bucket/key"}), "NoSuchBucket");
  EXPECT_EQ(get_outcome({"GET", "/bucket/key"}), "NoSuchBucket");
  simulator.run_for(1s);  // Removes the collection entry of the aborted upload.
  ASSERT_THAT(store.tenants[1], ElementsAre(testing::Key("banother.one"), testing::Key("dbucket")));
  EXPECT_EQ(store.tenants[1].at("dbucket")->record.layout.size, 0);
  // The first sweep after its epoch is settled deletes that record.
  simulator.run_for((2 * store.write_timeout) + (kPartSweepInterval * 5 / 4));
  EXPECT_THAT(store.tenants[1], ElementsAre(testing::Key("banother.one")));
}

TEST_F(BucketTest, ATenantAtItsQuotaCanDeleteEverything) {
  run_call({"PUT", "/bucket/key", "content"});
  simulator.run_task(create_upload("/bucket/open"));
  store.is_at_quota = true;
  const Reply refusal = run_call({"PUT", "/bucket/other", "content"});
  EXPECT_EQ(refusal.status, 507);
  EXPECT_EQ(refusal.get_value("//Message"), "storage quota");
  EXPECT_EQ(get_outcome({"DELETE", "/bucket/key"}), "204");
  EXPECT_EQ(get_outcome({"DELETE", "/bucket"}), "204");
}

TEST_F(BucketTest, OnlyARecentlyUsedNameWaitsForAnOutageOfOtherKeys) {
  EXPECT_EQ(get_outcome({"DELETE", "/bucket"}), "204");
  store.has_all_quorums = false;
  store.get_fault = [](Step step, const Bytes&) {
    return step == Step::kList ? absl::UnavailableError("a group has no quorum") : absl::OkStatus();
  };
  EXPECT_EQ(get_outcome({"PUT", "/unused"}), "200");
  EXPECT_EQ(get_outcome({"PUT", "/bucket"}), "ServiceUnavailable");
}

TEST_F(BucketTest, SeparatesTenants) {
  run_call({"PUT", "/bucket/key", "private"});
  const Fields copy = {{"x-amz-copy-source", "bucket/key"}};
  EXPECT_EQ(get_outcome({"GET", "/bucket/key", "", {}, "second"}), "NoSuchBucket");
  EXPECT_EQ(get_outcome({"PUT", "/bucket/key", "", {}, "second"}), "NoSuchBucket");
  EXPECT_EQ(get_outcome({"PUT", "/bucket", "", {}, "second"}), "200");
  EXPECT_EQ(get_outcome({"PUT", "/bucket/copy", "", copy, "second"}), "NoSuchKey");
  EXPECT_EQ(get_outcome({"DELETE", "/bucket/key", "", {}, "second"}), "204");
  EXPECT_EQ(run_call({"GET", "/bucket/key"}).body, "private");
}

TEST(BucketRaceTest, NeverAcknowledgesBothAWriteAndTheDeletionOfItsBucket) {
  std::set<std::string> outcomes;
  for (std::uint64_t seed = 0; seed < 300; ++seed) {
    ServiceFixture fixture(seed);
    Random random(seed);
    fixture.store.get_delay = [&](Step, const Bytes&) { return random.draw_duration(0ms, seed % 2 ? 40ms : 400ms); };
    std::map<std::string, int> statuses;
    const auto send_call = [&](Call call, std::size_t gateway) -> Task<> {
      statuses[call.method] = (co_await fixture.send_call(call, gateway)).status;
    };
    TaskScope scope;
    scope.spawn(send_call({"PUT", "/bucket/key"}, 0));
    scope.spawn(send_call({"DELETE", "/bucket"}, 1));
    fixture.simulator.run_for(1min);
    outcomes.insert(fmt::format("{} {}", statuses["PUT"], statuses["DELETE"]));
    EXPECT_EQ(fixture.count_keys("b"), statuses["DELETE"] == 204 ? 0 : 1) << seed;
    EXPECT_EQ(fixture.count_keys("o"), statuses["PUT"] == 200 ? 1 : 0) << seed;
  }
  EXPECT_THAT(outcomes, ElementsAre("200 409", "404 204"));
}

TEST_F(BucketTest, TheFirstListObjectsEncodesItsPrefixOnRequest) {
  for (const std::string prefix : {"a%1Bb/", "%EF%BF%BE", "%EF%BF%BF", "a%20b", "a%2Bb", "a%253Ab"}) {
    const Reply reply = run_call(
        {"GET", "/bucket?encoding-type=url&prefix=" + http::encode_component(http::decode_path(prefix).value())});
    EXPECT_EQ(reply.get_value("/ListBucketResult/Prefix"), prefix);
  }
  EXPECT_EQ(run_call({"GET", "/bucket?prefix=a%20b"}).get_value("/ListBucketResult/Prefix"), "a b");
}

std::string draw_name(Random& random, std::uint64_t max_size) {
  std::string name(random.draw_below(max_size + 1), ' ');
  for (char& character : name) character = "ab/&\r"[random.draw_below(5)];
  return name;
}

TEST_F(BucketTest, PagedListingsMatchAModel) {
  Random random(1);
  std::set<std::string> keys;
  run_call({"PUT", "/bucket0"});
  run_call({"PUT", "/bucket0/a"});
  while (keys.size() < 60) {
    const std::string key = "a" + draw_name(random, 4);
    keys.insert(key);
    ASSERT_EQ(get_outcome({"PUT", "/bucket/" + http::encode_path(key)}), "200");
  }
  for (int round = 0; round < 200; ++round) {
    const std::string prefix = round % 2 == 0 ? "" : "a" + draw_name(random, 1);
    const std::string delimiter = draw_name(random, 2);
    const std::string start = random.draw_bool(0.5) ? "" : "a" + draw_name(random, 3);
    std::set<std::string> expected;
    for (const std::string& key : keys) {
      const std::size_t position = delimiter.empty() ? std::string::npos : key.find(delimiter, prefix.size());
      const std::string result = position == std::string::npos ? key : key.substr(0, position + delimiter.size());
      if (key.starts_with(prefix) && result > start) expected.insert(result);
    }

    std::multiset<std::string> actual;
    std::string token;
    do {
      const Reply page = run_call(
          {"GET",
           fmt::format("/bucket?continuation-token={}&delimiter={}&list-type=2&max-keys={}&prefix={}&start-after={}",
                       http::encode_component(token), http::encode_component(delimiter), 1 + (round % 7),
                       http::encode_component(prefix), http::encode_component(start))});
      ASSERT_EQ(page.status, 200);
      const std::vector<std::string> results = page.get_values("//Key | //CommonPrefixes/Prefix");
      actual.insert(results.begin(), results.end());
      token = page.get_value("//NextContinuationToken");
      ASSERT_TRUE(token.empty() || std::ssize(results) == 1 + (round % 7));
    } while (!token.empty());
    ASSERT_THAT(actual, testing::ElementsAreArray(expected)) << round;
  }
}

class RecreatedBucketTest : public testing::Test, public ServiceFixture {};

// The survivors of the bucket's group have only the tombstone of an earlier bucket with its name.
TEST_F(RecreatedBucketTest, CreateBucketAfterAnAbandonmentRestoresTheObjectsAndUploads) {
  ASSERT_EQ(get_outcome({"DELETE", "/bucket"}), "204");
  ASSERT_EQ(get_outcome({"PUT", "/bucket"}), "200");
  ASSERT_EQ(get_outcome({"PUT", "/bucket/key", "data"}), "200");
  const std::string upload = simulator.run_task(create_upload("/bucket/upload"));
  const RequestContext context{
      .tenant = 1, .deadline = kNever, .expected_version = store.get_record(1, make_bucket_key("bucket")).version};
  ASSERT_TRUE(simulator.run_task(store.delete_object(context, make_bucket_key("bucket"))).ok());
  simulator.run_for(store.write_timeout);
  store.abandonment_epoch = store.get_write_epochs().current;
  ASSERT_EQ(get_outcome({"HEAD", "/bucket"}), "NoSuchBucket");

  ASSERT_EQ(get_outcome({"PUT", "/bucket"}), "200");
  EXPECT_EQ(run_call({"GET", "/bucket/key"}).body, "data");
  EXPECT_EQ(run_call({"GET", "/bucket"}).get_value("//Key"), "key");
  EXPECT_EQ(get_outcome({"GET", upload}), "200");
}

// The object is lost in the abandonment, and an import commits its record again.
TEST_F(RecreatedBucketTest, AnImportedObjectOfABucketThatWasDeletedAfterTheAbandonmentStaysDeleted) {
  run_call({"PUT", "/bucket/key", "data"});
  const auto object = store.tenants[1].at("obucket/key");
  store.tenants[1].erase("obucket/key");
  simulator.run_for(store.write_timeout);
  store.abandonment_epoch = store.get_write_epochs().current;
  ASSERT_EQ(get_outcome({"DELETE", "/bucket"}), "204");
  ASSERT_EQ(get_outcome({"PUT", "/bucket"}), "200");
  store.tenants[1]["obucket/key"] = object;
  EXPECT_EQ(get_outcome({"GET", "/bucket/key"}), "NoSuchKey");
  EXPECT_THAT(run_call({"GET", "/bucket"}).get_values("//Key"), testing::IsEmpty());
}

}  // namespace
}  // namespace tierq::s3
