#include "server/node/index_prefetch.h"

#include <algorithm>
#include <ranges>

#include "runtime/concurrent_loop.h"

namespace tierq {
namespace {

// The keys that are probed for whether the index is cached, and the concurrent reads if it is not.
constexpr std::size_t kProbeCount = 6;
constexpr std::size_t kMaxPrefetchCount = 16;

}  // namespace

Task<> prefetch_index_keys(NodeState node, std::vector<Bytes> storage_keys) {
  const auto is_cached = [&](const Bytes& key) { return node.storage.is_cached(key); };
  if (std::ranges::all_of(storage_keys | std::views::take(kProbeCount), is_cached)) co_return;
  const auto read_key = [&](std::size_t index) -> Task<Status> {
    co_return (co_await await_callback<Result<std::optional<StoredValue>>>(node.runtime, [&](const auto& callback) {
      node.storage.read(storage_keys[index], /*allows_file_range=*/false, callback);
    })).status();
  };
  (co_await run_concurrently(node.runtime, storage_keys.size(), kMaxPrefetchCount, read_key)).IgnoreError();
}

}  // namespace tierq
