#include "cli/cluster/empty_disk.h"

#include "base/config/files.h"
#include "cli/cluster/cluster_layout.h"

namespace tierq {
namespace {

constexpr const char* kMarkerFile = "empty-disk";

}  // namespace

Status declare_disk_empty(const std::filesystem::path& data_directory) {
  const Status status = create_private_directory(data_directory);
  return status.ok() ? config::write_private_file(data_directory / kMarkerFile, "", /*sync=*/true) : status;
}

bool is_disk_declared_empty(const std::filesystem::path& data_directory) {
  std::error_code error;
  return std::filesystem::exists(data_directory / kMarkerFile, error);
}

}  // namespace tierq
