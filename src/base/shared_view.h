#pragma once

#include <memory>
#include <string_view>

namespace tierq {

// Bytes that stay valid and unchanged as long as `owner` lives. Without an `owner`, it is a plain view.
struct SharedView {
  std::string_view bytes;
  std::shared_ptr<const void> owner;
};

}  // namespace tierq
