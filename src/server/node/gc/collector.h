#pragma once

#include <absl/container/flat_hash_set.h>

#include <deque>

#include "runtime/signal.h"
#include "server/node/gc/last_use_table.h"
#include "server/node/node_state.h"
#include "storage/protocol/messages.h"

namespace tierq {

// Erases the shards of overwritten versions once no read can be using them.
class Collector {
 public:
  explicit Collector(NodeState node);

  // Schedules the erasure for `collection_delay` from now, or for now if the key is that of a tail stripe.
  void enqueue_release(Release release);

  // Keeps the shards of `version` for another `collection_delay`.
  void pin_version(Version version);
  [[nodiscard]] bool is_pinned(Version version);

  // Whether the overwritten shard `id` can be erased at once. A restart begins `collection_delay` anew, so until that
  // has passed, the collection by the other members or a `LastUseTable` shows that no read uses the version. `id` must
  // outlive the task.
  Task<bool> is_delay_over(const ShardId& id);

 private:
  struct PendingRelease {
    TimePoint due_time;
    Release release;
  };

  void delay_release(Release release);
  void rotate_pins();
  Task<> run_releases();
  Task<> clear_last_uses();

  // Returns false if shards remain because they are pinned or too many.
  bool erase_shards(const Release& release);

  NodeState node_;
  TimePoint start_time_;
  LastUseTable last_uses_{node_};
  std::deque<PendingRelease> releases_;

  // Two generations of pinned write ids, each lasting `collection_delay`.
  absl::flat_hash_set<std::uint64_t> recent_pins_;
  absl::flat_hash_set<std::uint64_t> older_pins_;
  TimePoint pin_rotation_time_;

  Signal release_signal_;
  TaskScope tasks_;
};

}  // namespace tierq
