#include "cli/cluster/empty_disk.h"

#include "base/config/files.h"
#include "cli/cluster/cluster_layout.h"

namespace tierq {
namespace {

std::filesystem::path get_marker_file(const std::filesystem::path& data_directory, DiskDeclaration declaration) {
  return data_directory / (declaration == DiskDeclaration::kEmpty ? "empty-disk" : "moved-disk");
}

}  // namespace

Status declare_disk(const std::filesystem::path& data_directory, DiskDeclaration declaration) {
  const Status status = create_private_directory(data_directory);
  return status.ok() ? config::write_private_file(get_marker_file(data_directory, declaration), "", /*sync=*/true)
                     : status;
}

bool is_disk_declared(const std::filesystem::path& data_directory, DiskDeclaration declaration) {
  std::error_code error;
  return std::filesystem::exists(get_marker_file(data_directory, declaration), error);
}

Status remove_disk_declarations(const std::filesystem::path& data_directory) {
  for (const DiskDeclaration declaration : {DiskDeclaration::kEmpty, DiskDeclaration::kMoved}) {
    const std::filesystem::path file = get_marker_file(data_directory, declaration);
    std::error_code error;
    std::filesystem::remove(file, error);
    if (error) return absl::ErrnoToStatus(error.value(), "cannot remove " + file.string());
  }
  return absl::OkStatus();
}

}  // namespace tierq
