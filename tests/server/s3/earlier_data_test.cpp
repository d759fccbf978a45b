// Keys and values as versions 0.4.0 and 0.5.0 stored them. The first wrote no pointer to a part's current attempt.
#include "server/s3/service_fixture.h"

namespace tierq::s3 {
namespace {

using namespace std::string_literals;

class EarlierDataTest : public ServiceTest {
 protected:
  static constexpr const char* kUploadTarget = "/old/k?uploadId=00000000000000010000000000000002";

  void SetUp() override {
    store_key("bold", "01 0200000000000000 00000000");
    store_key(upload_key_, "01 0300000000000000 00000000 00 00");
    store_key(part_prefix_ + "00001/00000000000000040000000000000005",
              "01 030000006f6c64 010000006b 0400000000000000 10000000 8d777f385d3dfec8815d20f7496026dc 00", "data");
  }

  void store_key(const Bytes& key, const std::string& metadata_hex, const Bytes& content = "") {
    TenantStore tenant_store(runtime, store, 1);
    ASSERT_TRUE(simulator.run_task(tenant_store.put_object(key, content, decode_spaced_hex(metadata_hex))).ok());
  }

  void store_marker() {
    store_key(part_prefix_ + "00000/00000000000000060000000000000007",
              "01 030000006f6c64 010000006b 0600000000000000 00000000 00");
  }

  void store_manifest() {
    const std::string md5 = encode_hex(digests.compute_digest(Algorithm::kMd5, decode_hex(etag_)));
    store_key("oold/k",
              "01 0400000000000000 0800000000000000 10000000" + md5 +
                  "00 00000000 01000000 0100000000000000 0200000000000000",
              decode_spaced_hex("01 01000000 0100 0400000000000000 0500000000000000 0400000000000000 00000000"));
  }

  std::string complete_upload(Fields fields = {}) {
    return get_outcome({"POST", kUploadTarget, make_completion_body({{1, etag_}}), std::move(fields)});
  }

  static Bytes decode_spaced_hex(std::string hex) {
    std::erase(hex, ' ');
    return decode_hex(hex);
  }

  const Bytes upload_key_ = "uold/k\0"s + "00000000000000010000000000000002";
  const Bytes part_prefix_ = "p00000000000000010000000000000002/";
  const std::string etag_ = "8d777f385d3dfec8815d20f7496026dc";
};

TEST_F(EarlierDataTest, AnOpenUploadIsListedAndCompleted) {
  simulator.run_for(48h);
  EXPECT_EQ(run_call({"GET", "/old?uploads="}).get_value("//Upload/Key"), "k");
  EXPECT_EQ(run_call({"GET", kUploadTarget}).get_value("//Part/Size"), "4");
  EXPECT_EQ(complete_upload(), "200");
  simulator.run_for(72h);
  EXPECT_EQ(run_call({"GET", "/old/k"}).body, "data");
}

TEST_F(EarlierDataTest, AnUploadWhoseGatewayDiedAfterTheManifestIsNotCompletedAgain) {
  store_marker();
  store_manifest();
  const Version version = store.tenants[1].at("oold/k")->record.version;
  EXPECT_EQ(complete_upload({{"if-none-match", "*"}}), "200");
  EXPECT_EQ(store.tenants[1].at("oold/k")->record.version, version);
  simulator.run_for(72h);
  EXPECT_EQ(count_keys("u"), 0);
  EXPECT_EQ(count_keys("p"), 1);
  EXPECT_EQ(run_call({"GET", "/old/k"}).body, "data");
}

TEST_F(EarlierDataTest, AMarkerKeepsThePartsWhileItsManifestCanApply) {
  store.write_timeout = 100h;
  store_marker();
  EXPECT_EQ(get_outcome({"DELETE", kUploadTarget}), "204");
  simulator.run_for(store.write_timeout - 1h);
  store_manifest();
  simulator.run_for(3 * store.write_timeout);
  EXPECT_EQ(count_keys("p"), 1);
  EXPECT_EQ(run_call({"GET", "/old/k"}).body, "data");
}

TEST_F(EarlierDataTest, AMarkerKeepsThePartsForADayAlthoughItsEpochIsSettled) {
  store_marker();
  EXPECT_EQ(get_outcome({"DELETE", kUploadTarget}), "204");
  simulator.run_for(23h);
  store_manifest();
  simulator.run_for(48h);
  EXPECT_EQ(count_keys("p"), 1);
  EXPECT_EQ(run_call({"GET", "/old/k"}).body, "data");
}

TEST_F(EarlierDataTest, ANewBucketDoesNotInheritTheUploadsOfADeletedOne) {
  store.tenants[1].erase("bold");
  EXPECT_EQ(get_outcome({"PUT", get_part_target(kUploadTarget, 2), "data"}), "NoSuchBucket");
  EXPECT_EQ(get_outcome({"PUT", "/old"}), "200");
  EXPECT_EQ(complete_upload(), "NoSuchUpload");
}

}  // namespace
}  // namespace tierq::s3
