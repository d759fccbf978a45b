// Writes whose gateway has died, and whose commit arrives or is finished later.
#include "server/s3/cluster_service_fixture.h"

namespace tierq::s3 {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class OrphanedObjectTest : public ServiceTest {
 protected:
  // The bucket is deleted while the commits of these keys are on their way.
  void delete_bucket_during_commits(const std::vector<std::string>& keys) {
    for (const std::string& key : keys) {
      run_call({"PUT", "/bucket/" + key, "old"});
      late_objects_.insert(store.tenants[1].extract("obucket/" + key));
    }
    ASSERT_EQ(get_outcome({"DELETE", "/bucket"}), "204");
  }

  void deliver_commits() { store.tenants[1].insert(late_objects_.begin(), late_objects_.end()); }

  MemoryObjectService::Objects late_objects_;
};

TEST_F(OrphanedObjectTest, IsNotReadableWithoutItsBucket) {
  delete_bucket_during_commits({"key"});
  for (const char* target : {"/bucket/key", "/bucket/key?acl=", "/bucket/key?tagging="}) {
    deliver_commits();
    EXPECT_EQ(get_outcome({"GET", target}), "NoSuchBucket") << target;
  }
  deliver_commits();
  EXPECT_EQ(get_outcome({"PUT", "/bucket"}), "200");
  EXPECT_EQ(count_keys("o"), 0);
}

TEST_F(OrphanedObjectTest, IsNoPartOfTheNextBucket) {
  delete_bucket_during_commits({"a/key", "b/key", "key"});
  EXPECT_EQ(get_outcome({"PUT", "/bucket"}), "200");
  const auto run_after_commits = [this](Call call) {
    deliver_commits();
    return run_call(std::move(call));
  };
  EXPECT_EQ(run_after_commits({"GET", "/bucket/key"}).get_outcome(), "NoSuchKey");
  EXPECT_EQ(run_after_commits({"HEAD", "/bucket/key"}).status, 404);
  EXPECT_EQ(run_after_commits({"PUT", "/bucket/copy", "", {{"x-amz-copy-source", "bucket/key"}}}).status, 404);
  EXPECT_THAT(run_after_commits({"GET", "/bucket"}).get_values("//Key"), IsEmpty());
  EXPECT_EQ(run_after_commits({"PUT", "/bucket/key", "new", {{"if-none-match", "*"}}}).get_outcome(), "200");
  run_call({"PUT", "/bucket/b/new"});
  EXPECT_THAT(run_after_commits({"GET", "/bucket?delimiter=%2F"}).get_values("//Key | //CommonPrefixes/Prefix"),
              ElementsAre("key", "b/"));
  run_call({"DELETE", "/bucket/key"});
  run_call({"DELETE", "/bucket/b/new"});
  EXPECT_EQ(run_after_commits({"DELETE", "/bucket"}).get_outcome(), "204");
}

class PendingProposalTest : public ClusterServiceTest {
 protected:
  // Runs `call` for `duration`. Returns false if it has ended by then.
  bool interrupt_call(Call call, Duration duration) {
    TaskScope scope;
    scope.spawn(discard_reply(std::move(call)));
    cluster_->get_simulator().run_for(duration);
    return !scope.is_empty();
  }

  static constexpr Duration kStep = 250us;
};

TEST_F(PendingProposalTest, ACopyOntoItselfTakesEffect) {
  const auto make_copy = [](const std::string& mode) {
    return Call{
        "PUT",
        "/bucket/key",
        "",
        {{"x-amz-copy-source", "bucket/key"}, {"x-amz-metadata-directive", "REPLACE"}, {"x-amz-meta-mode", mode}}};
  };
  run_call({"PUT", "/bucket/key", "data"});
  for (Duration duration = kStep; interrupt_call(make_copy("old"), duration); duration += kStep) {
    EXPECT_EQ(run_call(make_copy("new")).get_outcome(), "200");
    EXPECT_EQ(run_call({"HEAD", "/bucket/key"}).fields["x-amz-meta-mode"], "new") << duration.count();
  }
}

TEST_F(PendingProposalTest, AnExclusivePutDoesNotReachTheNextBucket) {
  const Fields exclusive = {{"if-none-match", "*"}};
  int index = 0;
  for (const Bytes& data : {Bytes("new"), make_random_bytes(kStripeSize + 1)}) {
    for (Duration duration = kStep;; duration += 2 * kStep) {
      const std::string bucket = fmt::format("/bucket{}", index++);
      run_call({"PUT", bucket});
      if (!interrupt_call({"PUT", bucket + "/key", "old", exclusive}, duration)) break;
      if (run_call({"DELETE", bucket}).status != 204) continue;
      run_call({"PUT", bucket});
      EXPECT_EQ(run_call({"PUT", bucket + "/key", data, exclusive}).get_outcome(), "200") << bucket;
      cluster_->get_simulator().run_for(100ms);
      EXPECT_TRUE(run_call({"GET", bucket + "/key"}).body == data) << bucket;
    }
  }
}

TEST_F(PendingProposalTest, ADeleteBucketUndoesNoLaterCreation) {
  int index = 0;
  for (const bool creates_bucket : {true, false}) {
    for (Duration duration = kBucketLeaseDuration * 11 / 10;; duration += 2 * kStep) {
      const std::string bucket = fmt::format("/bucket{}", index++);
      run_call({"PUT", bucket});
      if (!interrupt_call({"DELETE", bucket}, duration)) break;
      const Reply reply = run_call(creates_bucket ? Call{"PUT", bucket} : Call{"POST", bucket + "/key?uploads="});
      EXPECT_EQ(run_call({"PUT", bucket + "/key"}).get_outcome(), reply.get_outcome()) << bucket;
    }
  }
}

}  // namespace
}  // namespace tierq::s3
