#include <gtest/gtest.h>

#include "server/s3/schema.h"

namespace tierq::s3 {
namespace {

using namespace std::string_literals;

TEST(DigestTest, MatchesTheCheckValuesInTailStripesAndCombined) {
  const DigestFactory digests;
  const std::vector<std::pair<Algorithm, std::string>> check_values = {
      {Algorithm::kCrc32, "cbf43926"},
      {Algorithm::kCrc32c, "e3069283"},
      {Algorithm::kCrc64Nvme, "ae8b14860a799888"},
      {Algorithm::kSha1, "f7c3bc1d808e04732adf679965ccc34ca7ae3441"},
      {Algorithm::kMd5, "25f9e794323b453885f5181f1b624d0b"}};
  for (const auto& [algorithm, expected] : check_values) {
    Digest digest = digests.create_digest(algorithm);
    digest.update("1234");
    digest.update("56789");
    EXPECT_EQ(encode_hex(digest.finish()), expected);
    if (!is_crc(algorithm)) continue;
    const Bytes first = digests.compute_digest(algorithm, "1234");
    EXPECT_EQ(encode_hex(combine_crcs(algorithm, first, digests.compute_digest(algorithm, "56789"), 5)), expected);
  }
}

// An update of one byte uses a table, and a long one carry-less multiplication.
TEST(DigestTest, Crc64DoesNotDependOnTheSizesOfItsUpdates) {
  const DigestFactory digests;
  Bytes data;
  for (int number = 0; data.size() < 700; ++number) data += static_cast<char>(number * number * 37 / 3);
  for (std::size_t size = 0; size <= data.size(); ++size) {
    const std::string_view input = std::string_view(data).substr(0, size);
    Digest by_byte = digests.create_digest(Algorithm::kCrc64Nvme);
    for (const char& byte : input) by_byte.update({&byte, 1});
    Digest by_part = digests.create_digest(Algorithm::kCrc64Nvme);
    by_part.update(input.substr(0, size / 3));
    by_part.update(input.substr(size / 3));
    ASSERT_EQ(by_part.finish(), by_byte.finish()) << size;
  }
}

// These bytes are on users' disks. If a test below fails, add a format version instead of changing the test.
template <typename T>
void expect_stored_form(const T& value, std::string hex) {
  std::erase(hex, ' ');
  EXPECT_EQ(encode_hex(encode_stored(value)), hex);
  EXPECT_EQ(encode_hex(encode_stored(decode_stored<T>(decode_hex(hex)).value())), hex);
}

TEST(StoredFormatTest, KeepsVersion1OfTheValues) {
  const Checksum checksum{Algorithm::kSha256, "c", 3};
  expect_stored_form(BucketMetadata{2ns, "l"}, "01 0200000000000000 010000006c");
  expect_stored_form(ObjectMetadata{9, 2ns, "m", checksum, {{"n", "v"}}, 3, {4, 5}},
                     "01 0900000000000000 0200000000000000 010000006d 01 04 0100000063 03000000 "
                     "01000000 010000006e 0100000076 03000000 0400000000000000 0500000000000000");
  expect_stored_form(Manifest{{1, {4, 5}, 9, "c"}},
                     "01 01000000 0100 0400000000000000 0500000000000000 0900000000000000 0100000063");
  expect_stored_form(UploadMetadata{2ns, {}, Algorithm::kCrc64Nvme, true}, "01 0200000000000000 00000000 01 02 01");
  expect_stored_form(UploadState{2ns, Completion{{}, {}, {3, 4, 5}, {Rank{{{6, 7, 8}, 9}, {10, 11, 12}}}}},
                     "01 0200000000000000 01 0000000000000000 0000000000000000 00000000 00 00000000 00000000 "
                     "0000000000000000 0000000000000000 00000000 03000000 0400000000000000 0500000000000000 "
                     "01000000 06000000 0700000000000000 0800000000000000 0900000000000000 "
                     "0a000000 0b00000000000000 0c00000000000000");
  expect_stored_form(PartMetadata{{"b", "k"}, 2ns, "m"}, "01 0100000062 010000006b 0200000000000000 010000006d 00");
  EXPECT_FALSE(decode_stored<BucketMetadata>(decode_hex("02020000000000000000000000")).ok());
}

TEST(StoredFormatTest, KeepsTheKeys) {
  EXPECT_EQ(make_bucket_key("name"), "bname");
  EXPECT_EQ(make_object_key({"name", "a/b"}), "oname/a/b");
  EXPECT_EQ(make_upload_key({"name", "a"}, {1, 10}), "uname/a\0"s + "0000000000000001000000000000000a");
  EXPECT_EQ(make_part_key({{1, 10}, 7, {2, 11}}),
            "p0000000000000001000000000000000a/00007/0000000000000002000000000000000b");
}

}  // namespace
}  // namespace tierq::s3
