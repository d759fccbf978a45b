#include "server/node/store_succession.h"

#include "base/codec.h"
#include "control/placement/store_id.h"
#include "runtime/storage_keys.h"

namespace tierq {
namespace {

constexpr std::size_t kMaxProcessIdCount = 64;

Bytes make_return_marker_key() { return make_storage_key(KeySpace::kNodeMetadata, std::string_view("returned")); }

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

std::vector<std::uint64_t> StoreSuccession::stage_process_id(WriteBatch& batch, std::uint64_t process_id) {
  using ProcessIds = std::vector<std::uint64_t>;
  const Bytes key = make_storage_key(KeySpace::kNodeMetadata, std::string_view("processes"));
  const Bytes encoded = storage_.get(key).value_or(std::nullopt).value_or(Bytes());
  ProcessIds earlier_ids = wire::decode<ProcessIds>(encoded).value_or(ProcessIds());
  ProcessIds ids = earlier_ids;
  ids.insert(ids.begin(), process_id);
  ids.resize(std::min(ids.size(), kMaxProcessIdCount));
  batch.put(key, wire::encode(ids));
  return earlier_ids;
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
