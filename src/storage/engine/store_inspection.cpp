#include "storage/engine/store_inspection.h"

#include <fmt/format.h>
#include <rocksdb/db.h>
#include <rocksdb/wal_filter.h>

#include <algorithm>
#include <memory>
#include <set>
#include <vector>

#include "storage/engine/commit_numbers.h"
#include "storage/engine/large_values.h"

namespace tierq {
namespace {

namespace fs = std::filesystem;

// Replays nothing.
struct SkipLogsFilter final : rocksdb::WalFilter {
  WalProcessingOption LogRecord(const rocksdb::WriteBatch& batch, rocksdb::WriteBatch* new_batch,
                                bool* batch_changed) const override {
    has_batch = true;
    is_first_batch =
        CommitGapFilter(0).LogRecord(batch, new_batch, batch_changed) == WalProcessingOption::kContinueProcessing;
    return WalProcessingOption::kStopReplay;
  }
  [[nodiscard]] const char* Name() const override { return "TierqSkipLogsFilter"; }

  mutable bool has_batch = false;       // The logs begin with an intact batch.
  mutable bool is_first_batch = false;  // That batch has no predecessor.
};

// Yields the extension of each numbered file, and the name of any other.
Result<std::set<std::string>> list_file_kinds(const fs::path& directory) {
  std::set<std::string> kinds;
  std::error_code error;
  for (fs::directory_iterator entry(directory, error), end; entry != end; entry.increment(error)) {
    const bool is_numbered = entry->path().stem().string().find_first_not_of("0123456789") == std::string::npos;
    kinds.insert(is_numbered ? entry->path().extension() : entry->path().filename());
  }
  if (error) return absl::UnavailableError(error.message());
  return kinds;
}

// RocksDB checks its tables when it opens, but a blob file only when it is read.
Status check_blob_files(rocksdb::DB& database, rocksdb::ColumnFamilyHandle* family) {
  rocksdb::ColumnFamilyMetaData metadata;
  database.GetColumnFamilyMetaData(family, &metadata);
  for (const rocksdb::BlobMetaData& blob : metadata.blob_files) {
    const fs::path name = fs::path(blob.blob_file_name).filename();
    std::error_code error;
    const std::uintmax_t size = fs::file_size(database.GetName() / name, error);
    if (error) return absl::DataLossError(fmt::format("{}: {}", name.string(), error.message()));
    if (size != blob.blob_file_size)
      return absl::DataLossError(
          fmt::format("{} has {} bytes instead of {}", name.string(), size, blob.blob_file_size));
  }
  return absl::OkStatus();
}

}  // namespace

Result<StoreInspection> inspect_store(const fs::path& directory, rocksdb::Options options) {
  const Result<std::set<std::string>> kinds = list_file_kinds(directory);
  if (!kinds.ok()) return kinds.status();
  if (!kinds->contains("CURRENT")) {
    for (const char* extension : {".log", ".sst", ".blob", ".values"}) {
      if (kinds->contains(extension))
        return absl::DataLossError(fmt::format("it has {} files, but the file CURRENT is missing", extension));
    }
    return StoreInspection{.is_new = true};
  }

  // The store would open as an empty one, which discards every value.
  if (kinds->contains(".values") && !kinds->contains(".log") && !kinds->contains(".sst"))
    return absl::DataLossError("it has .values files, but neither a log nor a table");

  std::vector<std::string> names;
  rocksdb::Status status = rocksdb::DB::ListColumnFamilies(options, directory, &names);
  if (!status.ok()) return absl::DataLossError(status.ToString());
  if (kinds->contains(".values") && std::ranges::count(names, LargeValues::kFamilyName) == 0)
    return absl::DataLossError("it has .values files, but its MANIFEST lacks the column family of their extents");

  SkipLogsFilter filter;
  options.wal_filter = &filter;
  std::vector<rocksdb::ColumnFamilyDescriptor> descriptors;
  descriptors.reserve(names.size());
  for (const std::string& name : names) descriptors.emplace_back(name, options);
  std::vector<rocksdb::ColumnFamilyHandle*> handles;
  rocksdb::DB* opened = nullptr;
  status = rocksdb::DB::OpenForReadOnly(options, directory, descriptors, &handles, &opened);
  if (!status.ok()) return absl::DataLossError(status.ToString());
  const std::unique_ptr<rocksdb::DB> database(opened);
  const std::vector<std::unique_ptr<rocksdb::ColumnFamilyHandle>> families(handles.begin(), handles.end());

  // A recovery would yield an empty store, and delete the tables, logs and values that show that it was not empty.
  std::vector<rocksdb::LiveFileMetaData> tables;
  database->GetLiveFilesMetaData(&tables);
  if (tables.empty() && !filter.is_first_batch &&
      (filter.has_batch || kinds->contains(".sst") || kinds->contains(".values"))) {
    return absl::DataLossError("it has data, but its MANIFEST lists no table and its logs lack the first batch");
  }

  StoreInspection inspection;
  for (const auto& family : families) {
    if (Status checked = check_blob_files(*database, family.get()); !checked.ok()) return checked;
    if (family->GetName() != LargeValues::kFamilyName) continue;
    status = load_commit_number(*database, family.get(), inspection.flushed_commit_number);
    if (!status.ok()) return absl::DataLossError(status.ToString());
  }
  return inspection;
}

}  // namespace tierq
