#include "control/client/replica_download.h"

#include "net/rpc/call.h"

namespace tierq {

Task<Result<std::vector<FeedUpdate>>> download_replica(Runtime& runtime, rpc::Peer& peer, control::FeedKind kind,
                                                       std::uint64_t version, FeedReader& reader, bool is_recovery) {
  constexpr Duration kCallTimeout = 1s;
  std::vector<FeedUpdate> updates;
  while (reader.get_cursor().version < version) {
    const control::ReadReplica request{kind, reader.get_cursor(), reader.get_attachment().version, is_recovery};
    Result<FeedUpdate> update = co_await rpc::call(peer, request, runtime.now() + kCallTimeout);
    if (!update.ok()) co_return update.status();
    if (!reader.apply_update(*update)) co_return absl::UnavailableError("the node's update does not apply");
    updates.push_back(std::move(*update));
  }
  co_return updates;
}

}  // namespace tierq
