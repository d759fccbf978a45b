#include "base/config/files.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <array>
#include <cstdio>
#include <memory>

namespace tierq::config {
namespace {

using File = std::unique_ptr<std::FILE, int (*)(std::FILE*)>;

Status make_file_error(std::string_view operation, const std::filesystem::path& path) {
  const int error = errno;
  return absl::ErrnoToStatus(error, fmt::format("cannot {} {}", operation, path.string()));
}

}  // namespace

Result<std::string> read_file(const std::filesystem::path& path, std::size_t max_size) {
  const File file(std::fopen(path.c_str(), "re"), std::fclose);
  if (!file) return make_file_error("read", path);
  std::string contents;
  std::array<char, 4096> buffer{};
  while (std::feof(file.get()) == 0) {
    contents.append(buffer.data(), std::fread(buffer.data(), 1, buffer.size(), file.get()));
    if (std::ferror(file.get()) != 0) return make_file_error("read", path);
    if (contents.size() > max_size) {
      return absl::InvalidArgumentError(fmt::format("{} is longer than {} bytes", path.string(), max_size));
    }
  }
  return contents;
}

Status check_private_file(const std::filesystem::path& path) {
  using std::filesystem::perms;
  std::error_code error;
  if ((std::filesystem::status(path, error).permissions() & (perms::group_all | perms::others_all)) != perms::none) {
    return absl::PermissionDeniedError(fmt::format("other users can access {0}; run: chmod 600 {0}", path.string()));
  }
  return absl::OkStatus();
}

Status write_private_file(const std::filesystem::path& path, std::string_view contents, bool sync) {
  std::string temporary_path = path.string() + ".XXXXXX";
  const int descriptor = mkostemp(temporary_path.data(), O_CLOEXEC);  // Mode 0600.
  if (descriptor < 0) return make_file_error("write", path);
  const File file(fdopen(descriptor, "w"), std::fclose);
  if (!file || std::fwrite(contents.data(), 1, contents.size(), file.get()) != contents.size() ||
      std::fflush(file.get()) != 0 || (sync && fsync(descriptor) != 0) ||
      std::rename(temporary_path.c_str(), path.c_str()) != 0) {
    Status status = make_file_error("write", path);
    unlink(temporary_path.c_str());
    return status;
  }
  if (!sync) return absl::OkStatus();
  const File directory(std::fopen(std::filesystem::absolute(path).parent_path().c_str(), "re"), std::fclose);
  return directory && fsync(fileno(directory.get())) == 0 ? absl::OkStatus() : make_file_error("sync", path);
}

}  // namespace tierq::config
