#pragma once

#include <vector>

#include "control/client/feed.h"
#include "control/placement/cluster_map.h"

namespace tierq {

// What a node found in its storage when it started. It decides whether the node is registered.
struct StoreState {
  struct MembershipInterval {
    GroupId group = 0;
    DiskId disk;
    Epoch join_epoch = 0;
  };

  struct Slot {};

  bool is_declared_empty = false;  // An operator said that this storage replaces the node's earlier one.

  // The last map that the node used with this storage. Storage that holds no map has no term id, and its newest
  // membership interval for a version. The cluster id is 0 if the storage has never been used.
  FeedCursor map_cursor;
  FeedCursor tenant_cursor;
  TenantId max_tenant_id = 0;                            // Of the stored records.
  std::vector<MembershipInterval> membership_intervals;  // Of this storage's disks, in that map.

  bool is_superseded = false;                // That map records other storage for the node.
  bool is_declared_returning = false;        // Only version 0.6.0 uses it.
  std::vector<std::uint64_t> process_ids;    // Of this process, and of the last one that has stored its map.
  std::optional<std::uint64_t> write_count;  // Compares with `NodeReport::write_count`.
  std::optional<std::uint64_t> store_id;     // Of the first disk.

  std::vector<Slot> slots;  // Only version 0.6.0 uses them.

  // Earlier processes of the node that have reported more than `write_count` to another node.
  std::vector<std::uint64_t> newer_process_ids;
  bool has_unasked_witnesses = false;  // `newer_process_ids` is not known yet.

  Lineage map_lineage;  // Of `map_cursor`. Empty once the process has registered.

  bool is_declared_moved = false;  // An operator said that the node has another address now.
  Epoch boot_epoch = 0;            // Of the node, in the stored map.
};

}  // namespace tierq
