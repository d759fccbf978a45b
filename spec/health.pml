// When the controller may call one acknowledged stripe healthy (docs/protocol.md, "Health"). Members miss its commit and
// never get a notice, and nodes lose their disks. In a healthy state the stripe must have its SLOTS - 1 shards.
//
// check: -DMAX_LOSSES=2
//
// planted-bug: -DSKIP_MERGE
// planted-bug: -DACCEPT_OLD_REPORT
// planted-bug: -DSKIP_CONFIRMATION
//
// The model must reach a healthy state after a loss.
// planted-bug: -DDENY_RECOVERY

#define SLOTS 3
#ifndef MAX_LOSSES
#define MAX_LOSSES 2
#endif

// Every loss changes a node in the map, so `epoch` counts the losses that the controller has noticed.
byte loss_count, epoch;

// By slot.
bool on_member[SLOTS], on_substitute[SLOTS], has_record[SLOTS];
bool is_merging[SLOTS];
byte map_epoch[SLOTS], merge_start_epoch[SLOTS], merged_epoch[SLOTS];
bool reports_complete[SLOTS];
byte report_epoch[SLOTS];

#define HAS_SHARD(s) (on_member[s] || on_substitute[s])
#define SHARD_COUNT (HAS_SHARD(0) + HAS_SHARD(1) + HAS_SHARD(2))

#ifdef SKIP_MERGE
#define HAS_MERGED(s) true
#else
#define HAS_MERGED(s) (merged_epoch[s] == map_epoch[s])
#endif

#ifdef ACCEPT_OLD_REPORT
#define COUNTS(s) reports_complete[s]
#else
#define COUNTS(s) (reports_complete[s] && report_epoch[s] == epoch)
#endif

// A node that has lost its disk confirms no status until the map has its new process.
#ifdef SKIP_CONFIRMATION
#define IS_CONFIRMED true
#else
#define IS_CONFIRMED (epoch == loss_count)
#endif

#define IS_HEALTHY (IS_CONFIRMED && COUNTS(0) && COUNTS(1) && COUNTS(2))

active proctype run_cluster() {
  byte slot;

  // The write leaves out slot 2. Each other shard is on its member, or on a substitute. Any member but the first may
  // have missed the commit.
  atomic {
    for (slot : 0 .. SLOTS - 1) {
      if
      :: slot < SLOTS - 1 -> on_member[slot] = true
      :: slot < SLOTS - 1 -> on_substitute[slot] = true
      :: else
      fi;
      if
      :: has_record[slot] = true
      :: slot > 0
      fi
    }
    slot = 0
  }

  do
  :: atomic {
       select (slot : 0 .. SLOTS - 1);
       if
       // A loss that leaves a shard to decode from.
       :: loss_count < MAX_LOSSES && SHARD_COUNT > 1 ->
          loss_count++;
          if
          :: on_substitute[slot] = false
          :: on_member[slot] = false
          :: skip
          fi
       :: epoch < loss_count -> epoch++
       :: map_epoch[slot] = epoch
       :: !is_merging[slot] && merged_epoch[slot] < map_epoch[slot] ->
          is_merging[slot] = true;
          merge_start_epoch[slot] = map_epoch[slot]
       :: is_merging[slot] ->
          is_merging[slot] = false;
          has_record[slot] = true;
          merged_epoch[slot] = merge_start_epoch[slot];
          merge_start_epoch[slot] = 0
       :: has_record[slot] -> on_member[slot] = true
       :: reports_complete[slot] = HAS_MERGED(slot) && (!has_record[slot] || on_member[slot]);
          report_epoch[slot] = map_epoch[slot]
       fi;
       assert(!IS_HEALTHY || SHARD_COUNT >= SLOTS - 1);
#ifdef DENY_RECOVERY
       assert(!IS_HEALTHY || loss_count == 0);
#endif
       slot = 0
     }
  od
}
