#pragma once

#include <rocksdb/db.h>

#include <filesystem>
#include <string_view>

namespace tierq {

// Drops from the page cache the files in `directory` that may have values of `database` in [begin, end). It evicts
// whole files, because the kernel keeps a large folio that a range covers only in part. A file that fails to open is
// skipped, since its reads report the error.
void evict_value_files(rocksdb::DB& database, const std::filesystem::path& directory, std::string_view begin,
                       std::string_view end);

}  // namespace tierq
