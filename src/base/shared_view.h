#pragma once

#include <memory>
#include <optional>
#include <string_view>

#include "base/file_range.h"

namespace tierq {

// Bytes that stay valid and unchanged as long as `owner` lives. Without an `owner`, it is a plain view.
struct SharedView {
  static SharedView take_bytes(Bytes data) {
    auto shared = std::make_shared<const Bytes>(std::move(data));
    return {*shared, std::move(shared)};
  }

  [[nodiscard]] std::size_t get_size() const { return file ? file->size : bytes.size(); }
  void append_to(Bytes& output) const { file ? file->append_to(output) : void(output.append(bytes)); }

  std::string_view bytes;
  std::shared_ptr<const void> owner;

  // Replaces `bytes`, and `owner` keeps it open. Only for the `data` of a message that declares `kHasDataChecksum`.
  std::optional<FileRange> file;
};

// A smaller payload costs less to copy than to pass to the kernel separately.
inline constexpr std::size_t kMinGatheredSize = 32 * kKiB;

}  // namespace tierq
