#pragma once

#include <absl/container/flat_hash_map.h>

#include "server/node/node_state.h"

namespace tierq {

// When some overwritten versions were last read, or else first found to be overwritten. The times are stored, so
// `collection_delay` can pass over several processes.
class LastUseTable {
 public:
  explicit LastUseTable(NodeState node);

  // Call once a read quorum has a record that replaces `version`. Does nothing if it has an entry or the table is full.
  void add_version(Version version);

  // Does nothing unless `version` has an entry.
  void record_use(Version version);

  // False without an entry.
  [[nodiscard]] bool has_delay_passed(Version version) const;

  // Erases the stored entry. The version's other shards still find it during this process.
  void erase_version(Version version);

  void clear_entries();

 private:
  void store_time(std::uint64_t write_id);

  NodeState node_;
  absl::flat_hash_map<std::uint64_t, WallTime> times_;  // By write id.
};

}  // namespace tierq
