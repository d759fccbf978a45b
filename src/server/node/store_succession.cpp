#include "server/node/store_succession.h"

#include "base/codec.h"
#include "control/client/process_list.h"
#include "control/placement/store_id.h"
#include "runtime/storage_keys.h"

namespace tierq {
namespace {

using ProcessIds = std::vector<std::uint64_t>;

constexpr std::ptrdiff_t kRetainedIdCount = 64;

Bytes make_return_marker_key() { return make_storage_key(KeySpace::kNodeMetadata, std::string_view("returned")); }
Bytes make_process_ids_key() { return make_storage_key(KeySpace::kNodeMetadata, std::string_view("processes")); }

// `node` is from the stored map. Starts that do not store a registration never displace the ids of earlier ones.
void trim_process_ids(ProcessIds& ids, const NodeInfo& node) {
  const auto registered = std::ranges::find(ids, node.process_id);
  if (registered - ids.begin() > 2 * kRetainedIdCount) {
    // Any of these may have been registered. That is likeliest just before or after a period without a leader.
    ids.erase(ids.begin() + kRetainedIdCount);
    return;
  }
  const auto checkpoint = std::find_if(registered, ids.end(), is_process_checkpoint);
  if (checkpoint - registered <= kRetainedIdCount) return;
  const std::ptrdiff_t index = registered - ids.begin();
  if (checkpoint != ids.end()) ids.erase(checkpoint + 1, ids.end());
  ids.insert(ids.begin() + index + 1, make_process_checkpoint(node.boot_epoch));
}

}  // namespace

bool is_store_superseded(const ClusterMap& map, const NodeMetadata& metadata) {
  return metadata.node_id < map.nodes.size() &&
         std::ranges::none_of(
             metadata.store_ids,
             [&](std::uint64_t store_id) { return has_store_id(map.nodes[metadata.node_id], store_id); });
}

StoreSuccession::StoreSuccession(const NodeConfig& config, NodeMetadata& metadata, Storage& storage)
    : config_(config), metadata_(metadata), storage_(storage) {
  const auto marker = storage.get(make_return_marker_key());
  has_returned_ = !marker.ok() || marker->has_value();
}

void StoreSuccession::stage_process_id(WriteBatch& batch, std::uint64_t process_id, const ClusterMap& stored_map) {
  const NodeId id = metadata_.node_id;
  const NodeInfo node = id < stored_map.nodes.size() ? stored_map.nodes[id] : NodeInfo();
  const std::optional<Bytes> encoded = storage_.get(make_process_ids_key()).value_or(std::nullopt);
  const std::optional<ProcessIds> stored_ids = encoded ? wire::decode<ProcessIds>(*encoded) : std::nullopt;
  // Storage of version 0.5.0 has no list, so only its map names its last process.
  process_ids_ = stored_ids.value_or(
      node.process_id != 0 ? ProcessIds{node.process_id, make_process_checkpoint(node.boot_epoch)} : ProcessIds());
  process_ids_.insert(process_ids_.begin(), process_id);
  trim_process_ids(process_ids_, node);
  batch.put(make_process_ids_key(), wire::encode(process_ids_));
}

bool StoreSuccession::has_registered_process(const ClusterMap& map) const {
  return metadata_.node_id < map.nodes.size() &&
         std::ranges::count(process_ids_, map.nodes[metadata_.node_id].process_id) > 0;
}

void StoreSuccession::erase_process_id(std::uint64_t process_id) {
  std::erase(process_ids_, process_id);
  WriteBatch batch;
  batch.put(make_process_ids_key(), wire::encode(process_ids_));
  storage_.write(std::move(batch), [](const Status& /*status*/) {});
}

void StoreSuccession::prepare_registration(const ClusterMap& map) {
  if (!is_store_superseded(map, metadata_)) return;
  WriteBatch batch;
  if (metadata_.cluster_id == map.cluster_id && !has_returned_) {
    has_returned_ = true;
    batch.put(make_return_marker_key(), Bytes());
  } else if (metadata_.cluster_id == 0 && config_.is_declared_empty) {
    const NodeInfo& node = map.nodes[metadata_.node_id];
    for (std::size_t index = 0; index < metadata_.store_ids.size(); ++index) {
      // An earlier map can precede the node's removal. Its store is no predecessor, so the removal's epoch stands in.
      const std::uint64_t predecessor_id =
          index < node.disks.size() ? node.disks[index].store_id : map.cluster_id + node.boot_epoch;
      metadata_.store_ids[index] = make_successor_store_id(predecessor_id, metadata_.store_ids[index]);
    }
    stage_node_metadata(batch, metadata_);
  } else {
    return;
  }
  // After a failure, every later write fails too.
  storage_.write(std::move(batch), [](const Status& /*status*/) {});
}

}  // namespace tierq
