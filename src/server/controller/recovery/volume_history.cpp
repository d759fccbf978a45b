#include "server/controller/recovery/volume_history.h"

#include "control/placement/store_id.h"

namespace tierq {
namespace {

// An epoch that either lineage does not reach back to shows nothing.
bool lacks_epoch(const StoreState& store, const FeedHistory& history, std::uint64_t epoch) {
  const FeedCursor cursor{.version = epoch, .term_id = history.lineage.get_term_id(epoch)};
  return epoch > store.map_cursor.version ||
         (!history.starts_after(cursor) && store.map_lineage.has_conflict(epoch, cursor.term_id));
}

}  // namespace

bool has_other_store(const ClusterMap& map, NodeId id, const StoreState& store) {
  return id < map.nodes.size() && map.nodes[id].boot_epoch != 0 && store.store_id &&
         !has_store_id(map.nodes[id], *store.store_id);
}

bool has_gone_on_without(const ClusterMap& map, const FeedHistory& history, NodeId id, const StoreState& store) {
  return lacks_epoch(store, history, history.lineage.served_version) || has_other_store(map, id, store) ||
         (id < map.nodes.size() && lacks_epoch(store, history, map.nodes[id].boot_epoch));
}

}  // namespace tierq
