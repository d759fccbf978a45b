// The write, read, catch-up and reconfiguration protocol of docs/developers/protocol.md, for one key.
//
// The product has 9 members, a read quorum of 5, a commit quorum of 7 and tolerates 2 rollbacks. That is
// (4f+1, 2f+1, 3f+1, f) with f = 2, and MEMBERS=5 is the same family with f = 1. MEMBERS=3 keeps both relations (a
// majority; a majority plus f) and allows more faults and versions.
//
// Abstractions, each of which keeps or adds behaviors:
// - A request and its reply are one step of the member. A client may delay acting on it for any time.
// - A member learns an epoch from the first request that carries it. Learning earlier would only refuse more.
// - A violation of linearizability involves two operations, one after the other, so there is one sequential client.
//   Other clients matter only through their commits: any version may reach any member at any time.
// - Members are symmetric, so they are numbered in the order of their first fault.
// - A crash and the registration of the next process are one step. In between, a node is merely silent.
// - The controller may replace any member at any time. Its limits in the product serve availability.
//
// check: -DMEMBERS=3 -DFAULTS=2 -DSPARES=1
// check: -DMEMBERS=3 -DFAULTS=1 -DSPARES=1 -DVERSIONS=2
// check: -DMEMBERS=5 -DFAULTS=1
// check: -DMEMBERS=3 -DFAULTS=2 -DCOUNT_HOLDERS
//
// Each of these must break linearizability as the clients see it, so the durability invariant is off.
// planted-bug: -DMEMBERS=3 -DFAULTS=2 -DNO_INVARIANT -DACK_BEFORE_SYNC
// planted-bug: -DMEMBERS=3 -DFAULTS=0 -DNO_INVARIANT -DSKIP_WRITE_BACK
// planted-bug: -DMEMBERS=3 -DFAULTS=1 -DNO_INVARIANT -DEMPTY_NODE_VOTES
// planted-bug: -DMEMBERS=3 -DFAULTS=1 -DNO_INVARIANT -DSKIP_EPOCH_CHECK
// planted-bug: -DMEMBERS=3 -DFAULTS=1 -DNO_INVARIANT -DSKIP_EPOCH_CHECK_AFTER_SYNC
// planted-bug: -DMEMBERS=3 -DFAULTS=1 -DNO_INVARIANT -DTRUST_RESTARTED_SOURCES
// planted-bug: -DMEMBERS=3 -DFAULTS=0 -DNO_INVARIANT -DVOTER_DROPS_RECORD
//
// These must break the durability invariant.
// planted-bug: -DMEMBERS=3 -DFAULTS=1 -DCOUNT_HOLDERS -DLAST_VOTE_KEEPS_MERGE
// planted-bug: -DMEMBERS=3 -DFAULTS=2 -DKEEP_VOTES_ACROSS_EPOCHS
//
// The model must be able to recover: this asserts that no read succeeds after a restart of every member.
// planted-bug: -DMEMBERS=3 -DFAULTS=3 -DDENY_RECOVERY

#ifndef SPARES
#define SPARES 0
#endif
#ifndef VERSIONS
#define VERSIONS 1
#endif

#define ROLLBACKS 1
#define READ_QUORUM (MEMBERS / 2 + 1)
#define COMMIT_QUORUM (READ_QUORUM + ROLLBACKS)
#define NODES (MEMBERS + SPARES)

#define MIN(a, b) ((a) < (b) -> (a) : (b))
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define HAS(set, n) (((set) >> (n)) & 1)
#define COUNT(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4) + HAS(set, 5))

mtype = { SYNCED, RESTARTED, JOINING, LOOKUP, COMMIT, WRITE_BACK };

typedef Node {
  mtype state = SYNCED;
  byte epoch;
  byte durable;      // A version; 0 if the key was never written.
  byte staged;       // The version after the next sync.
  bool rolled_back;  // Known to the assertions only.
  byte sources;      // The set of members that answered the running merge,
  byte restarted_source_count;
  byte merged        // and their highest version.
};

typedef Client {
  mtype phase = LOOKUP;
  byte epoch;
  byte version;       // The highest reply, then the version being committed.
  byte reply[NODES];  // Version + 1, or 0 without a reply.
  byte accepted;      // The set of members that will vote after their next sync.
  byte votes
};

Node node[NODES];
Client client;
byte epoch;  // The controller's. Every fault starts a new group epoch.
byte members[FAULTS + 1] = (1 << MEMBERS) - 1;
byte failed_member_count;
byte used_spare_count;
byte completed;  // The version of the client's last finished operation.

#ifdef DENY_RECOVERY
bool restarted_together;
#endif

byte acknowledged;  // With COUNT_HOLDERS, the version of the last write.

hidden byte i, count;

#ifdef EMPTY_NODE_VOTES
#define VOTES(n) (node[n].state != RESTARTED)
#else
#define VOTES(n) (node[n].state == SYNCED)
#endif

#ifdef SKIP_EPOCH_CHECK
#define ACCEPTS(n, e) HAS(members[e], n)
#else
#define ACCEPTS(n, e) (HAS(members[e], n) && node[n].epoch <= e)
#endif

#ifdef VOTER_DROPS_RECORD
#define MERGES(n) true
#else
#define MERGES(n) (node[n].state != SYNCED)
#endif

#ifdef TRUST_RESTARTED_SOURCES
#define TRUSTED_SOURCE_COUNT(n) COUNT(node[n].sources)
#else
#define TRUSTED_SOURCE_COUNT(n) (COUNT(node[n].sources) - MIN(node[n].restarted_source_count, ROLLBACKS))
#endif

inline reset_merge(merger) {
  node[merger].sources = 0;
  node[merger].restarted_source_count = 0;
  node[merger].merged = 0
}

// A commit gets no vote if the epoch changes before its sync: a merge may have read this member's disk meanwhile.
inline learn_epoch(learner, new_epoch) {
  if
  :: node[learner].epoch < new_epoch ->
     node[learner].epoch = new_epoch;
#ifndef SKIP_EPOCH_CHECK_AFTER_SYNC
     client.accepted = client.accepted & ~(1 << learner);
#endif
     reset_merge(learner)
  :: else
  fi
}

inline sync_storage(owner) {
  node[owner].durable = node[owner].staged;
  client.votes = client.votes | (client.accepted & (VOTES(owner) << owner));
  client.accepted = client.accepted & ~(1 << owner)
}

inline enter_phase(next_phase) {
  for (i : 0 .. NODES - 1) { client.reply[i] = 0 };
  client.phase = next_phase;
  client.accepted = 0
}

// With totally ordered versions, a history is linearizable if no operation returns a version below that of an
// operation that finished before it started, and a write's version is strictly higher.
// The next operation goes through a gateway with any map.
inline finish_operation() {
  assert(client.version >= completed);
#ifdef DENY_RECOVERY
  assert(!(restarted_together && completed > 0 && client.epoch == FAULTS));
#endif
  completed = client.version;
  enter_phase(LOOKUP);
  client.version = 0;
  client.epoch = 0;
  client.votes = 0
}

inline serve_lookup(n) {
  d_step {
    client.phase == LOOKUP && client.reply[n] == 0 && VOTES(n) && ACCEPTS(n, client.epoch) ->
    learn_epoch(n, client.epoch);
    client.reply[n] = node[n].durable + 1;
    client.version = MAX(client.version, node[n].durable)
  }
}

// A member that is catching up stores commits too.
inline serve_commit(n) {
  d_step {
    client.phase != LOOKUP && !HAS(client.votes | client.accepted, n) && ACCEPTS(n, client.epoch) ->
    learn_epoch(n, client.epoch);
    node[n].staged = MAX(node[n].staged, client.version);
#ifdef ACK_BEFORE_SYNC
    client.votes = client.votes | (VOTES(n) << n)
#else
    client.accepted = client.accepted | (1 << n)
#endif
  }
}

// A joining member gives the last vote of a commit. Its running merge may lack the record, and must not drop it.
inline serve_last_vote(n) {
  d_step {
    client.phase == COMMIT && COUNT(client.votes) == COMMIT_QUORUM - 1 && node[n].state == JOINING &&
        ACCEPTS(n, client.epoch) ->
    learn_epoch(n, client.epoch);
    node[n].staged = MAX(node[n].staged, client.version);
    sync_storage(n);
#ifndef LAST_VOTE_KEEPS_MERGE
    reset_merge(n);
#endif
    client.votes = client.votes | (1 << n)
  }
}

inline serve_other_commit(n, other_version) {
  d_step {
    other_version <= VERSIONS && HAS(members[node[n].epoch], n) && node[n].staged < other_version ->
    node[n].staged = other_version
  }
}

inline merge_from(n, source) {
  d_step {
    source < NODES && MERGES(n) && HAS(members[node[n].epoch], n) && !HAS(node[n].sources, source) &&
        node[source % NODES].state != JOINING && ACCEPTS(source % NODES, node[n].epoch) ->
    learn_epoch(source % NODES, node[n].epoch);
    node[n].sources = node[n].sources | (1 << source);
    node[n].restarted_source_count = node[n].restarted_source_count + (node[source % NODES].state == RESTARTED);
    node[n].merged = MAX(node[n].merged, node[source % NODES].durable)
  }
}

inline start_epoch() {
  failed_member_count = failed_member_count + (_pid == failed_member_count);
  members[epoch + 1] = members[epoch];
  epoch++
}

// `disk_version` is what the disk holds afterwards.
inline restart_node(n, next_state, disk_version) {
  start_epoch();
  node[n].state = next_state;
  node[n].epoch = epoch;
  node[n].durable = disk_version;
  node[n].staged = node[n].durable;
  reset_merge(n);
  client.accepted = client.accepted & ~(1 << n)
}

#define ROLLED_BACK(n) (n < NODES && node[n % NODES].rolled_back)
#define ROLLED_BACK_COUNT \
  (ROLLED_BACK(0) + ROLLED_BACK(1) + ROLLED_BACK(2) + ROLLED_BACK(3) + ROLLED_BACK(4) + ROLLED_BACK(5))
#define CAN_FAIL(n) (epoch < FAULTS && HAS(members[epoch], n) && (n <= failed_member_count || n >= MEMBERS))

active [NODES] proctype run_node() {
  do
  :: serve_lookup(_pid)
  :: serve_commit(_pid)
  :: serve_last_vote(_pid)
  :: serve_other_commit(_pid, 1)
  :: serve_other_commit(_pid, 2)
  :: d_step { node[_pid].staged != node[_pid].durable || HAS(client.accepted, _pid) -> sync_storage(_pid) }

  // Catching up.
  :: d_step { node[_pid].state != SYNCED && node[_pid].epoch < epoch -> learn_epoch(_pid, node[_pid].epoch + 1) }
  :: merge_from(_pid, 0)
  :: merge_from(_pid, 1)
  :: merge_from(_pid, 2)
  :: merge_from(_pid, 3)
  :: merge_from(_pid, 4)
  :: merge_from(_pid, 5)
  :: d_step {
       node[_pid].state != SYNCED && TRUSTED_SOURCE_COUNT(_pid) >= READ_QUORUM ->
       node[_pid].staged = MAX(node[_pid].staged, node[_pid].merged);
       node[_pid].state = SYNCED;
       sync_storage(_pid);
       node[_pid].rolled_back = false;
       reset_merge(_pid)
     }

  // The other sources suffice, so the member may drop a higher record of its own as abandoned.
  :: d_step {
       MERGES(_pid) && !HAS(node[_pid].sources, _pid) && TRUSTED_SOURCE_COUNT(_pid) >= READ_QUORUM ->
       node[_pid].staged = node[_pid].merged;
       client.accepted = client.accepted & ~(1 << _pid);
       node[_pid].state = SYNCED;
       sync_storage(_pid);
       node[_pid].rolled_back = false;
       reset_merge(_pid)
     }

  // A restart on the same disk, on an old copy of it, and on an empty one.
  :: d_step { CAN_FAIL(_pid) && node[_pid].state != JOINING -> restart_node(_pid, RESTARTED, node[_pid].durable) }
  :: d_step {
       CAN_FAIL(_pid) && node[_pid].state != JOINING && node[_pid].durable > 0 && ROLLED_BACK_COUNT < ROLLBACKS ->
       restart_node(_pid, RESTARTED, 0);
       node[_pid].rolled_back = true
     }
  :: d_step { CAN_FAIL(_pid) -> restart_node(_pid, JOINING, 0); node[_pid].rolled_back = false }

  // A replacement. The replaced member keeps running with its old map.
  :: d_step {
       CAN_FAIL(_pid) && used_spare_count < SPARES ->
       restart_node(MEMBERS + used_spare_count, JOINING, 0);
       members[epoch] = (members[epoch] & ~(1 << _pid)) | (1 << (MEMBERS + used_spare_count));
       used_spare_count++
     }
  od
}

#define REPLIED(n, test) (n < NODES && client.reply[n % NODES] test)
#define COUNT_REPLIES(test) \
  (REPLIED(0, test) + REPLIED(1, test) + REPLIED(2, test) + REPLIED(3, test) + REPLIED(4, test) + REPLIED(5, test))
#define HAS_READ_QUORUM (client.phase == LOOKUP && COUNT_REPLIES(> 0) >= READ_QUORUM)

// A read returns a version that a read quorum reports, even if another member has reported a higher one.
inline return_confirmed(candidate) {
  d_step {
    client.phase == LOOKUP && COUNT_REPLIES(== candidate + 1) >= READ_QUORUM ->
    client.version = candidate;
    finish_operation()
  }
}

active proctype run_client() {
  do
  :: return_confirmed(0)
  :: return_confirmed(1)
  :: return_confirmed(2)

  // Otherwise a read writes the highest version back.
  :: d_step {
       HAS_READ_QUORUM && client.version > 0 ->
#ifdef SKIP_WRITE_BACK
       finish_operation()
#else
       for (i : 0 .. NODES - 1) { client.votes = client.votes | ((client.reply[i] == client.version + 1) << i) };
       enter_phase(WRITE_BACK)
#endif
     }
  :: d_step { client.phase == WRITE_BACK && COUNT(client.votes) >= READ_QUORUM -> finish_operation() }

  // A write.
  :: d_step {
       HAS_READ_QUORUM && client.version < VERSIONS ->
       client.version++;
       assert(client.version > completed);
       enter_phase(COMMIT)
     }
  :: d_step {
       client.phase == COMMIT && COUNT(client.votes) >= COMMIT_QUORUM ->
#ifdef COUNT_HOLDERS
       acknowledged = client.version;
#endif
       finish_operation()
     }

  // A new map starts a new round. A write keeps its version, and a read starts again.
  :: d_step {
       client.epoch < epoch ->
       client.epoch++;
       if
       :: client.phase == COMMIT -> enter_phase(COMMIT)
       :: else -> enter_phase(LOOKUP); client.version = 0; client.votes = 0
       fi;
#ifndef KEEP_VOTES_ACROSS_EPOCHS
       client.votes = 0
#endif
     }
  od
}

// Durability: in every state, every read quorum of intact members has each completed version, or a higher one, on disk.
active proctype check_state() {
  do
  :: d_step {
       count = 0;
#ifdef DENY_RECOVERY
       for (i : 0 .. NODES - 1) { count = count + (node[i].state == RESTARTED) };
       restarted_together = restarted_together || count == MEMBERS
#elif !defined(NO_INVARIANT)
       for (i : 0 .. NODES - 1) {
         count = count + (HAS(members[epoch], i) && node[i].state != JOINING && !node[i].rolled_back &&
                          node[i].durable < completed)
       };
       assert(count < READ_QUORUM);
       assert(acknowledged < completed || count <= MEMBERS - COMMIT_QUORUM)
#endif
     }
  od
}
