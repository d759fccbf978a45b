#include "server/node/service/shard_service.h"

namespace tierq {

ShardService::ShardService(NodeState node, Collector& collector, rpc::Server& server)
    : node_(node), collector_(collector), pauses_(node.runtime), prefetcher_(node.runtime, node.disks) {
  server.register_handler<LocateShard>([this](LocateShard request, auto responder) {
    const Bytes key = ShardCatalog(node_.storage, request.disk_index).make_catalog_key(request.id);
    node_.storage.serve_when_cached(key, responder, [this, responder, request = std::move(request)] {
      responder.send_result(locate_shard(request));
    });
  });

  server.register_handler<ProbeDisks>([this](ProbeDisks /*request*/, auto responder) {
    ProbeDisks::Reply reply{.map_epoch = node_.maps.get_map().epoch};
    for (std::uint8_t index = 0; index < node_.disks.get_disk_count(); ++index) {
      // A writer detects a replacement by the store id in the map.
      if (!node_.memberships.is_disk_ready(index)) reply.failed_disks.push_back(index);
    }
    responder.send_reply(reply);
  });

  server.register_handler<ReadShard>([this](ReadShard request, rpc::Responder<ReadShard> responder) {
    if (const Status status = accept_tags(request.tags); !status.ok()) {
      responder.send_error(status);
      return;
    }
    DiskArray::ReadCallback send_shard = [responder](const Result<ShardView>& shard, const qos::Receipt& receipt) {
      shard.ok() ? responder.send_reply_view({shard->data, receipt, shard->checksums})
                 : responder.send_error(shard.status());
    };
    if (prefetcher_.take_prefetch(request, send_shard)) return;
    node_.disks.read_shard(request.disk_index, std::move(request.id), request.tags, request.verify,
                           std::move(send_shard));
  });

  server.register_handler<WriteShard>([this](WriteShard request, rpc::Responder<WriteShard> responder) {
    if (request.id.key.size() > kMaxStoredKeySize) {
      responder.send_error(absl::InvalidArgumentError("the key exceeds its size limit"));
      return;
    }
    if (const Status status = accept_tags(request.tags); !status.ok()) {
      responder.send_error(status);
      return;
    }
    node_.disks.write_shard(request.disk_index, std::move(request.id), request.data.bytes, request.checksums,
                            request.tags, [responder](const Status& status, const qos::Receipt& receipt) {
                              status.ok() ? responder.send_reply(receipt) : responder.send_error(status);
                            });
  });
}

bool ShardService::offer_prefetch(std::uint8_t disk_index, ShardId id, const Layout& layout, Prefetch prefetch,
                                  Duration lead_time) {
  prefetch.tags.modeled_size = layout.get_modeled_shard_size(0);
  // After a pause, the gateways have given up most of the lookups that were waiting.
  return node_.disks.get_disk(disk_index).has_waits() && pauses_.get_recent_pause() <= Duration::zero() &&
         prefetcher_.should_prefetch(disk_index, layout, id.shard_index, prefetch.tags.io_class, lead_time) &&
         accept_tags(prefetch.tags).ok() && prefetcher_.start_prefetch(disk_index, std::move(id), prefetch, lead_time);
}

Result<ShardStatus> ShardService::locate_shard(const LocateShard& request) {
  if (request.disk_index >= node_.disks.get_disk_count() || node_.disks.is_failed(request.disk_index))
    return ShardStatus{};
  const auto found = node_.disks.get_shards(request.disk_index).find_entry(request.id);
  if (!found.ok()) return found.status();
  const std::optional<CatalogEntry>& entry = *found;
  // Repair and reads keep asking for the shards of a stripe that has too few, so one that is readable again is noticed.
  const bool is_unrecoverable = entry && entry->is_suspect && !node_.disks.recheck_shard(request.disk_index, *entry);
  // An overwritten shard does not move with its slot, so the member that checks the tail stripes may find only this
  // pin.
  if (!qos::is_background(request.io_class)) collector_.pin_version(request.id.version);
  Disk& disk = node_.disks.get_disk(request.disk_index);
  return ShardStatus{.present = entry && !entry->is_suspect,
                     .wait = qos::is_background(request.io_class) ? disk.estimate_background_wait(request.modeled_size)
                                                                  : disk.estimate_wait(request.io_class),
                     .is_suspect = entry && entry->is_suspect,
                     .is_pinned = collector_.is_pinned(request.id.version),
                     .is_unrecoverable = is_unrecoverable};
}

Status ShardService::accept_tags(IoTags& tags) {
  if (const Duration pause = pauses_.get_recent_pause(); pause > Duration::zero()) {
    // Not kDeadlineExceeded: a sender that still has time tries again.
    if (tags.timeout <= pause)
      return absl::UnavailableError("the node was paused for longer than the request's timeout");
    tags.timeout -= pause;
  }
  if (drop_probability_ > 0 && node_.runtime.get_random().draw_bool(drop_probability_)) {
    tags.feedback = qos::Feedback{.tenant = tags.feedback.tenant};
  }
  return absl::OkStatus();
}

}  // namespace tierq
