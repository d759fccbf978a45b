#pragma once

#include <functional>
#include <memory>

#include "server/node/node.h"

namespace tierq {

// Enough for a storage to recover its logs, which have about 16 MiB at most. A failed storage frees nothing, so it must
// not wait for more.
inline constexpr std::uint64_t kMinReopenFreeBytes = 32 * kMiB;

using StorageOpener = std::function<Result<std::unique_ptr<Storage>>()>;
using NodeStarter = std::function<Result<std::unique_ptr<Node>>(Storage& storage)>;

// Returns a node that owns its storage. A storage accepts no write after one has failed. If the cause was a full
// volume, both are closed and opened again once it has `kMinReopenFreeBytes`, and at once after the loss of a file. Any
// opening, the first too, is repeated while it fails for lack of space. Another failure of the first is returned, and a
// later one is the node's fatal error.
Result<std::unique_ptr<Node>> start_reopening_node(Runtime& runtime, StorageOpener open_storage,
                                                   NodeStarter start_node);

}  // namespace tierq
