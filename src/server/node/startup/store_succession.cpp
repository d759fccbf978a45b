#include "server/node/startup/store_succession.h"

#include "base/codec.h"
#include "control/placement/store_id.h"
#include "runtime/storage_keys.h"

namespace tierq {
namespace {

using ProcessIds = std::vector<std::uint64_t>;

Bytes make_process_ids_key() { return make_storage_key(KeySpace::kNodeMetadata, std::string_view("processes")); }

}  // namespace

bool is_store_superseded(const ClusterMap& map, const NodeMetadata& metadata) {
  return metadata.node_id < map.nodes.size() &&
         std::ranges::none_of(
             metadata.store_ids,
             [&](std::uint64_t store_id) { return has_store_id(map.nodes[metadata.node_id], store_id); });
}

ProcessIds make_process_ids(Storage& storage, const ClusterMap& stored_map, NodeId node, std::uint64_t random_bits) {
  const std::uint64_t new_id = random_bits | 1U;
  const std::uint64_t registered_id = node < stored_map.nodes.size() ? stored_map.nodes[node].process_id : 0;
  const std::optional<Bytes> encoded = storage.get(make_process_ids_key()).value_or(std::nullopt);
  ProcessIds ids = wire::decode<ProcessIds>(encoded.value_or("")).value_or(ProcessIds());
  if (ids.empty() || has_process_tag(std::span(ids).first(1), registered_id))
    return registered_id != 0 ? ProcessIds{new_id, registered_id} : ProcessIds{new_id};
  ids.front() = (ids.front() & kProcessTagMask) | (new_id & ~kProcessTagMask);
  return ids;
}

void stage_process_ids(WriteBatch& batch, const ProcessIds& process_ids) {
  batch.put(make_process_ids_key(), wire::encode(process_ids));
}

}  // namespace tierq
