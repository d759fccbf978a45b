// Completions that stop at every point in time, on the real storage protocol, which erases tombstones.
#include <array>
#include <functional>
#include <map>
#include <set>

#include "runtime/storage_keys.h"
#include "server/s3/cluster_service_fixture.h"
#include "storage/store/key_location.h"

namespace tierq::s3 {
namespace {

class ClusterCompletionTest : public ClusterServiceTest {
 protected:
  struct InterruptedCompletion {
    std::string path;
    Call call;
  };

  ClusterCompletionTest() {
    config_.gateway_count = 2;
    config_.controller.write_timeout = 20s;
    config_.node.collection_delay = 2s;
    config_.node.sweep_interval = 5s;
  }

  InterruptedCompletion prepare_completion(const std::string& path, const Fields& fields) {
    const std::string upload = path + "?uploadId=" + run_call({"POST", path + "?uploads="}).get_value("//UploadId");
    const std::string etag = run_call({"PUT", ServiceFixture::get_part_target(upload, 1), "part"}).fields["etag"];
    return {path, {"POST", upload, make_completion_body({{1, etag}}), fields}};
  }

  Task<> store_outcome(Service& service, Runtime& runtime, Call call, std::string& outcome) {
    call.access_key = tenant_.access_key;
    outcome = (co_await call_service(service, runtime, tenant_.secret_key, std::move(call))).get_outcome();
  }

  // Each completion has a new key, and runs a little longer than the previous one. The last one has ended.
  std::vector<InterruptedCompletion> interrupt_completions(const std::string& prefix, const Fields& fields = {}) {
    std::vector<InterruptedCompletion> completions;
    bool has_ended = false;
    for (Duration duration = 0ms; !has_ended; duration += 100us) {
      const std::string path = fmt::format("/bucket/{}{}", prefix, completions.size());
      completions.push_back(prepare_completion(path, fields));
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

TEST_F(ClusterCompletionTest, EitherAReplacementOfItsPartOrItsRetrySucceeds) {
  std::set<std::string> results;
  for (const auto& [path, call] : interrupt_completions("key")) {
    const Reply part = run_call({"PUT", ServiceFixture::get_part_target(call.target, 1), "other"});
    const Reply retry = run_call(call);
    results.insert(part.get_outcome() + " " + retry.get_outcome() + " " + read_key(path));
  }
  EXPECT_THAT(results, testing::ElementsAre("200 InvalidPart NoSuchKey", "NoSuchUpload 200 part"));
}

TEST_F(ClusterCompletionTest, EitherItOrAConcurrentReplacementOfItsPartSucceeds) {
  Simulator& simulator = cluster_->get_simulator();
  Runtime& runtime = cluster_->get_gateway_process(0);
  std::set<std::string> results;
  for (Duration delay = -10ms; delay < 10ms; delay += 200us) {
    const auto [path, completion] = prepare_completion(fmt::format("/bucket/key{}", delay.count()), {});
    std::array calls{Call{"PUT", ServiceFixture::get_part_target(completion.target, 1), "other"}, completion};
    std::array<std::string, 2> outcomes;
    const std::size_t first = delay < 0ms ? 1 : 0;
    TaskScope scope;
    scope.spawn(store_outcome(*service_, runtime, calls.at(first), outcomes.at(first)));
    simulator.run_for(std::chrono::abs(delay));
    scope.spawn(store_outcome(*service_, runtime, calls.at(1 - first), outcomes.at(1 - first)));
    while (!scope.is_empty()) simulator.run_for(10ms);
    results.insert(outcomes[0] + " " + outcomes[1] + " " + read_key(path));
  }
  EXPECT_THAT(results, testing::ElementsAre("200 InvalidPart NoSuchKey", "NoSuchUpload 200 part"));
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

TEST_F(ClusterCompletionTest, ARetryAppliesAManifestThatAnotherWriteHasOvertaken) {
  for (const std::string method : {"PUT", "DELETE"}) {
    for (const auto& [path, call] : interrupt_completions(method)) {
      if (read_key(path) == "part") continue;
      run_call({method, path, method == "PUT" ? "other" : ""});
      EXPECT_EQ(run_call(call).get_outcome(), "200") << path;
      EXPECT_EQ(read_key(path), "part") << path;
    }
  }
}

// The first request still runs when a PUT overtakes its manifest, and an abort follows.
class OvertakenCompletionTest : public ClusterCompletionTest {
 protected:
  // Yields the outcomes of the completion, of the abort and of a read.
  std::set<std::string> race_with_abort(bool loses_member) {
    std::set<std::string> results;
    for (Duration delay = 0ms; delay < 30ms; delay += 100us) {
      const InterruptedCompletion completion = prepare_completion(fmt::format("/bucket/key{}", delay.count()), {});
      SimProcess& gateway = cluster_->get_gateway_process(1);
      Service service(gateway, cluster_->get_gateway(1).get_objects(),
                      [this](std::string_view /*access_key*/) { return &tenant_; });
      std::string outcome;
      TaskScope scope;
      scope.spawn(store_outcome(service, gateway, completion.call, outcome));
      cluster_->get_simulator().run_for(delay);
      gateway.pause();
      EXPECT_EQ(run_call({"PUT", completion.path, "other"}).get_outcome(), "200");
      const std::string abort_outcome = run_call({"DELETE", completion.call.target}).get_outcome();
      if (loses_member) cluster_->isolate_process(cluster_->get_node_process(0));
      gateway.resume();
      cluster_->get_simulator().run_for(2s);
      if (loses_member) {
        cluster_->heal_partitions();
        EXPECT_TRUE(cluster_->wait_until_settled(1min).ok());
      }
      results.insert(fmt::format("{} {} {}", outcome, abort_outcome, read_key(completion.path)));
    }
    std::erase_if(results, [](const std::string& result) { return result.starts_with("ServiceUnavailable"); });
    return results;
  }
};

TEST_F(OvertakenCompletionTest, ACompletionAndAnAbortNeverBothSucceedBesideAPlainWrite) {
  EXPECT_THAT(race_with_abort(/*loses_member=*/false),
              testing::ElementsAre("200 NoSuchUpload other", "NoSuchUpload 204 other"));
}

TEST_F(OvertakenCompletionTest, NorAfterTheLossOfAMemberThatProvedTheAbort) {
  EXPECT_THAT(race_with_abort(/*loses_member=*/true),
              testing::ElementsAre("200 NoSuchUpload other", "NoSuchUpload 204 other"));
}

// The other write has read the key before the manifest applied, so it does not know what it replaces.
class ReplacedManifestTest : public ClusterCompletionTest {
 protected:
  // Yields the outcomes of the retry and of a read, after `conditional_write_count` further writes.
  std::set<std::string> retry_after_writes(int conditional_write_count) {
    Simulator& simulator = cluster_->get_simulator();
    TenantStore store(cluster_->get_gateway_process(0), cluster_->get_gateway(0).get_objects(), tenant_.id);
    std::map<std::string, std::unique_ptr<ObjectWriter>> writers;
    before_completion_ = [&](const std::string& path) {
      writers[path] = simulator.run_task(store.write_bytes("o" + path.substr(1), "other", {})).value();
    };
    std::set<std::string> results;
    for (const auto& [path, call] : interrupt_completions("key")) {
      if (read_key(path) != "part") continue;
      EXPECT_TRUE(
          simulator.run_task(store.commit_object(*writers[path], encode_stored(ObjectMetadata{.size = 5}))).ok());
      for (int index = 0; index < conditional_write_count; ++index)
        EXPECT_EQ(run_call({"PUT", path, "other", {{"if-match", "*"}}}).get_outcome(), "200");
      const std::string outcome = run_call(call).get_outcome();
      results.insert(outcome + " " + read_key(path));
    }
    return results;
  }
};

TEST_F(ReplacedManifestTest, ARetryUndoesNoWriteThatStartedBeforeTheManifestApplied) {
  EXPECT_THAT(retry_after_writes(0), testing::ElementsAre("NoSuchUpload other"));
}

TEST_F(ReplacedManifestTest, ARetryUndoesNoWriteAfterTheHistoryOfConditionalWritesHasOverflowed) {
  EXPECT_THAT(retry_after_writes(40), testing::ElementsAre("NoSuchUpload other"));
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

TEST_F(ClusterCompletionTest, ARetryAppliesAnOvertakenManifestWhileAMemberIsDown) {
  const std::vector<InterruptedCompletion> completions = interrupt_completions("key");
  cluster_->kill_process(cluster_->get_node_process(0));
  std::set<std::string> outcomes;
  for (const auto& [path, call] : completions) {
    if (read_key(path) == "part") continue;
    ASSERT_EQ(run_call({"PUT", path, "other"}).get_outcome(), "200");
    outcomes.insert(run_call(call).get_outcome());
  }
  EXPECT_THAT(outcomes, testing::ElementsAre("200"));
}

// The gateway's last messages reach only the member that a lookup asks first, so the first round of the PUT can see a
// manifest that no read returns.
TEST_F(ClusterCompletionTest, APutThatSeesAnUnconfirmedManifestLeavesItsUploadOpen) {
  Simulator& simulator = cluster_->get_simulator();
  const ClusterMap map = simulator.run_task(cluster_->get_admin().fetch_map()).value();
  std::set<std::string> results;
  for (Duration delay = 0ms; delay < 30ms; delay += 20us) {
    const auto [path, call] = prepare_completion(fmt::format("/bucket/key{}", delay.count()), {});
    SimProcess& gateway = cluster_->get_gateway_process(1);
    {
      Service service(gateway, cluster_->get_gateway(1).get_objects(),
                      [this](std::string_view /*access_key*/) { return &tenant_; });
      std::string outcome;
      TaskScope scope;
      scope.spawn(store_outcome(service, gateway, call, outcome));
      simulator.run_for(delay);
      if (scope.is_empty()) break;
      gateway.pause();
      simulator.run_for(5ms);
      const KeyLocation location(make_tenant_key(tenant_.id, "o" + path.substr(1)), map.groups.size());
      for (std::size_t index = 1; index < kGroupSize; ++index)
        simulator.get_network().block_direction(gateway,
                                                cluster_->get_node_process(location.get_member(map, index).node));
      gateway.resume();
      simulator.run_for(5ms);
    }
    cluster_->kill_process(gateway);
    TenantStore store(cluster_->get_gateway_process(0), cluster_->get_gateway(0).get_objects(), tenant_.id);
    if (read_key(path) == "NoSuchKey" &&
        simulator.run_task(store.create_writer("o" + path.substr(1), 0, {})).value()->get_previous_record().exists) {
      ASSERT_EQ(run_call({"PUT", path, "other"}).get_outcome(), "200");
      const std::string outcome = run_call(call).get_outcome();
      results.insert(outcome + " " + read_key(path));
    }
    cluster_->heal_partitions();
    ASSERT_TRUE(cluster_->restart_process(gateway).ok());
    ASSERT_TRUE(cluster_->wait_until_settled(1min).ok());
  }
  EXPECT_THAT(results, testing::ElementsAre("200 part"));
}

}  // namespace
}  // namespace tierq::s3
