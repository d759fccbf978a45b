#include "storage/engine/file_eviction.h"

#include <fcntl.h>

#include <system_error>
#include <vector>

#include "runtime/loop/file_descriptor.h"

namespace tierq {
namespace {

void evict_file(const std::filesystem::path& path) {
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (file.is_open()) posix_fadvise(file.get(), 0, 0, POSIX_FADV_DONTNEED);
}

}  // namespace

void evict_value_files(rocksdb::DB& database, const std::filesystem::path& directory, std::string_view begin,
                       std::string_view end) {
  std::vector<rocksdb::LiveFileMetaData> tables;
  database.GetLiveFilesMetaData(&tables);
  for (const rocksdb::LiveFileMetaData& table : tables) {
    if (table.smallestkey < end && table.largestkey >= begin) evict_file(directory / table.relative_filename);
  }
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error);
       !error && entry != std::filesystem::directory_iterator(); entry.increment(error)) {
    if (entry->path().extension() == ".values" || entry->path().extension() == ".blob") evict_file(entry->path());
  }
}

}  // namespace tierq
