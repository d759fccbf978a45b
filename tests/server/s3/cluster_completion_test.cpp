// Completions that stop at every point in time, on the real storage protocol, which erases tombstones.
#include <functional>
#include <map>
#include <set>

#include "server/s3/cluster_service_fixture.h"

namespace tierq::s3 {
namespace {

class ClusterCompletionTest : public ClusterServiceTest {
 protected:
  struct InterruptedCompletion {
    std::string path;
    Call call;
  };

  ClusterCompletionTest() {
    config_.controller.write_timeout = 20s;
    config_.node.collection_delay = 2s;
    config_.node.sweep_interval = 5s;
  }

  // Each completion has a new key, and runs a little longer than the previous one. The last one has ended.
  std::vector<InterruptedCompletion> interrupt_completions(const std::string& prefix, const Fields& fields = {}) {
    std::vector<InterruptedCompletion> completions;
    bool has_ended = false;
    for (Duration duration = 0ms; !has_ended; duration += 100us) {
      const std::string path = fmt::format("/bucket/{}{}", prefix, completions.size());
      const std::string upload = path + "?uploadId=" + run_call({"POST", path + "?uploads="}).get_value("//UploadId");
      const std::string etag = run_call({"PUT", ServiceFixture::get_part_target(upload, 1), "part"}).fields["etag"];
      completions.push_back({path, {"POST", upload, make_completion_body({{1, etag}}), fields}});
      before_completion_(path);
      TaskScope scope;
      scope.spawn(discard_reply(completions.back().call));
      cluster_->get_simulator().run_for(duration);
      has_ended = scope.is_empty();
    }
    return completions;
  }

  std::string read_key(const std::string& path) {
    const Reply reply = run_call({"GET", path});
    return reply.status == 200 ? reply.body : reply.get_outcome();
  }

  std::function<void(const std::string& path)> before_completion_ = [](const std::string& /*path*/) {};
};

TEST_F(ClusterCompletionTest, ARetrySucceeds) {
  for (const auto& [path, call] : interrupt_completions("key")) {
    EXPECT_EQ(run_call(call).get_outcome(), "200") << path;
    EXPECT_EQ(read_key(path), "part") << path;
  }
}

TEST_F(ClusterCompletionTest, AnAbortSucceedsUnlessTheObjectExists) {
  std::set<std::string> results;
  for (const auto& [path, call] : interrupt_completions("key")) {
    const std::string outcome = run_call({"DELETE", call.target}).get_outcome();
    run_call(call);
    results.insert(outcome + " " + read_key(path));
  }
  EXPECT_THAT(results, testing::ElementsAre("204 NoSuchKey", "NoSuchUpload part"));
}

TEST_F(ClusterCompletionTest, ARetryUndoesNoDeleteEvenAfterItsTombstoneIsErased) {
  for (const Duration delay : {0s, 200s}) {
    std::vector<InterruptedCompletion> completions = interrupt_completions(fmt::format("key{}-", delay.count()));
    std::erase_if(completions, [this](const auto& completion) { return read_key(completion.path) != "part"; });
    ASSERT_GT(completions.size(), 1);
    // A delete of the manifest itself would have the collector close the upload.
    for (const auto& [path, call] : completions) {
      EXPECT_EQ(run_call({"PUT", path, "new"}).get_outcome(), "200");
      EXPECT_EQ(run_call({"DELETE", path}).get_outcome(), "204");
    }
    cluster_->get_simulator().run_for(delay);
    for (const auto& [path, call] : completions) {
      EXPECT_EQ(run_call(call).get_outcome(), "NoSuchUpload") << path;
      EXPECT_EQ(read_key(path), "NoSuchKey") << path;
    }
  }
}

TEST_F(ClusterCompletionTest, ARetryAfterTheWriteTimeoutCompletesAnUploadOfANewKey) {
  const std::vector<InterruptedCompletion> completions = interrupt_completions("key");
  cluster_->get_simulator().run_for(200s);
  for (const auto& [path, call] : completions) {
    EXPECT_EQ(run_call(call).get_outcome(), "200") << path;
    EXPECT_EQ(read_key(path), "part") << path;
  }
}

// A manifest that was proposed counts as applied directly before the other write. Any other applies at the retry.
TEST_F(ClusterCompletionTest, ARetrySucceedsAfterAnotherWriteOfItsKey) {
  for (const std::string method : {"PUT", "DELETE"}) {
    const std::string other_content = method == "PUT" ? "other" : "NoSuchKey";
    std::set<std::string> results;
    for (const auto& [path, call] : interrupt_completions(method)) {
      if (read_key(path) == "part") continue;
      run_call({method, path, method == "PUT" ? "other" : ""});
      const std::string outcome = run_call(call).get_outcome();
      results.insert(outcome + " " + read_key(path));
    }
    EXPECT_THAT(results, testing::UnorderedElementsAre("200 part", "200 " + other_content));
  }
}

// The other write has read the key before the manifest applied, so it does not know what it replaces.
TEST_F(ClusterCompletionTest, ARetryUndoesNoWriteThatStartedBeforeTheManifestApplied) {
  Simulator& simulator = cluster_->get_simulator();
  TenantStore store(cluster_->get_gateway_process(0), cluster_->get_gateway(0).get_objects(), tenant_.id);
  std::map<std::string, std::unique_ptr<ObjectWriter>> writers;
  before_completion_ = [&](const std::string& path) {
    writers[path] = simulator.run_task(store.write_bytes("o" + path.substr(1), "other", {})).value();
  };
  std::set<std::string> results;
  for (const auto& [path, call] : interrupt_completions("key")) {
    if (read_key(path) != "part") continue;
    ASSERT_TRUE(simulator.run_task(store.commit_object(*writers[path], encode_stored(ObjectMetadata{.size = 5}))).ok());
    const std::string outcome = run_call(call).get_outcome();
    results.insert(outcome + " " + read_key(path));
  }
  EXPECT_THAT(results, testing::ElementsAre("200 other", "NoSuchUpload other"));
}

TEST_F(ClusterCompletionTest, AnExclusiveCompletionThatHasLostKeepsItsParts) {
  const Fields exclusive = {{"if-none-match", "*"}};
  std::vector<InterruptedCompletion> completions = interrupt_completions("key", exclusive);
  std::erase_if(completions, [&](const auto& completion) {
    return run_call({"PUT", completion.path, "winner", exclusive}).status != 200;
  });
  ASSERT_GT(completions.size(), 1);
  for (const auto& [path, call] : completions) {
    EXPECT_EQ(run_call({"PUT", path, "other"}).get_outcome(), "200");
    EXPECT_EQ(run_call(call).get_outcome(), "PreconditionFailed") << path;
    EXPECT_EQ(run_call({"POST", call.target, call.body}).get_outcome(), "200") << path;
    EXPECT_EQ(read_key(path), "part") << path;
  }
}

}  // namespace
}  // namespace tierq::s3
