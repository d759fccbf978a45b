#pragma once

#include <gtest/gtest.h>
#include <rocksdb/db.h>

#include <filesystem>

#include "storage/engine/large_values.h"

namespace tierq {

// Opens and closes the store in `directory` as the versions up to 0.5.0 do: logged values from 2 KiB go to a blob file.
inline void flush_log_into_blob_file(const std::filesystem::path& directory) {
  rocksdb::Options options;
  options.enable_blob_files = true;
  options.min_blob_size = 2 * kKiB;
  std::vector<rocksdb::ColumnFamilyHandle*> families;
  rocksdb::DB* database = nullptr;
  ASSERT_TRUE(rocksdb::DB::Open(options, directory,
                                {{rocksdb::kDefaultColumnFamilyName, options}, {LargeValues::kFamilyName, options}},
                                &families, &database)
                  .ok());
  for (const rocksdb::ColumnFamilyHandle* family : families) delete family;
  delete database;
}

}  // namespace tierq
