#include "control/client/tenant_replica.h"

namespace tierq {

TenantReplica::TenantReplica(ControllerLink& link, std::function<void()> on_change)
    : on_change_(std::move(on_change)),
      reader_(link.get_runtime(), sink_),
      source_(link.get_runtime(), [this] { return wire::encode(sink_.table.make_snapshot()); }),
      watcher_(link, reader_, [this](const FeedUpdate& update) { return apply_update(update); }) {}

bool TenantReplica::apply_update(const FeedUpdate& update) {
  const bool has_advanced = reader_.apply_update(update);
  const FeedCursor& cursor = reader_.get_cursor();
  const bool has_new_quotas = cursor.version > 0 && reader_.get_attachment().version > source_.get_attachment().version;
  if (has_new_quotas) source_.set_attachment(reader_.get_attachment());
  if (cursor.version == source_.get_version()) {
    if (has_new_quotas) on_change_();
    return has_advanced;
  }
  if (update.chunk) source_.reset_to_version(cursor.cluster_id, cursor.version);
  for (std::uint64_t version = source_.get_version() + 1; version <= cursor.version; ++version) {
    source_.append_delta(cursor.cluster_id, version, update.deltas[version - update.first_delta_version]);
  }
  source_.set_lineage(reader_.get_lineage());
  on_change_();
  return true;
}

}  // namespace tierq
