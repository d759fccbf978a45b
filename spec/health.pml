// When the controller may call one acknowledged stripe healthy (docs/protocol.md, "Health"). Members miss its commit and
// never get a notice, and nodes lose their disks. In a healthy state the stripe must have its SLOTS - 1 shards.
//
// A member merges after a change of another member. After a change of a substitute it merges only if the voter, a member
// that has stored the commit, requires that.
//
// check: -DMAX_LOSSES=2
//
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

// What each epoch changes: the substitute of a slot, a member, or a node that has no shard of the stripe.
#define MEMBER SLOTS
#define OTHER_NODE (SLOTS + 1)
byte changed_node[MAX_LOSSES + 1];

#define VOTER 0

// By slot.
bool on_member[SLOTS], on_substitute[SLOTS], has_record[SLOTS];
bool must_merge[SLOTS];
byte map_epoch[SLOTS];
bool reports_complete[SLOTS];
byte report_epoch[SLOTS];

// The voter's memory, by slot: the commit named a substitute, and the epoch of an unanswered `RequireMerge`.
bool is_tracked[SLOTS];
byte request_epoch[SLOTS];

// The last request that a member has received, and the last one after which the controller has got its report.
byte received_epoch[SLOTS], acknowledged_epoch[SLOTS];

#ifdef OMIT_OPEN_REQUEST
#define HAS_OPEN_REQUEST(s) false
#else
#define HAS_OPEN_REQUEST(s) (s == VOTER && request_epoch[0] + request_epoch[1] + request_epoch[2] > 0)
#endif

#ifdef REPLY_BEFORE_REPORT
#define HAS_REPLIED(s) (received_epoch[s] == request_epoch[s])
#else
#define HAS_REPLIED(s) (acknowledged_epoch[s] == request_epoch[s])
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
  if
#ifndef IGNORE_MEMBER_CHANGE
  :: changed_node[map_epoch[s]] == MEMBER -> must_merge[s] = !has_record[s]
#endif
#ifndef SKIP_REQUEST
  :: s == VOTER && changed_node[map_epoch[s]] < SLOTS && is_tracked[changed_node[map_epoch[s]]] ->
     request_epoch[changed_node[map_epoch[s]]] = map_epoch[s]
#endif
  :: else
  fi
}

active proctype run_cluster() {
  byte slot;

  // The write leaves out slot 2. Each other shard is on its member, or on a substitute. Any member but the first may
  // have missed the commit.
  atomic {
    for (slot : 0 .. SLOTS - 1) {
      if
      :: slot < SLOTS - 1 -> on_member[slot] = true
      :: slot < SLOTS - 1 -> on_substitute[slot] = true; is_tracked[slot] = slot != VOTER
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
          :: on_substitute[slot] = false; changed_node[loss_count] = slot
          :: on_member[slot] = false; changed_node[loss_count] = MEMBER
          // The voter restarts, and loses its memory.
          :: slot == VOTER ->
             changed_node[loss_count] = MEMBER;
             for (slot : 0 .. SLOTS - 1) {
               is_tracked[slot] = false;
               request_epoch[slot] = 0
             }
          :: changed_node[loss_count] = OTHER_NODE
          fi
       :: epoch < loss_count -> epoch++
       :: map_epoch[slot] < epoch -> apply_next_epoch(slot)
       :: request_epoch[slot] > received_epoch[slot] && map_epoch[slot] >= request_epoch[slot] ->
          received_epoch[slot] = request_epoch[slot];
          must_merge[slot] = !has_record[slot]
       :: request_epoch[slot] > 0 && HAS_REPLIED(slot) -> request_epoch[slot] = 0
       :: must_merge[slot] -> must_merge[slot] = false; has_record[slot] = true
       :: has_record[slot] -> on_member[slot] = true
       :: reports_complete[slot] = HAS_MERGED(slot) && !HAS_OPEN_REQUEST(slot) && (!has_record[slot] || on_member[slot]);
          acknowledged_epoch[slot] = received_epoch[slot];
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
