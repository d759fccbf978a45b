// When the controller may call one acknowledged stripe healthy (docs/developers/protocol.md, "Health"). Members miss its commit and
// never get a notice, and nodes lose their disks. In a healthy state the stripe must have its SLOTS - 1 shards.
//
// A member merges after a change of another member. After a change of any other node it merges only if the voter, a member
// that has stored the commit, requires that.
//
// With RACKS, a failure domain needs every shard, so the voter does that at once, and a healthy state must have all SLOTS
// shards.
//
// check: -DMAX_LOSSES=2
// check: -DRACKS -DMAX_LOSSES=1
//
// planted-bug: -DRACKS -DAWAIT_NODE_CHANGE
// planted-bug: -DSKIP_REQUEST
// planted-bug: -DREPLY_BEFORE_REPORT
// planted-bug: -DOMIT_OPEN_REQUEST
// planted-bug: -DIGNORE_MEMBER_CHANGE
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

// By epoch.
bool has_changed_member[MAX_LOSSES + 1];

#define VOTER 0

// By slot.
bool on_member[SLOTS], on_substitute[SLOTS], has_record[SLOTS];
bool must_merge[SLOTS];
byte map_epoch[SLOTS];
bool reports_complete[SLOTS];
byte report_epoch[SLOTS];

// The voter's memory, by slot: the commit did not place the shard on its member, and a `RequireMerge` is unanswered.
bool is_tracked[SLOTS], is_requested[SLOTS];

// The member has received the request, and the controller has a later report.
bool is_received[SLOTS], is_acknowledged[SLOTS];

#ifdef OMIT_OPEN_REQUEST
#define HAS_OPEN_REQUEST(s) false
#else
#define HAS_OPEN_REQUEST(s) (s == VOTER && (is_requested[1] || is_requested[2]))
#endif

#ifdef REPLY_BEFORE_REPORT
#define HAS_REPLIED(s) is_received[s]
#else
#define HAS_REPLIED(s) is_acknowledged[s]
#endif

#define HAS_SHARD(s) (on_member[s] || on_substitute[s])
#define SHARD_COUNT (HAS_SHARD(0) + HAS_SHARD(1) + HAS_SHARD(2))

// A merge tells a member that has the record nothing, so that member reports without one.
#ifdef SKIP_MERGE
#define HAS_MERGED(s) true
#else
#define HAS_MERGED(s) (has_record[s] || !must_merge[s])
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

inline apply_next_epoch(s) {
  map_epoch[s]++;
#ifndef IGNORE_MEMBER_CHANGE
  must_merge[s] = !has_record[s] && (must_merge[s] || has_changed_member[map_epoch[s]]);
#endif
#ifndef SKIP_REQUEST
  if
  :: s == VOTER ->
     for (slot : 1 .. SLOTS - 1) {
       is_requested[slot] = is_requested[slot] || is_tracked[slot];
       is_tracked[slot] = false
     }
  :: else
  fi
#endif
}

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
      fi;
      is_tracked[slot] = slot != VOTER && !on_member[slot];
#if defined(RACKS) && !defined(AWAIT_NODE_CHANGE)
      is_requested[slot] = !HAS_SHARD(slot);
      is_tracked[slot] = is_tracked[slot] && !is_requested[slot]
#endif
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
          :: on_member[slot] = false; has_changed_member[loss_count] = true
          // The voter restarts, and loses its memory.
          :: slot == VOTER ->
             has_changed_member[loss_count] = true;
             for (slot : 0 .. SLOTS - 1) {
               is_tracked[slot] = false;
               is_requested[slot] = false
             }
          :: skip
          fi
       :: epoch < loss_count -> epoch++
       :: map_epoch[slot] < epoch -> apply_next_epoch(slot)
       // Equal digests mean that the member has the record.
       :: is_requested[slot] -> is_received[slot] = true; must_merge[slot] = !has_record[slot]
       :: is_requested[slot] && HAS_REPLIED(slot) -> is_requested[slot] = false
       :: must_merge[slot] -> must_merge[slot] = false; has_record[slot] = true
       :: has_record[slot] -> on_member[slot] = true
       :: reports_complete[slot] = HAS_MERGED(slot) && !HAS_OPEN_REQUEST(slot) && (!has_record[slot] || on_member[slot]);
          is_acknowledged[slot] = is_received[slot];
          report_epoch[slot] = map_epoch[slot]
       fi;
       assert(!IS_HEALTHY || SHARD_COUNT >= SLOTS - 1);
#ifdef RACKS
       assert(!IS_HEALTHY || SHARD_COUNT == SLOTS);
#endif
#ifdef DENY_RECOVERY
       assert(!IS_HEALTHY || loss_count == 0);
#endif
       slot = 0
     }
  od
}
