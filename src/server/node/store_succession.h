#pragma once

#include "server/node/node_config.h"
#include "storage/store/node_metadata.h"

namespace tierq {

// Whether `map` records other storage for the node of `metadata`.
bool is_store_superseded(const ClusterMap& map, const NodeMetadata& metadata);

// Records in a node's storage how it relates to the storage whose place it takes. Writes become durable in order, so
// that record precedes all data.
class StoreSuccession {
 public:
  // `config` and `metadata` outlive this object.
  StoreSuccession(const NodeConfig& config, NodeMetadata& metadata, Storage& storage);

  // Adds `process_id` to the ids of the last processes in `batch`. Call once, with the map that the storage holds. The
  // batch must be durable before the process registers.
  void stage_process_id(WriteBatch& batch, std::uint64_t process_id, const ClusterMap& stored_map);

  // The last processes whose writes this storage has, including the current one. See process_list.h.
  [[nodiscard]] const std::vector<std::uint64_t>& get_process_ids() const { return process_ids_; }

  // Whether `map` registers one of `get_process_ids` for this node.
  [[nodiscard]] bool has_registered_process(const ClusterMap& map) const;

  // Records that `process_id` has served after this storage was copied from its own.
  void erase_process_id(std::uint64_t process_id);

  // Call with each map until the process is registered, before the heartbeat that follows that map. Unused storage that
  // is declared empty derives its ids from those in `map`.
  void prepare_registration(const ClusterMap& map);

  // Whether this storage, after its first use, has ever found another in the map.
  [[nodiscard]] bool has_returned() const { return has_returned_; }

 private:
  const NodeConfig& config_;
  NodeMetadata& metadata_;
  Storage& storage_;
  std::vector<std::uint64_t> process_ids_;  // Newest first.
  bool has_returned_ = false;
};

}  // namespace tierq
