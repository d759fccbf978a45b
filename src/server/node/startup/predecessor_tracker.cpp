#include "server/node/startup/predecessor_tracker.h"

#include "base/codec.h"
#include "control/placement/salvage.h"
#include "runtime/storage_keys.h"

namespace tierq {
namespace {

// A process none of whose predecessors has a lease.
struct LockHolder {
  std::uint64_t lock_id = 0;
  std::uint64_t process_id = 0;
};

Bytes make_lock_holder_key() { return make_storage_key(KeySpace::kNodeMetadata, std::string_view("lock")); }

}  // namespace

std::uint64_t load_ended_process_id(Storage& storage, std::uint64_t lock_id) {
  const std::optional<Bytes> encoded = storage.get(make_lock_holder_key()).value_or(std::nullopt);
  const LockHolder holder = wire::decode<LockHolder>(encoded.value_or("")).value_or(LockHolder());
  return lock_id != 0 && holder.lock_id == lock_id ? holder.process_id : 0;
}

PredecessorTracker::PredecessorTracker(const NodeConfig& config, Storage& storage, MapClient& maps,
                                       std::uint64_t process_id)
    : config_(config),
      storage_(storage),
      maps_(maps),
      process_id_(process_id),
      ended_process_id_(load_ended_process_id(storage, config.lock_id)),
      expiry_timer_(maps.get_client().get_runtime().get_timers(), [this] { store_lock_holder(); }) {
  maps.add_listener([this] { handle_map_change(); });
  handle_map_change();
}

// The leader registers only a process that has seen the registration of its predecessor.
void PredecessorTracker::handle_map_change() {
  const ClusterMap& map = maps_.get_map();
  if (was_registered_ || config_.id >= map.nodes.size()) return;
  if (map.nodes[config_.id].process_id != process_id_) {
    predecessor_id_ = map.groups.empty() ? 0 : map.nodes[config_.id].process_id;
    return;
  }
  was_registered_ = true;
  const bool has_ended = predecessor_id_ == 0 || predecessor_id_ == ended_process_id_;
  const TimePoint expiry = maps_.get_client().get_runtime().now() + (has_ended ? Duration::zero() : kLeaseWaitTime);
  maps_.set_predecessor_lease_expiry(expiry);
  expiry_timer_.start_at(expiry);
}

// If the write fails, the next process waits.
void PredecessorTracker::store_lock_holder() {
  WriteBatch batch;
  batch.put(make_lock_holder_key(), wire::encode(LockHolder{config_.lock_id, process_id_}));
  storage_.write(std::move(batch), [](const Status& /*status*/) {});
}

}  // namespace tierq
