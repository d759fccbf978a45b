#pragma once

#include <rocksdb/options.h>

#include <cstdint>
#include <filesystem>

#include "base/result.h"

namespace tierq {

struct StoreInspection {
  bool is_new = false;                      // The directory has no database, and no file that one has left.
  std::uint64_t flushed_commit_number = 0;  // Of the last batch in the tables.
};

// Fails if the store in `directory` lacks a file that it cannot do without. Changes nothing, whereas opening a database
// for writing deletes the files that its MANIFEST does not list, even if it then fails.
Result<StoreInspection> inspect_store(const std::filesystem::path& directory, rocksdb::Options options);

}  // namespace tierq
