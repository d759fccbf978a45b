#include "cli/cluster/store_copy.h"

#include <fmt/format.h>

namespace tierq {

Status empty_directory(const std::filesystem::path& directory) {
  try {
    if (!std::filesystem::exists(directory)) return absl::OkStatus();
    for (const std::filesystem::path& file : std::filesystem::directory_iterator(directory)) {
      if (file.filename() != "lost+found") std::filesystem::remove_all(file);
    }
  } catch (const std::filesystem::filesystem_error& error) {
    return absl::ErrnoToStatus(error.code().value(), "cannot empty " + directory.string());
  }
  return absl::OkStatus();
}

Status copy_store(const std::filesystem::path& source, const std::filesystem::path& target) {
  try {
    const std::filesystem::directory_iterator files(source);
    if (Status status = empty_directory(target); !status.ok()) return status;
    std::filesystem::create_directory(target, source);
    for (const std::filesystem::path& file : files) {
      if (std::filesystem::is_directory(file)) {
        if (Status status = copy_store(file, target / file.filename()); !status.ok()) return status;
        continue;
      }
      // Table and blob files never change once the manifest refers to them, so a link is as good as a copy.
      if (file.extension() == ".sst" || file.extension() == ".blob") {
        std::filesystem::create_hard_link(file, target / file.filename());
      } else {
        std::filesystem::copy_file(file, target / file.filename());
      }
    }
  } catch (const std::filesystem::filesystem_error& error) {
    return absl::ErrnoToStatus(error.code().value(),
                               fmt::format("cannot copy {} to {}", source.string(), target.string()));
  }
  return absl::OkStatus();
}

}  // namespace tierq
