#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <deque>
#include <optional>
#include <utility>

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

  // Whether a release that starts at the first stripe of `shard` waits for its delay. It may be false for one that was
  // enqueued twice.
  [[nodiscard]] bool has_delayed_release(std::uint8_t disk_index, const KnownShard& shard) const;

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

  // A hot key's searches would each step over the index's markers of all its erased versions. So a search continues
  // after the last shard that the previous one has found. The sweep finds a shard that arrives behind the cursor.
  struct SearchCursor {
    std::optional<ShardId> last_id;
    bool is_recent = false;  // Used since the last expiry.
  };

  void delay_release(Release release);
  void rotate_pins();
  Task<> run_releases();
  Task<> clear_last_uses();

  void expire_search_cursors(TimePoint now);

  // These return the number of shards that they have visited, and enqueue a release for those that remain.
  std::size_t erase_known_shards(Release release);
  Task<std::size_t> erase_older_shards(Release release);

  [[nodiscard]] std::vector<Bytes> list_due_catalog_keys(TimePoint now) const;
  void enqueue_pinned_shard(std::uint8_t disk_index, const ShardId& id);

  NodeState node_;
  TimePoint start_time_;
  LastUseTable last_uses_{node_};
  std::deque<PendingRelease> releases_;
  absl::btree_set<std::uint64_t> delayed_shards_;  // Hashes of the known shards of `releases_`.
  absl::flat_hash_map<std::pair<std::uint8_t, Bytes>, SearchCursor> search_cursors_;  // By disk index and key.
  TimePoint cursor_expiry_time_;

  // Two generations of pinned write ids, each lasting `collection_delay`.
  absl::flat_hash_set<std::uint64_t> recent_pins_;
  absl::flat_hash_set<std::uint64_t> older_pins_;
  TimePoint pin_rotation_time_;

  Signal release_signal_;
  TaskScope tasks_;
};

}  // namespace tierq
