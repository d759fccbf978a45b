// The collection of tombstones in docs/developers/protocol.md, for one key: a deleted key is never revived, and a live one is never
// dropped. register.pml covers syncs and clients, so a commit is one step here and a read is an invariant.
//
// A put and a delete start in epoch 0. The controller seals that epoch (min_write_epoch), waits for every member's
// sweep, and then declares it collectable (tombstone_epoch). Members learn each map at any time, and restart on the
// same, an old or an empty disk. An empty disk also stands for a replacement. Members are symmetric, so they are
// numbered in the order of their first fault.
//
// Equal digests tell a merge that a source has the member's own record, so they need no step of their own. A merge
// then leaves that record as it is, even a collectable tombstone. A member purges those by itself, between merges.
//
// check: -DMEMBERS=3 -DFAULTS=1
// check: -DMEMBERS=5 -DFAULTS=0 -DSTART_WITH_JOINER
//
// planted-bug: -DMEMBERS=3 -DFAULTS=0 -DSTORE_OLD_WRITE_BACK
// planted-bug: -DMEMBERS=3 -DFAULTS=0 -DCONCURRENT_MERGES
// planted-bug: -DMEMBERS=3 -DFAULTS=0 -DREAD_TOMBSTONE_EPOCH_LATE
// planted-bug: -DMEMBERS=5 -DFAULTS=0 -DSTART_WITH_JOINER -DKEEP_REPORT_AFTER_JOIN
// planted-bug: -DMEMBERS=3 -DFAULTS=0 -DSWEEP_FROM_QUORUM
// planted-bug: -DMEMBERS=3 -DFAULTS=0 -DSWEEP_FROM_UNSEALED_SOURCE
// planted-bug: -DMEMBERS=3 -DFAULTS=1 -DKEEP_REPORT_AFTER_RESTART
// planted-bug: -DMEMBERS=3 -DFAULTS=1 -DVOTE_AFTER_COPY
// planted-bug: -DMEMBERS=3 -DFAULTS=1 -DKEEP_ROLLED_BACK_RECORD
//
// The model must reach collection: this asserts that some member always keeps the tombstone.
// planted-bug: -DMEMBERS=3 -DFAULTS=1 -DDENY_COLLECTION

#define ROLLBACKS 1
#define READ_QUORUM (MEMBERS / 2 + 1)

// Records, in order of version.
#define ABSENT 0
#define LIVE 1
#define TOMBSTONE 2

#define MIN(a, b) ((a) < (b) -> (a) : (b))
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define HAS(set, n) (((set) >> (n)) & 1)
#define COUNT(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4))

mtype = { SYNCED, RESTARTED, JOINING };

typedef Map {
  byte group_epoch;
  bool sealed;
  bool collectable
};

typedef Node {
  mtype state = SYNCED;
  byte epoch;
  byte record;
  bool rolled_back;  // Known to the assertions only.
  bool swept;        // The controller's copy of the node's report.

  // The running merge.
  byte sources;
  byte restarted_source_count;
  byte absent_count;
  byte merged;
  bool collectable  // According to the node's map when the merge started.
};

Map map[FAULTS + 3];
Node node[MEMBERS];
byte epoch;
byte exposed[FAULTS + 1];  // By group epoch: the set of records that a read or a merge may have seen.
byte confirmed;            // The highest record that a read quorum has held, so that a read may have returned it.
bool delete_stored;
byte failed_member_count;

hidden byte i, j, voter_count, accepting_count, holder_count, live_count, absent_count;

#define MAP(n) map[node[n].epoch]
#define VOTES_IN(n, group_epoch_) (node[n].state == SYNCED && MAP(n).group_epoch == group_epoch_)

// Every member has had a collectable record, so its absence means that the key was deleted.
#ifdef STORE_OLD_WRITE_BACK
#define REFUSES_LIVE_RECORD(n) false
#else
#define REFUSES_LIVE_RECORD(n) (MAP(n).collectable && node[n].record == ABSENT)
#endif

inline reset_merge(merger) {
  node[merger].sources = 0;
  node[merger].restarted_source_count = 0;
  node[merger].absent_count = 0;
  node[merger].merged = ABSENT;
  node[merger].collectable = false
}

// Runs after every change. For each group epoch, considers all read quorums of the members that vote in it.
inline check_reads() {
  for (j : 0 .. FAULTS) {
    voter_count = 0;
    holder_count = 0;
    live_count = 0;
    accepting_count = 0;
    for (i : 0 .. MEMBERS - 1) {
      exposed[j] = exposed[j] | (MAP(i).group_epoch == j && node[i].record != ABSENT) << node[i].record;
      if
      :: VOTES_IN(i, j) ->
         voter_count++;
         accepting_count = accepting_count + (node[i].record == ABSENT && !REFUSES_LIVE_RECORD(i));
         live_count = live_count + (node[i].record == LIVE);
         holder_count = holder_count + (node[i].record == TOMBSTONE)
      :: else
      fi
    };
    absent_count = voter_count - live_count - holder_count;
    confirmed = MAX(confirmed, (holder_count >= READ_QUORUM -> TOMBSTONE : (live_count >= READ_QUORUM -> LIVE : ABSENT)));
    // Once a quorum reports a confirmed key as absent, the delete has taken effect.
    if
    :: confirmed == LIVE && absent_count >= READ_QUORUM -> assert(delete_stored); confirmed = TOMBSTONE
    :: else
    fi;
    // A read returns the live record if a quorum without the tombstone holds it or accepts its write-back.
    assert(!(confirmed == TOMBSTONE && live_count > 0 && live_count + accepting_count >= READ_QUORUM));
#ifdef DENY_COLLECTION
    assert(!(confirmed == TOMBSTONE && j == FAULTS && absent_count == MEMBERS))
#endif
  };
  skip  // spin does not allow a loop at the end of a d_step.
}

inline commit_first(n, record_) {
  d_step {
    node[n].state == SYNCED && !MAP(n).sealed && node[n].record < record_ ->
    node[n].record = record_;
    delete_stored = delete_stored || record_ == TOMBSTONE;
    check_reads()
  }
}

// A delayed write-back. It also covers the merges of a synced member before its sweep.
inline store_copy(n, record_) {
  d_step {
    node[n].state == SYNCED && HAS(exposed[MAP(n).group_epoch], record_) && node[n].record < record_ &&
        !(record_ == LIVE && REFUSES_LIVE_RECORD(n)) ->
    node[n].record = record_;
    check_reads()
  }
}

#define IS_SWEEPING(n) (node[n].state == SYNCED && !node[n].swept)

#ifdef SWEEP_FROM_UNSEALED_SOURCE
#define CAN_SWEEP(n, source) (MAP(n).sealed && node[source].state == SYNCED)
#else
#define CAN_SWEEP(n, source) (MAP(n).sealed && node[source].state == SYNCED && MAP(source).sealed)
#endif

// A member that was synced counts itself as a source, and reads its own record last.
#define SOURCE_COUNT(n) (COUNT(node[n].sources) + (node[n].state != JOINING))
#define TRUSTED_SOURCE_COUNT(n) \
  (SOURCE_COUNT(n) - MIN(node[n].restarted_source_count + (node[n].state == RESTARTED), ROLLBACKS))
#define ABSENT_COUNT(n) (node[n].absent_count + (node[n].state != JOINING && node[n].record == ABSENT))

#ifdef SWEEP_FROM_QUORUM
#define SWEEP_QUORUM READ_QUORUM
#else
#define SWEEP_QUORUM MEMBERS
#endif

#ifdef START_WITH_JOINER
#define IS_IDLE_OR(n, other) (other >= MEMBERS || other == n || node[other % MEMBERS].sources == 0)
#define MAY_MERGE(n) (IS_IDLE_OR(n, 0) && IS_IDLE_OR(n, 1) && IS_IDLE_OR(n, 2) && IS_IDLE_OR(n, 3) && IS_IDLE_OR(n, 4))
#else
#define MAY_MERGE(n) true
#endif

inline merge_from(n, source) {
  d_step {
    source < MEMBERS && source != n && MAY_MERGE(n) && !HAS(node[n].sources, source) &&
        node[source % MEMBERS].state != JOINING && MAP(source % MEMBERS).group_epoch == MAP(n).group_epoch &&
        (!IS_SWEEPING(n) || CAN_SWEEP(n, source % MEMBERS)) ->
    node[n].collectable = (node[n].sources == 0 -> MAP(n).collectable : node[n].collectable);
    node[n].sources = node[n].sources | (1 << source);
    node[n].merged = MAX(node[n].merged, node[source % MEMBERS].record);
    node[n].restarted_source_count = node[n].restarted_source_count + (node[source % MEMBERS].state == RESTARTED);
    node[n].absent_count = node[n].absent_count + (node[source % MEMBERS].record == ABSENT)
  }
}

inline finish_merge(n) {
  d_step {
    TRUSTED_SOURCE_COUNT(n) >= (IS_SWEEPING(n) -> SWEEP_QUORUM : READ_QUORUM) ->
    node[n].merged = MAX(node[n].merged, node[n].record);
#ifdef READ_TOMBSTONE_EPOCH_LATE
    node[n].collectable = MAP(n).collectable;
#endif
    if
    :: node[n].collectable && node[n].merged == TOMBSTONE ->
       node[n].record = (node[n].record == TOMBSTONE && node[n].absent_count == 0 -> TOMBSTONE : ABSENT)
#ifndef KEEP_ROLLED_BACK_RECORD
    :: node[n].collectable && ABSENT_COUNT(n) >= READ_QUORUM -> node[n].record = ABSENT
#endif
    :: else -> node[n].record = node[n].merged
    fi;
    node[n].swept = node[n].swept || node[n].state == SYNCED;
    node[n].state = SYNCED;
    node[n].rolled_back = false;
    reset_merge(n);
    check_reads()
  }
}

inline start_epoch() {
  map[epoch + 1].group_epoch = map[epoch].group_epoch;
  map[epoch + 1].sealed = map[epoch].sealed;
  map[epoch + 1].collectable = map[epoch].collectable;
  epoch++
}

inline restart_node(n, next_state, disk_record) {
  start_epoch();
  map[epoch].group_epoch++;
  failed_member_count = failed_member_count + (n == failed_member_count);
  node[n].state = next_state;
  node[n].epoch = epoch;
  node[n].record = disk_record;
#ifdef KEEP_REPORT_AFTER_RESTART
  node[n].swept = next_state == RESTARTED && node[n].swept;
#else
  node[n].swept = false;
#endif
  reset_merge(n);
  exposed[map[epoch].group_epoch] = (disk_record != ABSENT) << disk_record
}

#define CAN_FAIL(n) (map[epoch].group_epoch < FAULTS && n <= failed_member_count)
#define ROLLED_BACK(n) (n < MEMBERS && node[n % MEMBERS].rolled_back)
#define CAN_ROLL_BACK(n) \
  (CAN_FAIL(n) && node[n].state != JOINING && \
   ROLLED_BACK(0) + ROLLED_BACK(1) + ROLLED_BACK(2) + ROLLED_BACK(3) + ROLLED_BACK(4) < ROLLBACKS)
#define SWEPT(n) (n >= MEMBERS || node[n % MEMBERS].swept)

#ifdef CONCURRENT_MERGES
#define MAY_PURGE(n) true
#else
#define MAY_PURGE(n) (node[n].sources == 0)
#endif

active [MEMBERS] proctype run_node() {
#ifdef START_WITH_JOINER
  epoch > 0;
#endif
  do
  :: commit_first(_pid, LIVE)
  :: commit_first(_pid, TOMBSTONE)
  :: store_copy(_pid, LIVE)
  :: store_copy(_pid, TOMBSTONE)
  :: merge_from(_pid, 0)
  :: merge_from(_pid, 1)
  :: merge_from(_pid, 2)
  :: merge_from(_pid, 3)
  :: merge_from(_pid, 4)
  :: finish_merge(_pid)

  // A new group epoch ends the running merge.
  :: d_step {
       node[_pid].epoch < epoch ->
       if
       :: map[node[_pid].epoch + 1].group_epoch != MAP(_pid).group_epoch -> reset_merge(_pid)
       :: else
       fi;
       node[_pid].epoch++;
       check_reads()
     }

  :: d_step {
       MAY_PURGE(_pid) && MAP(_pid).collectable && node[_pid].record == TOMBSTONE ->
       node[_pid].record = ABSENT;
       check_reads()
     }

  // Before its merge, a joining member copies from any one source.
  :: d_step {
       node[_pid].state == JOINING && node[_pid].sources == 0 && node[_pid].record == ABSENT &&
           HAS(exposed[MAP(_pid).group_epoch], LIVE) ->
       node[_pid].record = LIVE;
#ifdef VOTE_AFTER_COPY
       node[_pid].state = SYNCED;
#endif
       check_reads()
     }
  :: d_step {
       node[_pid].state == JOINING && node[_pid].sources == 0 && HAS(exposed[MAP(_pid).group_epoch], TOMBSTONE) &&
           node[_pid].record != TOMBSTONE ->
       node[_pid].record = TOMBSTONE;
       check_reads()
     }

  :: d_step { CAN_FAIL(_pid) && node[_pid].state != JOINING -> restart_node(_pid, RESTARTED, node[_pid].record) }
  :: d_step { CAN_FAIL(_pid) -> restart_node(_pid, JOINING, ABSENT); node[_pid].rolled_back = false }
  :: d_step { CAN_ROLL_BACK(_pid) -> restart_node(_pid, RESTARTED, ABSENT); node[_pid].rolled_back = true }
  :: d_step {
       CAN_ROLL_BACK(_pid) && confirmed == TOMBSTONE ->
       restart_node(_pid, RESTARTED, LIVE);
       node[_pid].rolled_back = true
     }
  od
}

active proctype run_controller() {
  d_step {
    start_epoch();
    map[epoch].sealed = true;
#ifdef START_WITH_JOINER
    // With 3 members a joiner reads all others. 5 are too many for a search from the start, so this starts from a
    // reachable state: the key is live, the delete has reached one member, and member 0 has just joined. Only
    // one member merges at a time.
    for (i : 0 .. MEMBERS - 1) { node[i].epoch = epoch; node[i].record = LIVE };
    node[0].state = JOINING;
    node[0].record = ABSENT;
    node[1].record = TOMBSTONE;
    confirmed = LIVE;
    delete_stored = true;
#ifdef KEEP_REPORT_AFTER_JOIN
    node[0].swept = true  // It has swept the groups that it had before.
#endif
#endif
  };
  d_step { SWEPT(0) && SWEPT(1) && SWEPT(2) && SWEPT(3) && SWEPT(4) -> start_epoch(); map[epoch].collectable = true }
}
