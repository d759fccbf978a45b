#include "server/node/startup/volume_adoption.h"

#include "runtime/completion.h"
#include "runtime/storage_keys.h"

namespace tierq {
namespace {

constexpr std::size_t kBatchKeyCount = 4096;

// Lets the reply leave before the restart closes its connection.
constexpr Duration kRestartDelay = 10ms;

constexpr std::string_view kErasingMarker = "erasing";

Bytes make_marker_key() { return make_storage_key(KeySpace::kNodeMetadata, std::string_view("adopted")); }

// Whether the keys of `space` describe shards, which an adopted volume keeps.
bool is_retained(KeySpace space) {
  return space == KeySpace::kShardCatalog || space == KeySpace::kShardData || space == KeySpace::kDamageReport ||
         space == KeySpace::kLogEntry || space == KeySpace::kErasedExtent || space == KeySpace::kLogSegment ||
         space == KeySpace::kVolume;
}

}  // namespace

bool is_volume_adopted(Storage& storage) { return storage.get(make_marker_key()).value_or(std::nullopt).has_value(); }

void VolumeAdoption::register_handlers(rpc::Server& server, ControlReplicas& replicas) {
  server.register_handler<control::DiscardRecords>([this, &replicas](const auto& request, const auto& responder) {
    const Status status = replicas.check_unchanged(request.map_cursor);
    status.ok() ? tasks_.spawn(discard_identity(responder)) : responder.send_error(status);
  });
}

bool VolumeAdoption::resume_erasure() {
  if (storage_.get(make_marker_key()).value_or(std::nullopt) != kErasingMarker) return false;
  tasks_.spawn(erase_keys());
  return true;
}

Task<Status> VolumeAdoption::write_batch(WriteBatch batch) {
  co_return co_await await_callback<Status>(runtime_,
                                            [&](const auto& on_done) { storage_.write(std::move(batch), on_done); });
}

// The next start draws new store ids.
Task<> VolumeAdoption::discard_identity(rpc::Responder<control::DiscardRecords> responder) {
  NodeMetadata metadata = metadata_;
  metadata.cluster_id = 0;
  metadata.store_ids.clear();
  WriteBatch batch;
  stage_node_metadata(batch, metadata);
  batch.put(make_marker_key(), Bytes(kErasingMarker));
  const Status status = co_await write_batch(std::move(batch));
  status.ok() ? responder.send_reply({}) : responder.send_error(status);
  co_await sleep_for(runtime_, kRestartDelay);
  request_restart_();
}

Task<> VolumeAdoption::erase_keys() {
  runtime_.get_logger().info("node {} was adopted, and erases everything but its shards", metadata_.node_id);
  for (std::optional<Bytes> next_key = Bytes(1, '\x01'); next_key;) {
    const Bytes begin = std::exchange(next_key, std::nullopt).value_or(Bytes());
    WriteBatch batch;
    Status status = storage_.scan(begin, "\xff", [&](std::string_view key, std::string_view /*value*/) {
      if (is_retained(static_cast<KeySpace>(key.front()))) {
        next_key = get_prefix_end(Bytes(1, key.front()));
      } else if (batch.mutations.size() >= kBatchKeyCount) {
        next_key = Bytes(key);
      } else if (key != make_storage_key(KeySpace::kNodeMetadata) && key != make_marker_key()) {
        batch.erase(Bytes(key));
      }
      return !next_key;
    });
    if (!next_key) batch.put(make_marker_key(), Bytes());
    if (status.ok()) status = co_await write_batch(std::move(batch));
    if (!status.ok()) {
      runtime_.get_logger().error("cannot erase the records of the adopted volume: {}", get_message(status));
      co_return;
    }
  }
  request_restart_();
}

}  // namespace tierq
