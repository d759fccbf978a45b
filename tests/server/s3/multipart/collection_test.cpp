#include <gtest/gtest-spi.h>

#include "runtime/storage_keys.h"
#include "server/s3/cluster_service_fixture.h"
#include "server/s3/multipart/upload_credit.h"
#include "server/s3/race_fixture.h"
#include "storage/store/key_location.h"
#include "storage/store/usage_counters.h"

namespace tierq::s3 {
namespace {

constexpr std::int64_t kPartSize = 1000;

// An open upload of "/bucket/key" with one part.
class CollectionFixture : public RaceFixture {
 public:
  explicit CollectionFixture(std::uint64_t seed = 1) : RaceFixture(seed) {
    completion = {"POST", upload, make_completion_body({{1, upload_part(1)}})};
  }

  std::string upload_part(int part_number) {
    return run_call({"PUT", get_part_target(upload, part_number), Bytes(kPartSize, 'x')}).fields["etag"];
  }

  // What the nodes count for the parts and their collection entries, and for the object's and the upload's
  // keys beyond their own content.
  std::int64_t sum_part_bytes() {
    std::int64_t sum = 0;
    for (const Bytes& key : {Bytes("obucket/key"), Bytes("ubucket/key") + '\0' + upload.substr(upload.find('=') + 1)}) {
      if (const Record record = store.get_record(1, key); record.version != Version{}) {
        const auto content_size =
            static_cast<std::int64_t>(record.exists ? record.get_object_layout().modeled_size : 0);
        sum += get_quota_bytes(make_tenant_key(1, key), record) - content_size;
      }
    }
    for (const auto& [key, object] : store.tenants[1]) {
      if (key.starts_with('p') || key.starts_with('g')) sum += get_quota_bytes(make_tenant_key(1, key), object->record);
    }
    return sum;
  }

  void expect_all_collected() {
    EXPECT_EQ(count_keys("p"), 0);
    EXPECT_EQ(count_keys("g"), 0);
  }

  std::string upload = simulator.run_task(create_upload("/bucket/key"));
  Call completion;
};

class CollectionTest : public testing::Test, public CollectionFixture {};

TEST_F(CollectionTest, PartsOfAReplacedObjectStopCountingAtOnceAndStayForItsDownloads) {
  ASSERT_EQ(get_outcome(completion), "200");
  ASSERT_EQ(get_outcome({"PUT", "/bucket/key", "new"}), "200");
  simulator.run_for(1s);
  EXPECT_EQ(sum_part_bytes(), 0);
  restart_gateway(0);
  simulator.run_for(kReplacedPartsDelay - 2s);
  EXPECT_EQ(count_keys("p"), 2);
  simulator.run_for(30s);
  expect_all_collected();
}

TEST_F(CollectionTest, ReplacedAndOmittedPartsStopCounting) {
  upload_part(1);
  upload_part(2);
  simulator.run_for(1s);
  EXPECT_EQ(sum_part_bytes(), 2 * kPartSize);
  ASSERT_EQ(get_outcome(completion), "200");
  simulator.run_for(1s);
  EXPECT_EQ(sum_part_bytes(), kPartSize);
  simulator.run_for(kReplacedPartsDelay + 30s);
  EXPECT_EQ(count_keys("p") + count_keys("g"), 1);
  EXPECT_EQ(run_call({"GET", "/bucket/key"}).body, Bytes(kPartSize, 'x'));
}

// The first step for the omitted part has the same upload and delay.
TEST_F(CollectionTest, PartsOfAReplacedObjectStopCountingAtOnceAfterAnEarlierStep) {
  upload_part(2);
  ASSERT_EQ(get_outcome(completion), "200");
  simulator.run_for(1s);
  ASSERT_EQ(get_outcome({"PUT", "/bucket/key", "new"}), "200");
  simulator.run_for(1s);
  EXPECT_EQ(sum_part_bytes(), 0);
}

TEST_F(CollectionTest, APartThatASmallerOneReplacesStopsCounting) {
  run_call({"PUT", get_part_target(upload, 1), Bytes(kPartSize / 2, 'x')});
  simulator.run_for(1s);
  EXPECT_EQ(sum_part_bytes(), kPartSize / 2);
}

TEST_F(CollectionTest, ConcurrentFirstAttemptsOfAPartCountOnce) {
  for (const std::size_t gateway : {0, 1})
    start_call({"PUT", get_part_target(upload, 2), Bytes(kPartSize, 'x')}, gateway);
  simulator.run_for(1s);
  EXPECT_EQ(sum_part_bytes(), 2 * kPartSize);
}

TEST(CollectionCrashTest, ARepeatedPartCountsOnceWheneverItsFirstAttemptEnds) {
  for (const bool is_crash : {false, true}) {
    for (int step_index = 0;; ++step_index) {
      CollectionFixture fixture;
      const Call call{"PUT", ServiceFixture::get_part_target(fixture.upload, 2), Bytes(kPartSize, 'x')};
      if (!fixture.start_stalled_call(call, step_index)) break;
      is_crash ? fixture.crash_stalled_gateway() : fixture.close_stalled_connection();
      fixture.simulator.run_for(2 * RaceFixture::kStallDuration);
      fixture.run_call(call);
      fixture.simulator.run_for(1s);
      EXPECT_EQ(fixture.sum_part_bytes(), 2 * kPartSize) << "is_crash " << is_crash << ", step " << step_index;
    }
  }
}

// The plain write has read the key before the completion, and commits this long after it.
class UnseenManifestTest : public CollectionTest, public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(Milliseconds, UnseenManifestTest, testing::Values(100, 1500, 20'000, 40'000, 59'000));

TEST_P(UnseenManifestTest, PartsStopCountingAfterAPlainWriteThatNeverSawTheManifest) {
  TenantStore plain_store(runtime, store, 1);
  const auto writer = simulator.run_task(plain_store.write_bytes("obucket/key", {}, std::nullopt)).value();
  ASSERT_EQ(get_outcome(completion), "200");
  const Duration delay = std::chrono::milliseconds(GetParam());
  simulator.run_for(delay);
  ASSERT_TRUE(simulator.run_task(plain_store.commit_object(*writer, encode_stored(ObjectMetadata()))).ok());
  simulator.run_for(std::min<Duration>(delay + 1s, 4s));
  EXPECT_EQ(sum_part_bytes(), 0);
}

// The completion's flag is gone after its first check, and the later checks are only in its gateway's memory.
TEST_F(CollectionTest, PartsStopCountingIfTheGatewayStopsBeforeASlowPlainWrite) {
  TenantStore plain_store(runtime, store, 1);
  const auto writer = simulator.run_task(plain_store.write_bytes("obucket/key", {}, std::nullopt)).value();
  ASSERT_EQ(get_outcome(completion), "200");
  simulator.run_for(1s);
  restart_gateway(0);
  ASSERT_TRUE(simulator.run_task(plain_store.commit_object(*writer, encode_stored(ObjectMetadata()))).ok());
  simulator.run_for(2min);
  EXPECT_EQ(sum_part_bytes(), 0);
}

TEST_F(CollectionTest, PartsStopCountingIfAllGatewaysRestartBeforeAVerySlowPlainWrite) {
  TenantStore plain_store(runtime, store, 1);
  const auto writer = simulator.run_task(plain_store.write_bytes("obucket/key", {}, std::nullopt)).value();
  ASSERT_EQ(get_outcome(completion), "200");
  simulator.run_for(25s);
  for (const std::size_t gateway : {0, 1}) restart_gateway(gateway);
  ASSERT_TRUE(simulator.run_task(plain_store.commit_object(*writer, encode_stored(ObjectMetadata()))).ok());
  simulator.run_for(2min);
  EXPECT_EQ(sum_part_bytes(), 0);
}

// The lookups allow 40 checks a second, and these manifests ask for 100.
TEST_F(CollectionTest, ABacklogOfManifestChecksDelaysNeitherAFirstCheckNorTheLastOnes) {
  for (int index = 0; index < 300; ++index) {
    const std::string other_upload = simulator.run_task(create_upload(fmt::format("/bucket/other-{}", index)));
    const std::string etag = run_call({"PUT", get_part_target(other_upload, 1), "x"}).fields["etag"];
    ASSERT_EQ(get_outcome({"POST", other_upload, make_completion_body({{1, etag}})}), "200");
  }
  simulator.run_for(2s);
  store.get_delay = [](Step, const Bytes& key) { return key.starts_with("obucket/other") ? 200ms : 1ms; };
  simulator.run_for(20s);
  ASSERT_EQ(get_outcome(completion), "200");
  simulator.run_for(1s);
  EXPECT_EQ(count_keys("g?"), 0);
  simulator.run_for(70s);
  EXPECT_EQ(count_keys("g="), 0);
}

// The parts of a gateway that stops should count for only about 15 s.
using KnownIssueUnseenManifest = CollectionTest;

TEST_F(KnownIssueUnseenManifest, PartsStopCountingSoonIfTheGatewayStopsBeforeASlowPlainWrite) {
  TenantStore plain_store(runtime, store, 1);
  const auto writer = simulator.run_task(plain_store.write_bytes("obucket/key", {}, std::nullopt)).value();
  ASSERT_EQ(get_outcome(completion), "200");
  simulator.run_for(1s);
  restart_gateway(0);
  ASSERT_TRUE(simulator.run_task(plain_store.commit_object(*writer, encode_stored(ObjectMetadata()))).ok());
  simulator.run_for(20s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(sum_part_bytes(), 0), "sum_part_bytes");
}

TEST_F(CollectionTest, DeletedPartsStopCountingBesideSlowErasures) {
  ASSERT_EQ(get_outcome(completion), "200");
  for (int index = 0; index < 20; ++index) {
    const std::string other_upload = simulator.run_task(create_upload("/bucket/other"));
    run_call({"PUT", get_part_target(other_upload, 1), "x"});
    run_call({"DELETE", other_upload});
  }
  store.get_delay = [](Step step, const Bytes& key) -> Duration {
    return (step == Step::kHead || step == Step::kDelete) && key.starts_with('p') ? 20s : 1ms;
  };
  simulator.run_for(kDeletedPartsDelay + 5s);
  ASSERT_EQ(get_outcome({"DELETE", "/bucket/key"}), "204");
  simulator.run_for(1s);
  EXPECT_EQ(sum_part_bytes(), 0);
}

// The parameter tells whether the object that has replaced the manifest is deleted too.
class LostDeleteTest : public CollectionTest, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(Keys, LostDeleteTest, testing::Bool());

TEST_P(LostDeleteTest, PartsOfAReplacedObjectStayForItsDownloads) {
  ASSERT_EQ(get_outcome(completion), "200");
  const Record manifest = store.get_record(1, "obucket/key");
  ASSERT_EQ(get_outcome({"PUT", "/bucket/key", "new"}), "200");
  if (GetParam()) ASSERT_EQ(get_outcome({"DELETE", "/bucket/key"}), "204");
  BucketCache buckets;
  PartCollector collector(runtime, store, buckets, {});
  TenantStore tenant_store(runtime, store, 1);
  ASSERT_TRUE(absl::IsAlreadyExists(
      simulator.run_task(collector.delete_object_version(tenant_store, {"bucket", "key"}, manifest))));
  simulator.run_for(kReplacedPartsDelay - 2s);
  EXPECT_EQ(count_keys("p"), 2);
  simulator.run_for(30s);
  expect_all_collected();
}

TEST_F(CollectionTest, RepeatingAPartOfAnOpenUploadDoesNotEvadeTheQuota) {
  for (int attempt = 1; attempt < 20; ++attempt) upload_part(1);
  simulator.run_for(2h);
  EXPECT_EQ(sum_part_bytes(), 16 * kPartSize);
}

TEST_F(CollectionTest, PartsOfAnObjectWhoseDeleteFailedKeepCounting) {
  ASSERT_EQ(get_outcome(completion), "200");
  store.get_fault = [this](Step /*step*/, const Bytes& key) {
    return key.starts_with('b') && count_keys("g") > 0 ? absl::UnavailableError("") : absl::OkStatus();
  };
  store.get_delay = [](Step step, const Bytes& key) {
    return step == Step::kCommit && key.starts_with('g') ? 300ms : 1ms;
  };
  ASSERT_EQ(get_outcome({"DELETE", "/bucket/key"}), "ServiceUnavailable");
  simulator.run_for(3min);
  EXPECT_EQ(sum_part_bytes(), kPartSize);
  EXPECT_EQ(run_call({"GET", "/bucket/key"}).body, Bytes(kPartSize, 'x'));
}

TEST_F(CollectionTest, APartThatCommitsAfterTheCollectionAndFailsIsCollected) {
  store.get_delay = [](Step step, const Bytes& key) -> Duration {
    return step == Step::kCommit && key.starts_with('p') ? 2 * kDeletedPartsDelay : 1ms;
  };
  start_call({"PUT", get_part_target(upload, 2), "late"}, 0);
  simulator.run_for(1s);
  ASSERT_EQ(get_outcome({"DELETE", upload}), "204");
  simulator.run_for(kDeletedPartsDelay + 10s);
  store.on_change = [this](const Bytes& /*key*/) {
    return outcomes[0].empty() ? absl::UnavailableError("") : absl::OkStatus();
  };
  simulator.run_for(2 * kDeletedPartsDelay);
  EXPECT_EQ(outcomes[0], "ServiceUnavailable");
  expect_all_collected();
}

TEST_F(CollectionTest, AnAnnouncementOutlastsAnotherGatewaysStepBeforeItsWrite) {
  run_call({"PUT", get_part_target(upload, 1), Bytes(kPartSize, 'x')}, 1);
  store.get_delay = [](Step step, const Bytes& key) {
    return step == Step::kDelete && key.starts_with('u') ? 900ms : 1ms;
  };
  ASSERT_EQ(get_outcome({"DELETE", upload}), "204");
  restart_gateway(0);
  simulator.run_for(kDeletedPartsDelay + 20s);
  expect_all_collected();
}

TEST_F(CollectionTest, PartsStopCountingWhileAGroupIsUnavailable) {
  const auto no_fault = std::exchange(store.get_fault, [](Step step, const Bytes& /*key*/) {
    return step == Step::kList ? absl::UnavailableError("a group has no quorum") : absl::OkStatus();
  });
  ASSERT_EQ(get_outcome({"DELETE", upload}), "204");
  simulator.run_for(10s);
  EXPECT_EQ(sum_part_bytes(), 0);
  store.get_fault = no_fault;
  simulator.run_for(10s);
  EXPECT_EQ(sum_part_bytes(), 0);
}

TEST_F(CollectionTest, NoPartIsDeletedOrForgottenWhileTheGroupOfAnotherIsUnavailable) {
  const Bytes missing_key = store.tenants[1].lower_bound("p")->first;
  const auto no_fault = std::exchange(store.get_fault, [&](Step step, const Bytes& key) {
    return step == Step::kList || key == missing_key ? absl::UnavailableError("no quorum") : absl::OkStatus();
  });
  const auto key_count = count_keys("p");
  ASSERT_EQ(get_outcome({"DELETE", upload}), "204");
  simulator.run_for(3 * kDeletedPartsDelay);
  EXPECT_EQ(sum_part_bytes(), kPartSize);  // Like every key of that group, the part keeps counting.
  EXPECT_EQ(count_keys("p"), key_count);
  store.get_fault = no_fault;
  simulator.run_for(3 * kDeletedPartsDelay);
  expect_all_collected();
}

TEST_F(CollectionTest, PartsOfAnAbortedUploadStopCountingWhileTheGroupOfItsObjectIsUnavailable) {
  const auto no_fault = std::exchange(store.get_fault, [](Step /*step*/, const Bytes& key) {
    return key.starts_with('o') ? absl::UnavailableError("a group has no quorum") : absl::OkStatus();
  });
  ASSERT_EQ(get_outcome({"DELETE", upload}), "204");
  simulator.run_for(2s);
  EXPECT_EQ(sum_part_bytes(), 0);
  store.get_fault = no_fault;
  simulator.run_for(3 * kDeletedPartsDelay);
  expect_all_collected();
}

// The unavailable group's bytes stay in the ledger, so a deletion would subtract the part twice.
TEST_F(CollectionTest, NoPartIsDeletedWhileAnUnavailableEntrySubtractsIt) {
  ASSERT_EQ(get_outcome({"DELETE", upload}), "204");
  simulator.run_for(2s);
  store.get_fault = [](Step /*step*/, const Bytes& key) {
    return key.starts_with('g') ? absl::UnavailableError("a group has no quorum") : absl::OkStatus();
  };
  ASSERT_EQ(get_outcome({"DELETE", upload}), "NoSuchUpload");
  simulator.run_for(3 * kPartSweepInterval);
  EXPECT_EQ(sum_part_bytes(), 0);
}

// The parameter has the first letter of the unavailable key, and whether the request is an abort. A pending flag is in
// the group of the request's own write.
class CollectionOutageTest : public CollectionTest, public testing::WithParamInterface<std::pair<char, bool>> {};
INSTANTIATE_TEST_SUITE_P(Keys, CollectionOutageTest,
                         testing::Values(std::pair('g', true), std::pair('g', false), std::pair('u', false)));

TEST_P(CollectionOutageTest, PartsStopCountingAtOnceAndAreNeverSubtractedTwice) {
  const auto [prefix, is_abort] = GetParam();
  if (!is_abort) ASSERT_EQ(get_outcome(completion), "200");
  const auto no_fault = std::exchange(store.get_fault, [prefix](Step /*step*/, const Bytes& key) {
    return key.starts_with(prefix) && !key.starts_with("g?") ? absl::UnavailableError("a group has no quorum")
                                                             : absl::OkStatus();
  });
  store.on_change = [&](const Bytes& /*key*/) {
    EXPECT_GE(sum_part_bytes(), 0);
    return absl::OkStatus();
  };
  ASSERT_EQ(get_outcome({"DELETE", is_abort ? upload : "/bucket/key"}), "204");
  EXPECT_EQ(sum_part_bytes(), 0);
  simulator.run_for(3 * kDeletedPartsDelay);
  restart_gateway(0);
  simulator.run_for(3 * kPartSweepInterval);
  EXPECT_EQ(sum_part_bytes(), 0);
  store.get_fault = no_fault;
  simulator.run_for(4 * kPartSweepInterval);
  expect_all_collected();
  EXPECT_EQ(sum_part_bytes(), 0);
}

// The parameter is the first letter of the key whose group fails once the manifest is committed.
class CompletionOutageTest : public CollectionTest, public testing::WithParamInterface<char> {};
INSTANTIATE_TEST_SUITE_P(Keys, CompletionOutageTest, testing::Values('g', 'u'));

TEST_P(CompletionOutageTest, AnObjectCountsOnce) {
  store.get_fault = [this](Step /*step*/, const Bytes& key) {
    return key.starts_with(GetParam()) && count_keys("o") > 0 ? absl::UnavailableError("a group has no quorum")
                                                              : absl::OkStatus();
  };
  run_call(completion);
  ASSERT_EQ(count_keys("o"), 1);
  simulator.run_for(3 * kDeletedPartsDelay);
  EXPECT_EQ(sum_part_bytes(), kPartSize);
}

// Each test changes the garbage of the upload.
class DirtyFlagTest : public CollectionTest {
 protected:
  // Requires one flag in the group of the first key that starts with `prefix` and changes during `call`.
  void expect_flag_before_write(const Call& call, std::string_view prefix) {
    int write_count = 0;
    store.on_change = [&](const Bytes& key) {
      if (!key.starts_with(prefix) || write_count++ > 0) return absl::OkStatus();
      const auto get_hash = [](const Bytes& hashed_key) {
        return KeyLocation(make_tenant_key(1, hashed_key), 1).get_hash();
      };
      EXPECT_EQ(count_keys("g?"), 1);
      EXPECT_EQ(get_hash(store.tenants[1].lower_bound("g?")->first), get_hash(key));
      return absl::OkStatus();
    };
    EXPECT_EQ(run_call(call).status / 100, 2);
    EXPECT_GT(write_count, 0);
    store.on_change = [](const Bytes& /*key*/) { return absl::OkStatus(); };
    simulator.run_for(5s);
    EXPECT_EQ(count_keys("g?"), 0);
  }
};

TEST_F(DirtyFlagTest, EachWriteThatMakesGarbageFollowsAFlagInItsGroup) {
  const std::string id = upload.substr(upload.find('=') + 1);
  expect_flag_before_write({"PUT", get_part_target(upload, 1), Bytes(kPartSize, 'x')}, "p" + id + "/00001/f");
  expect_flag_before_write(completion, "o");
  expect_flag_before_write({"PUT", "/bucket/key"}, "o");
  upload = simulator.run_task(create_upload("/bucket/key"));
  ASSERT_EQ(get_outcome({"POST", upload, make_completion_body({{1, upload_part(1)}})}), "200");
  simulator.run_for(1s);
  expect_flag_before_write({"DELETE", "/bucket/key"}, "o");
  upload = simulator.run_task(create_upload("/bucket/key"));
  expect_flag_before_write({"DELETE", upload}, "u");
}

TEST_F(DirtyFlagTest, AWriteWhoseFlagFailsHasNoEffect) {
  ASSERT_EQ(get_outcome(completion), "200");
  store.get_fault = [](Step /*step*/, const Bytes& key) {
    return key.starts_with("g?") ? absl::UnavailableError("a group has no quorum") : absl::OkStatus();
  };
  EXPECT_EQ(get_outcome({"PUT", "/bucket/key"}), "ServiceUnavailable");
  EXPECT_EQ(get_outcome({"DELETE", "/bucket/key"}), "ServiceUnavailable");
  EXPECT_EQ(run_call({"GET", "/bucket/key"}).body, Bytes(kPartSize, 'x'));
}

TEST_F(DirtyFlagTest, AFullClusterThatRefusesFlagsDeletes) {
  store.get_fault = [](Step step, const Bytes& key) {
    return step == Step::kCommit && key.starts_with('g') ? absl::OutOfRangeError("") : absl::OkStatus();
  };
  ASSERT_EQ(get_outcome({"DELETE", upload}), "204");
  simulator.run_for(kDeletedPartsDelay + 1s);
  expect_all_collected();
}

TEST_F(DirtyFlagTest, AnUnfinalizedClusterHasNoFlags) {
  store.is_finalized = false;
  ASSERT_EQ(get_outcome({"DELETE", upload}), "204");
  EXPECT_EQ(count_keys("g"), 0);
}

TEST_F(DirtyFlagTest, PartsCountAgainOnlyBesideAStalledFlagAndNeverTooLittle) {
  for (int part_number = 2; part_number <= 20; ++part_number) upload_part(part_number);
  ASSERT_EQ(get_outcome({"DELETE", upload}), "204");
  simulator.run_for(2s);
  EXPECT_EQ(count_keys("g?") + count_keys("g!"), 0);
  store.on_change = [this](const Bytes& /*key*/) {
    EXPECT_GE(sum_part_bytes(), 0);
    EXPECT_TRUE(sum_part_bytes() == 0 || count_keys("g!") > 0);
    return absl::OkStatus();
  };
  simulator.run_for(kDeletedPartsDelay + 2s);
  expect_all_collected();
}

TEST_F(DirtyFlagTest, AnErasureWaitsForACertainLedgerButNotForever) {
  ASSERT_EQ(get_outcome({"DELETE", upload}), "204");
  store.has_uncertain_usage = true;
  simulator.run_for(kDeletedPartsDelay + 3s);
  EXPECT_EQ(count_keys("p"), 2);
  EXPECT_EQ(count_keys("g!"), 0);
  simulator.run_for(3s);
  expect_all_collected();
}

TEST_F(DirtyFlagTest, TheExpiryOfAnUploadFollowsAFlag) {
  simulator.run_for(kUploadLifetime - 1h);
  store.on_change = [this](const Bytes& /*key*/) {
    EXPECT_TRUE(count_keys("u") > 0 || sum_part_bytes() == 0 || count_keys("g?") + count_keys("g!") > 0);
    return absl::OkStatus();
  };
  simulator.run_for(6h);
  expect_all_collected();
}

// A first attempt has a conflict with another completion, and the gateway stops at the commit of the second one.
TEST_F(DirtyFlagTest, ARepeatedAttemptOfACompletionFlagsTheUploadThatItReplaces) {
  const std::string other_upload = simulator.run_task(create_upload("/bucket/key"));
  const std::string etag = run_call({"PUT", get_part_target(other_upload, 1), Bytes(kPartSize, 'y')}).fields["etag"];
  store.get_delay = [is_first = true](Step step, const Bytes& key) mutable -> Duration {
    return step == Step::kCommit && key.starts_with('o') && std::exchange(is_first, false) ? 2min : 1ms;
  };
  start_call(completion, 0);
  simulator.run_for(1s);
  ASSERT_EQ(run_call({"POST", other_upload, make_completion_body({{1, etag}})}, 1).status, 200);
  simulator.run_for(110s);
  ASSERT_TRUE(simulator.run_until([this] { return !outcomes[0].empty(); }, 1min));
  ASSERT_EQ(run_call({"GET", "/bucket/key"}, 1).body, Bytes(kPartSize, 'x'));
  restart_gateway(0);
  simulator.run_for(80s);
  EXPECT_EQ(sum_part_bytes(), kPartSize);
}

TEST_F(DirtyFlagTest, AnotherGatewayCollectsAReplacedObjectWhoseEntryWasUnavailable) {
  ASSERT_EQ(get_outcome(completion), "200");
  simulator.run_for(1s);
  const Bytes entry_key = "g" + upload.substr(upload.find('=') + 1);
  const auto no_fault = std::exchange(store.get_fault, [&](Step /*step*/, const Bytes& key) {
    return key == entry_key ? absl::UnavailableError("a group has no quorum") : absl::OkStatus();
  });
  ASSERT_EQ(get_outcome({"PUT", "/bucket/key"}), "200");
  restart_gateway(0);
  simulator.run_for(3min);
  EXPECT_EQ(count_keys("g?"), 1);
  EXPECT_EQ(count_keys("g!"), 1);
  store.get_fault = no_fault;
  simulator.run_for(2min);
  EXPECT_EQ(sum_part_bytes(), 0);
  EXPECT_EQ(count_keys("g?") + count_keys("g!"), 0);
}

// The tenant's writes get 503 meanwhile, if the parts fill its quota.
using KnownIssueCollection = CollectionTest;

TEST_F(KnownIssueCollection, PartsOfAReplacedObjectStopCountingWhileTheGroupOfTheirEntryIsUnavailable) {
  ASSERT_EQ(get_outcome(completion), "200");
  store.get_fault = [](Step /*step*/, const Bytes& key) {
    return key.starts_with('g') && !key.starts_with("g?") ? absl::UnavailableError("a group has no quorum")
                                                          : absl::OkStatus();
  };
  ASSERT_EQ(get_outcome({"PUT", "/bucket/key"}), "200");
  simulator.run_for(3 * kDeletedPartsDelay);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(sum_part_bytes(), 0), "sum_part_bytes");
}

TEST_F(CollectionTest, PartsStopCountingAfterAnOutageInWhichTheirGatewayStopped) {
  ASSERT_EQ(get_outcome(completion), "200");
  simulator.run_for(1s);
  const Bytes entry_key = "g" + upload.substr(upload.find('=') + 1);
  const auto no_fault = std::exchange(store.get_fault, [&](Step /*step*/, const Bytes& key) {
    return key == entry_key ? absl::UnavailableError("a group has no quorum") : absl::OkStatus();
  });
  ASSERT_EQ(get_outcome({"PUT", "/bucket/key"}), "200");
  restart_gateway(0);
  store.get_fault = no_fault;
  simulator.run_for(5min);
  EXPECT_EQ(sum_part_bytes(), 0);
}

TEST_F(CollectionTest, AnUnfinalizedClusterCollectsWithoutEntries) {
  store.is_finalized = false;
  ASSERT_EQ(get_outcome({"DELETE", upload}), "204");
  simulator.run_for(1s);
  EXPECT_EQ(count_keys("g"), 0);
  simulator.run_for(kDeletedPartsDelay);
  expect_all_collected();
}

TEST_F(CollectionTest, AFullClusterThatRefusesEntriesCollects) {
  store.get_fault = [](Step step, const Bytes& key) {
    return step == Step::kCommit && key.starts_with('g') ? absl::OutOfRangeError("") : absl::OkStatus();
  };
  ASSERT_EQ(get_outcome({"DELETE", upload}), "204");
  simulator.run_for(kDeletedPartsDelay + 1s);
  expect_all_collected();
}

TEST(CollectionCrashTest, ADeleteOrAbortIsCollectedWhicheverStepItsGatewayStopsAt) {
  for (const bool is_abort : {false, true}) {
    for (int step_index = 0;; ++step_index) {
      SCOPED_TRACE(fmt::format("is_abort {}, step {}", is_abort, step_index));
      CollectionFixture fixture;
      if (!is_abort) fixture.run_call(fixture.completion);
      const Call call{"DELETE", is_abort ? fixture.upload : "/bucket/key"};
      const bool is_stalled = fixture.start_stalled_call(call, step_index);
      fixture.crash_stalled_gateway();
      fixture.run_call(call, 1);
      fixture.simulator.run_for(16s);
      EXPECT_EQ(fixture.sum_part_bytes(), 0);
      fixture.simulator.run_for(kDeletedPartsDelay);
      fixture.expect_all_collected();
      if (!is_stalled) break;
    }
  }
}

TEST(CollectionCrashTest, NoPartIsSubtractedTwiceWheneverItsCollectorStops) {
  for (Duration stop_time = 0ms; stop_time < 40ms; stop_time += 1ms) {
    CollectionFixture fixture;
    for (const int part_number : {2, 3}) fixture.upload_part(part_number);
    fixture.run_call({"DELETE", fixture.upload});
    fixture.simulator.run_for(1s);
    fixture.store.on_change = [&](const Bytes& /*key*/) {
      EXPECT_GE(fixture.sum_part_bytes(), 0);
      EXPECT_TRUE(fixture.sum_part_bytes() == 0 || fixture.count_keys("g!") > 0);
      return absl::OkStatus();
    };
    ASSERT_TRUE(fixture.simulator.run_until([&] { return fixture.count_keys("g!") > 0; }, kDeletedPartsDelay));
    fixture.simulator.run_for(stop_time);
    fixture.restart_gateway(0);
    fixture.simulator.run_for(16s);
    EXPECT_EQ(fixture.sum_part_bytes(), 0);
    fixture.simulator.run_for(44s);
    fixture.expect_all_collected();
  }
}

using ClusterCollectionTest = ClusterServiceTest;

TEST_F(ClusterCollectionTest, APutAnnouncesTheUploadThatCompletedDuringItsTransfer) {
  const std::string id = run_call({"POST", "/bucket/key?uploads="}).get_value("//UploadId");
  const std::string etag =
      run_call({"PUT", "/bucket/key?partNumber=1&uploadId=" + id, Bytes(kPartSize, 'x')}).fields["etag"];
  TaskScope put;
  put.spawn(discard_reply(
      {.method = "PUT", .target = "/bucket/key", .body = Bytes(2 * kStripeSize, 'y'), .last_byte_delay = 2s}));
  Simulator& simulator = cluster_->get_simulator();
  simulator.run_for(1s);
  ASSERT_EQ(run_call({"POST", "/bucket/key?uploadId=" + id, make_completion_body({{1, etag}})}).get_outcome(), "200");
  simulator.run_for(5s);
  ASSERT_EQ(run_call({"GET", "/bucket/key"}).body.size(), 2 * kStripeSize);
  const RequestContext context{.tenant = tenant_.id, .deadline = cluster_->get_gateway_process(0).now() + 1s};
  const Record entry =
      simulator.run_task(cluster_->get_gateway(0).get_objects().read_record(context, "g" + id)).value();
  EXPECT_EQ(get_quota_bytes(make_tenant_key(tenant_.id, "g" + id), entry), -kPartSize);
}

TEST_F(ClusterCollectionTest, NodesSubtractTheCreditOfATombstoneUntilItIsCleared) {
  Simulator& simulator = cluster_->get_simulator();
  TenantStore store(cluster_->get_gateway_process(0), cluster_->get_gateway(0).get_objects(), tenant_.id);
  for (const char* path : {"/bucket/key", "/bucket/other"}) run_call({"PUT", path, Bytes(kPartSize, 'x')});
  const TenantChange change{.action = TenantAction::kSet, .name = "tenant", .terms = {.quota_bytes = kPartSize}};
  ASSERT_TRUE(simulator.run_task(cluster_->get_admin().change_tenants({change})).ok());
  const Record record = simulator.run_task(store.read_record("obucket/key")).value();
  const Bytes credit = make_delete_credit({1, 2}, record, store.get_timestamp());
  ASSERT_TRUE(simulator.run_task(store.delete_object("obucket/key", record.version, nullptr, credit)).ok());
  simulator.run_for(5s);
  EXPECT_EQ(run_call({"PUT", "/bucket/empty"}).status, 200);
  ASSERT_TRUE(simulator.run_task(clear_credits(store, {"bucket", "key"}, {1, 2})).ok());
  simulator.run_for(5s);
  EXPECT_EQ(run_call({"PUT", "/bucket/empty"}).status, 507);
}

}  // namespace
}  // namespace tierq::s3
