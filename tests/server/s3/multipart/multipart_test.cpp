#include "server/s3/s3_limits.h"
#include "server/s3/service_fixture.h"

namespace tierq::s3 {
namespace {

using MultipartTest = ServiceTest;
using testing::ElementsAre;

constexpr Duration kCollectionTime = 4 * kPartSweepInterval;

TEST_F(MultipartTest, ServesRangesAcrossParts) {
  const std::vector parts = {make_random_bytes(kMinPartSize + 3, 1), make_random_bytes(4 * kStripeSize, 2),
                             Bytes("end")};
  upload_multipart_object("/bucket/key", parts);
  const Bytes data = parts[0] + parts[1] + parts[2];
  Reply whole = run_call({"GET", "/bucket/key"});
  EXPECT_TRUE(whole.body == data);
  EXPECT_THAT(whole.fields["etag"], testing::EndsWith("-3\""));
  EXPECT_EQ(run_call({"GET", "/bucket"}).get_value("//Size"), std::to_string(data.size()));

  for (std::size_t index = 0; index < parts.size(); ++index) {
    Reply part = run_call({"GET", fmt::format("/bucket/key?partNumber={}", index + 1)});
    EXPECT_TRUE(part.body == parts[index]);
    EXPECT_EQ(part.fields["x-amz-mp-parts-count"], "3");
  }
  EXPECT_EQ(get_outcome({"GET", "/bucket/key?partNumber=4"}), "InvalidPart");
  const Reply attributes = run_call({"GET",
                                     "/bucket/key?attributes=",
                                     "",
                                     {{"x-amz-object-attributes", "ObjectParts"}, {"x-amz-part-number-marker", "2"}}});
  EXPECT_THAT(attributes.get_values("//Part/Size"), ElementsAre("3"));

  const std::vector<std::size_t> offsets = {
      0, kStripeSize, parts[0].size() - 1, parts[0].size(), data.size() - 4, data.size() - 3, data.size() - 1};
  for (const std::size_t first : offsets) {
    for (const std::size_t last : offsets) {
      if (first > last) continue;
      const Reply reply = run_call({"GET", "/bucket/key", "", {{"range", fmt::format("bytes={}-{}", first, last)}}});
      EXPECT_TRUE(reply.body == data.substr(first, last - first + 1)) << first << "-" << last;
    }
  }
}

TEST_F(MultipartTest, ValidatesCompletionAndRepeatsItsResult) {
  const std::string upload = simulator.run_task(create_upload("/bucket/key"));
  run_call({"PUT", get_part_target(upload, 1), "replaced"});
  const std::string first = run_call({"PUT", get_part_target(upload, 1), "first"}).fields["etag"];
  const std::string second = run_call({"PUT", get_part_target(upload, 2), "second"}).fields["etag"];
  EXPECT_THAT(run_call({"GET", upload}).get_values("//Part/ETag"), ElementsAre(first, second));
  EXPECT_EQ(get_outcome({"PUT", get_part_target(upload, kMaxPartCount + 1)}), "InvalidArgument");
  EXPECT_EQ(get_outcome({"POST", upload, make_completion_body({{1, first}, {2, second}})}), "EntityTooSmall");
  EXPECT_EQ(get_outcome({"POST", upload, make_completion_body({{1, second}})}), "InvalidPart");
  EXPECT_EQ(get_outcome({"POST", upload, make_completion_body({})}), "MalformedXML");

  EXPECT_EQ(get_outcome({"POST", upload, make_completion_body({{1, first}})}), "200");
  EXPECT_EQ(get_outcome({"POST", upload, make_completion_body({{1, first}})}), "200");
  EXPECT_EQ(get_outcome({"POST", upload, make_completion_body({{2, second}})}), "NoSuchUpload");
  EXPECT_EQ(get_outcome({"PUT", get_part_target(upload, 1), "late"}), "NoSuchUpload");
  simulator.run_for(kCollectionTime);
  EXPECT_EQ(count_keys("p"), 1);
  EXPECT_EQ(run_call({"GET", "/bucket/key"}).body, "first");
}

TEST_F(MultipartTest, CombinesThePartsCrcsIntoTheObjects) {
  const Bytes data = make_random_bytes(kMinPartSize + 77);
  const std::string upload =
      simulator.run_task(create_upload("/bucket/key", {{"x-amz-checksum-algorithm", "CRC64NVME"}}));
  const Bytes body = make_completion_body(
      {{1, run_call({"PUT", get_part_target(upload, 1), data.substr(0, kMinPartSize)}).fields["etag"]},
       {2, run_call({"PUT", get_part_target(upload, 2), data.substr(kMinPartSize)}).fields["etag"]}});
  const std::string crc = encode_base64(digests.compute_digest(Algorithm::kCrc64Nvme, data));
  EXPECT_EQ(get_outcome({"POST", upload, body, {{"x-amz-checksum-crc64nvme", "AAAAAAAAAAA="}}}), "BadDigest");
  EXPECT_EQ(get_outcome({"POST", upload, body, {{"x-amz-checksum-crc64nvme", crc}}}), "200");
  Reply head = run_call({"HEAD", "/bucket/key", "", {{"x-amz-checksum-mode", "ENABLED"}}});
  EXPECT_EQ(head.fields["x-amz-checksum-crc64nvme"], crc);
}

TEST_F(MultipartTest, KeepsTheOldPartsForASweepIntervalAfterAnOverwrite) {
  upload_multipart_object("/bucket/key", {"old"});
  simulator.run_for(kCollectionTime);
  run_call({"PUT", "/bucket/key", "new"}, 1);
  simulator.run_for(kPartSweepInterval);
  EXPECT_EQ(count_keys("p"), 1);
  simulator.run_for(kCollectionTime);
  EXPECT_EQ(count_keys("p"), 0);
}

TEST_F(MultipartTest, CollectsThePartsOfADeletedObjectOrAnAbortedUploadWithinMinutes) {
  upload_multipart_object("/bucket/key", {"data"});
  const std::string upload = simulator.run_task(create_upload("/bucket/aborted"));
  run_call({"PUT", get_part_target(upload, 1), "data"});
  run_call({"DELETE", "/bucket/key"}, 1);
  run_call({"DELETE", upload}, 1);
  simulator.run_for(50s);
  EXPECT_GT(count_keys("p"), 0);
  simulator.run_for(1min);
  EXPECT_EQ(count_keys("p"), 0);
}

TEST_F(MultipartTest, RepeatsTheCollectionOfADeletedObjectAfterAnOutage) {
  upload_multipart_object("/bucket/key", {"data"});
  run_call({"DELETE", "/bucket/key"});
  const auto no_fault =
      std::exchange(store.get_fault, [](Step, const Bytes&) { return absl::UnavailableError("down"); });
  simulator.run_for(3min);
  store.get_fault = no_fault;
  simulator.run_for(2min);
  EXPECT_EQ(count_keys("p"), 0);
}

TEST_F(MultipartTest, CollectsThePartsThatRestartedGatewaysHaveForgotten) {
  upload_multipart_object("/bucket/key", {"data"});
  run_call({"DELETE", "/bucket/key"});
  restart_gateway(0);
  restart_gateway(1);
  simulator.run_for(kCollectionTime);
  EXPECT_EQ(count_keys("p"), 0);
}

TEST_F(MultipartTest, ACopySurvivesTheCollectionOfItsSource) {
  upload_multipart_object("/bucket/key", {"data"});
  run_call({"PUT", "/bucket/copy", "", {{"x-amz-copy-source", "bucket/key"}}});
  run_call({"DELETE", "/bucket/key"});
  simulator.run_for(kCollectionTime);
  EXPECT_EQ(count_keys("p"), 0);
  EXPECT_EQ(run_call({"GET", "/bucket/copy"}).body, "data");
}

TEST_F(MultipartTest, KeepsThePartsOfAFailedCommitThatAppliesLate) {
  store.write_timeout = 30h;
  const std::string upload = simulator.run_task(create_upload("/bucket/key"));
  const std::string etag = run_call({"PUT", get_part_target(upload, 1), "data"}).fields["etag"];
  // The commit reaches some members, and then the key has no quorum.
  bool is_unavailable = false;
  store.on_change = [&](const Bytes& key) {
    is_unavailable = is_unavailable || key == "obucket/key";
    return key == "obucket/key" ? absl::UnavailableError("no quorum") : absl::OkStatus();
  };
  store.get_fault = [&](Step, const Bytes& key) {
    return is_unavailable && key == "obucket/key" ? absl::UnavailableError("no quorum") : absl::OkStatus();
  };
  EXPECT_EQ(get_outcome({"POST", upload, make_completion_body({{1, etag}})}), "ServiceUnavailable");
  EXPECT_EQ(get_outcome({"DELETE", upload}), "ServiceUnavailable");
  simulator.run_for(store.write_timeout - 1h);
  is_unavailable = false;
  simulator.run_for(kCollectionTime);
  EXPECT_EQ(get_outcome({"DELETE", upload}), "NoSuchUpload");
  EXPECT_EQ(count_keys("p"), 1);
  EXPECT_EQ(run_call({"GET", "/bucket/key"}).body, "data");
}

TEST_F(MultipartTest, AThrottledTenantDoesNotDelayTheCollectionOfAnother) {
  store.get_delay = [](Step step, const Bytes& key) { return step == Step::kDelete && key[0] == 'p' ? 10s : 1ms; };
  const auto upload_parts = [this](const std::string& tenant, int part_count) {
    const std::string upload =
        "/bucket/key?uploadId=" + run_call({"POST", "/bucket/key?uploads=", "", {}, tenant}).get_value("//UploadId");
    for (int number = 1; number <= part_count; ++number)
      run_call({"PUT", get_part_target(upload, number), "data", {}, tenant});
    EXPECT_EQ(get_outcome({"DELETE", upload, "", {}, tenant}), "204");
  };
  run_call({"PUT", "/bucket", "", {}, "second"});
  upload_parts("second", 100);
  for (int index = 0; index < 20; ++index) upload_parts("first", 1);
  simulator.run_for(3min);
  EXPECT_EQ(count_keys("p"), 0);
}

TEST_F(MultipartTest, ExpiresAbandonedUploads) {
  run_call({"PUT", get_part_target(simulator.run_task(create_upload("/bucket/key")), 1), "data"});
  simulator.run_for(kUploadLifetime - 1h);
  EXPECT_THAT(run_call({"GET", "/bucket?uploads="}).get_values("//Upload/Key"), ElementsAre("key"));
  EXPECT_EQ(count_keys("p"), 2);  // The part and its pointer.
  simulator.run_for(1h + kCollectionTime);
  EXPECT_EQ(count_keys(""), 1);
}

// The seeds shift the sweeps of the two gateways against each other.
TEST(UploadExpiryTest, AnUploadLosesNoAgeBetweenGateways) {
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    ServiceFixture fixture(seed);
    const std::string upload = fixture.simulator.run_task(fixture.create_upload("/bucket/key"));
    fixture.run_call({"PUT", ServiceFixture::get_part_target(upload, 1), "data"});
    fixture.simulator.run_for(kUploadLifetime + kCollectionTime);
    EXPECT_EQ(fixture.count_keys(""), 1) << seed;
  }
}

TEST_F(MultipartTest, ExpiresAnUploadWithoutParts) {
  run_call({"DELETE", "/bucket/other"});
  simulator.run_task(create_upload("/bucket/key"));
  simulator.run_for(kUploadLifetime - 1h);
  EXPECT_EQ(count_keys("u"), 1);
  simulator.run_for(2 * kFullSweepInterval);
  EXPECT_EQ(count_keys("u"), 0);
}

TEST_F(MultipartTest, AWallClockThatJumpsAheadAbortsNoUpload) {
  run_call({"PUT", get_part_target(simulator.run_task(create_upload("/bucket/key")), 1), "data"});
  runtime.set_wall_clock_skew(2 * kUploadLifetime);
  simulator.run_for(kCollectionTime);
  EXPECT_EQ(count_keys("u"), 1);
}

TEST_F(MultipartTest, AWallClockThatJumpsAheadDuringAWriteAbortsNoUpload) {
  run_call({"PUT", get_part_target(simulator.run_task(create_upload("/bucket/key")), 1), "data"});
  store.on_change = [this](const Bytes&) {
    runtime.set_wall_clock_skew(2 * kUploadLifetime);
    return absl::OkStatus();
  };
  run_call({"PUT", "/bucket/other", "data"});
  simulator.run_for(kCollectionTime);
  EXPECT_EQ(count_keys("u"), 1);
}

TEST_F(MultipartTest, AnUploadFromAGatewayWhoseClockIsBehindGetsItsWholeLifetime) {
  runtime.set_wall_clock_skew(-2 * kUploadLifetime);
  run_call({"PUT", get_part_target(simulator.run_task(create_upload("/bucket/key")), 1), "data"});
  runtime.set_wall_clock_skew(0s);
  run_call({"PUT", "/bucket/other", "data"});
  simulator.run_for(kUploadLifetime - 1h);
  EXPECT_EQ(count_keys("u"), 1);
}

TEST_F(MultipartTest, ExpiresAnUploadAlthoughTheGatewaysRestartDaily) {
  run_call({"PUT", get_part_target(simulator.run_task(create_upload("/bucket/key")), 1), "data"});
  for (int day = 1; day <= 9; ++day) {
    EXPECT_TRUE(day > 7 || count_keys("u") == 1) << day;
    simulator.run_for(24h);
    restart_gateway(0);
    restart_gateway(1);
  }
  EXPECT_EQ(count_keys("u"), 0);
}

// Conflicting calls on few uploads, with stalls longer than a sweep interval, errors, lost replies and crashes.
class CollectionCampaign : public ServiceFixture {
 public:
  explicit CollectionCampaign(std::uint64_t seed) : ServiceFixture(seed), random_(seed) {}

  void run_with_faults() {
    store.get_delay = [this](Step, const Bytes&) {
      return random_.draw_duration(0s, random_.draw_bool(0.03) ? Duration(3h) : 1s);
    };
    store.get_fault = [this](Step, const Bytes&) { return draw_fault(); };
    store.on_change = [this](const Bytes&) {
      EXPECT_EQ(count_referenced_parts(), count_manifests()) << "a live part is missing";
      return draw_fault();
    };
    for (int round = 0; round < 150; ++round) {
      const std::size_t gateway = random_.draw_below(2);
      scopes_.at(gateway).spawn(send_random_call(gateway));
      simulator.run_for(random_.draw_duration(0s, random_.draw_bool(0.2) ? Duration(1h) : 5s));
      if (random_.draw_bool(0.02)) {
        scopes_[1].cancel_all();
        restart_gateway(1);
      }
    }
  }

  void wait_for_collection() {
    store.get_delay = [](Step, const Bytes&) { return 1ms; };
    fault_probability_ = 0;
    simulator.run_for(4h);
    simulator.run_for(kUploadLifetime + 2 * kCompletionMarkerLifetime);
  }

  std::size_t count_manifests() { return get_referenced_keys().size(); }

 private:
  Status draw_fault() { return random_.draw_bool(fault_probability_) ? absl::UnavailableError("") : absl::OkStatus(); }

  // Every manifest here has one part.
  std::vector<Bytes> get_referenced_keys() {
    std::vector<Bytes> keys;
    for (const auto& [key, object] : store.tenants[1]) {
      if (!key.starts_with('o')) continue;
      const ObjectMetadata metadata = decode_stored<ObjectMetadata>(object->record.metadata).value();
      if (metadata.part_count == 0) continue;
      const ManifestEntry part = decode_stored<Manifest>(object->stripes.at(0)).value().at(0);
      keys.push_back(make_part_key({metadata.upload_id, part.part_number, part.attempt_id}));
    }
    return keys;
  }

  std::size_t count_referenced_parts() {
    return std::ranges::count_if(get_referenced_keys(),
                                 [&](const Bytes& key) { return store.tenants[1].contains(key); });
  }

  Task<> send_random_call(std::size_t gateway) {
    const std::string path = fmt::format("/bucket/{}", random_.draw_below(2));
    const std::uint64_t action = random_.draw_below(20);
    const int part_number = 1 + static_cast<int>(random_.draw_below(2));
    const Bytes data = std::to_string(part_number);
    if (action < 3 || upload_.empty()) {
      upload_ = co_await create_upload(path);
    } else if (action < 11) {
      co_await send_call({"PUT", get_part_target(upload_, part_number), data}, gateway);
    } else if (action < 17) {
      const std::string etag = format_etag(digests.compute_digest(Algorithm::kMd5, data));
      co_await send_call({"POST", upload_, make_completion_body({{part_number, etag}})}, gateway);
    } else if (action < 19) {
      co_await send_call({"DELETE", upload_}, gateway);
    } else {
      co_await send_call({part_number == 1 ? "PUT" : "DELETE", path}, gateway);
    }
  }

  Random random_;
  double fault_probability_ = 0.02;
  std::string upload_;
  std::array<TaskScope, 2> scopes_;
};

TEST(PartCollectionTest, DeletesAllGarbageAndNoLivePartUnderFaults) {
  std::size_t manifest_count = 0;
  for (std::uint64_t seed = 0; seed < 200 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    CollectionCampaign campaign(seed);
    campaign.run_with_faults();
    campaign.wait_for_collection();
    EXPECT_EQ(campaign.count_keys("p"), campaign.count_manifests());
    manifest_count += campaign.count_manifests();
  }
  EXPECT_GT(manifest_count, 100);
}

}  // namespace
}  // namespace tierq::s3
