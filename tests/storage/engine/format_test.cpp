#include <absl/strings/escaping.h>
#include <gmock/gmock.h>
#include <rocksdb/db.h>

#include <filesystem>
#include <fstream>
#include <iterator>

#include "storage/engine/rocks_storage.h"
#include "support/temporary_directory.h"

namespace tierq {
namespace {

using testing::ElementsAre;

// These tests pin the part of format version 3 that lies below `Storage`. A change that fails them needs a new version
// and a migration.
class ValueLogFormatTest : public testing::Test {
 protected:
  // Batches 1 and 2 put "a" and "b", and batch 3 erases "a".
  ValueLogFormatTest() {
    std::vector<WriteBatch> batches(3);
    batches[0].put("a", Bytes(16 * kKiB, 'x'));
    batches[1].put("b", Bytes(16 * kKiB, 'x'));
    batches[2].erase("a");
    const std::unique_ptr<Storage> storage = open_rocks_storage(runtime_, path_).value();
    for (WriteBatch& batch : batches) {
      std::optional<Status> result;
      storage->write(std::move(batch), [&](const Status& status) { result = status; });
      while (!result) runtime_.get_event_loop().run_pass();
      EXPECT_EQ(result, absl::OkStatus());
    }
  }

  std::vector<std::string> dump_family(const std::string& name) {
    std::vector<rocksdb::ColumnFamilyHandle*> handles;
    rocksdb::DB* opened = nullptr;
    const rocksdb::Status status =
        rocksdb::DB::OpenForReadOnly({}, path_, {{"default", {}}, {"extents", {}}}, &handles, &opened);
    if (!status.ok()) return {status.ToString()};
    const std::unique_ptr<rocksdb::DB> database(opened);
    const std::vector<std::unique_ptr<rocksdb::ColumnFamilyHandle>> families(handles.begin(), handles.end());
    const std::unique_ptr<rocksdb::Iterator> iterator(database->NewIterator({}, handles[name == "default" ? 0 : 1]));
    std::vector<std::string> lines;
    for (iterator->SeekToFirst(); iterator->Valid(); iterator->Next()) {
      lines.push_back(absl::BytesToHexString(iterator->key().ToString()) + "=" +
                      absl::BytesToHexString(iterator->value().ToString()));
    }
    return lines;
  }

  TemporaryDirectory directory_;
  std::filesystem::path path_ = directory_.get_path() / "data";
  RealRuntime runtime_;
};

TEST_F(ValueLogFormatTest, StoresExtentsSummariesAndTheCommitNumber) {
  const std::string first_extent = "0100000000000000004000005d88c0ce";
  const std::string second_extent = "0100000000400000004000005d88c0ce";
  EXPECT_THAT(dump_family("extents"),
              ElementsAre("45" + first_extent + "=" + first_extent, "4c62=" + second_extent, "4e=0300000000000000",
                          "5301000000=01000000000000000080000000000000", "54=" + second_extent));
  EXPECT_THAT(dump_family("default"), ElementsAre("62="));
}

TEST_F(ValueLogFormatTest, StoresTheReleaseMark) {
  std::ifstream file(path_ / "RELEASED");
  EXPECT_EQ(absl::BytesToHexString(std::string(std::istreambuf_iterator<char>(file), {})), "0300000000000000e3356c57");
}

TEST_F(ValueLogFormatTest, StoresDamageReports) {
  ASSERT_TRUE(std::filesystem::remove(path_ / "000001.values"));
  ASSERT_TRUE(open_rocks_storage(runtime_, path_).ok());
  EXPECT_THAT(dump_family("default"), ElementsAre("58=", "5862=", "62="));
}

}  // namespace
}  // namespace tierq
