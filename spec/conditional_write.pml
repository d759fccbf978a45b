// Conditional writes beside plain ones (docs/developers/protocol.md, "Conditional writes"). The key, the promise and the proposal
// are each an atomic register that keeps its highest record, which register.pml shows for a group. A process may stall
// anywhere, so it also stands for a crashed gateway whose last message arrives late. With REPLACE, every record is
// outdated and may have lost its shards, so a ballot that has set its fence may replace a pending proposal.
//
// check: -DPROPOSERS=2 -DBALLOTS=2
// check: -DPROPOSERS=3 -DBALLOTS=1
// check: -DPROPOSERS=1 -DBALLOTS=1 -DCOLLECT
// check: -DPROPOSERS=2 -DBALLOTS=1 -DCOLLECT_PROPOSAL
// check: -DPROPOSERS=2 -DBALLOTS=2 -DREPLACE
//
// planted-bug: -DPROPOSERS=2 -DBALLOTS=1 -DREPLACE -DTRUST_VOTES
// planted-bug: -DPROPOSERS=2 -DBALLOTS=1 -DREPLACE -DTRUST_UNDECIDED_HISTORY
// planted-bug: -DPROPOSERS=1 -DBALLOTS=1 -DRANK_BY_VERSION
// planted-bug: -DPROPOSERS=2 -DBALLOTS=1 -DIGNORE_PROPOSAL
// planted-bug: -DPROPOSERS=2 -DBALLOTS=1 -DSKIP_PROMISE_CHECK
// planted-bug: -DPROPOSERS=2 -DBALLOTS=1 -DSKIP_BASE_CHECK
// planted-bug: -DPROPOSERS=2 -DBALLOTS=1 -DSKIP_OUTCOME_BALLOT
// planted-bug: -DPROPOSERS=3 -DBALLOTS=1 -DFORGET_REPLACED_PROPOSAL
// planted-bug: -DPROPOSERS=1 -DBALLOTS=1 -DCOLLECT -DPURGE_AT_TOMBSTONE_EPOCH
// planted-bug: -DPROPOSERS=1 -DBALLOTS=1 -DCOLLECT -DPOSITION_FROM_ZERO
// planted-bug: -DPROPOSERS=2 -DBALLOTS=1 -DCOLLECT_PROPOSAL -DTRUST_ERASED_HISTORY

// Each record has the id of its writer. Id 0 is no record, and id 1 the initial one.
#define PLAIN 2
#define IDS (PROPOSERS + 3)
#define MAX_EPOCH 10

#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define BIT(id) (1 << (id))
#define EPOCH(id) (version[id] / 64)
#define COUNTER(id) (version[id] / 8 % 8)
#define MAKE_VERSION(previous, id) (MAX(epoch, EPOCH(previous)) * 64 + (COUNTER(previous) + 1) * 8 + id)
#define IS_BASE(id, record) (record == base[id] || (!exists[record] && !exists[base[id]] && rank[record] < rank[id]))

short version[IDS];
short rank[IDS];  // The version of the position's base times 4, plus its step.
bool exists[IDS];
byte base[IDS];

byte key, promise, proposal_ballot, proposal, fence;
byte history_bases, history_proposals;  // The sets of ids in the history of `proposal`.
byte proposal_epoch;  // Of the ballot of `proposal`.
byte epoch = 1, min_write_epoch, tombstone_epoch, purge_epoch;
byte previous_tombstone_epoch;  // In the map before `epoch`. A writer of a missing key has no older map.

// For the assertions.
bool was_visible[IDS], has_conflict[IDS];
byte successor[IDS];

inline record_successor(id) {
  assert(!has_conflict[id] && (successor[base[id]] == 0 || successor[base[id]] == id));
  successor[base[id]] = id
}

inline store_record(id) {
  if
  :: rank[id] > rank[key] ->
     assert(!was_visible[id] || (!exists[id] && !exists[key]));
     if
     :: id > PLAIN -> assert(key == base[id] || (!exists[key] && !exists[base[id]])); record_successor(id)
     :: else
     fi;
     key = id;
     was_visible[id] = true
  :: else
  fi
}

proctype plain_writer() {
  atomic {
    version[PLAIN] = MAKE_VERSION(key, PLAIN);
    rank[PLAIN] = version[PLAIN] * 4;
#ifdef COLLECT_PROPOSAL
    exists[PLAIN] = true  // After a deletion, a second creation would rightly be another `successor[0]`.
#else
    if :: exists[PLAIN] = true :: skip fi
#endif
  }
  atomic { EPOCH(PLAIN) >= min_write_epoch -> store_record(PLAIN) }
}

inline make_promise() {
  ballot = (promise / 8 + 1) * 8 + id;
#ifdef COLLECT_PROPOSAL
  ballot_epoch = epoch;
#endif
  promise = MAX(promise, ballot);
  atomic { value = proposal; bases = history_bases; proposals = history_proposals }
}

inline accept_proposal() {
  atomic {
#ifdef COLLECT_PROPOSAL
    ballot_epoch >= min_write_epoch;
#endif
    if
    :: ballot > proposal_ballot ->
       proposal_ballot = ballot; proposal = value; history_bases = bases; history_proposals = proposals;
       proposal_epoch = MAX(proposal_epoch, ballot_epoch)
    :: else
    fi
  }
}

#define IS_EARLIER_BASE(other) ((bases & BIT(other)) && rank[other] < rank[id])

#ifdef TRUST_ERASED_HISTORY
#define IS_RETAINED true
#else
#define IS_RETAINED (EPOCH(id) >= tombstone_epoch)
#endif

#ifdef REPLACE
#define CAN_REPLACE (value != id)
#else
#define CAN_REPLACE false
#endif

#ifdef SKIP_OUTCOME_BALLOT
#define NEEDS_BALLOT false
#else
#define NEEDS_BALLOT (key <= PLAIN)
#endif
#define IS_DECIDED (ballot == 0 || promise == ballot)

// A write that is not its successor has replaced the base. One more ballot decides the history, unless a later
// conditional write is committed.
inline decide_outcome() {
  if
  :: NEEDS_BALLOT -> make_promise(); accept_proposal()
  :: else -> atomic { value = proposal; bases = history_bases; proposals = history_proposals; ballot = 0 }
  fi;
  atomic {
    if
    :: IS_DECIDED && (value == id || ((bases | proposals) & BIT(id))) -> record_successor(id)
    :: IS_DECIDED && value != id && !((bases | proposals) & BIT(id)) &&
       (IS_RETAINED || rank[value] == rank[id] ||
        IS_EARLIER_BASE(1) || IS_EARLIER_BASE(2) || IS_EARLIER_BASE(3) || IS_EARLIER_BASE(4)) ->
       assert(!was_visible[id]); has_conflict[id] = true
    :: else  // The outcome is unknown.
    fi
  }
}

proctype proposer(byte id) {
  byte attempt, ballot, ballot_epoch, value, current, bases, proposals;
  bool was_proposed;
  base[id] = key;
  atomic {
    exists[id] = true;
    version[id] = MAKE_VERSION(base[id], id);
#if defined(RANK_BY_VERSION)
    rank[id] = version[id] * 4
#elif defined(POSITION_FROM_ZERO)
    rank[id] = rank[base[id]] + 1
#else
    if
    :: rank[id] = (base[id] == 0 -> tombstone_epoch * 64 * 4 : rank[base[id]]) + 1
#ifdef COLLECT
    :: base[id] == 0 -> rank[id] = previous_tombstone_epoch * 64 * 4 + 1
#endif
    fi
#endif
  }
  do
  :: attempt == BALLOTS -> break
  :: else ->
     attempt++;
     make_promise();
     atomic {
       current = key;
#ifdef REPLACE
       fence = MAX(fence, ballot);
#endif
#ifndef SKIP_BASE_CHECK
       if
       :: !IS_BASE(id, current) ->
          if
          :: current == id
          :: current != id && (!was_proposed || rank[current] == rank[id]) -> assert(!was_visible[id]); has_conflict[id] = true
          :: else -> goto overtaken
          fi;
          break
       :: else
       fi;
#endif
#ifdef IGNORE_PROPOSAL
       value = id;
#else
       if
       :: rank[value] > rank[current] && EPOCH(value) >= min_write_epoch
       :: rank[value] <= rank[current] || EPOCH(value) < min_write_epoch || CAN_REPLACE ->
#ifndef FORGET_REPLACED_PROPOSAL
          proposals = proposals | (rank[value] <= rank[current] -> BIT(value) : 0);
#endif
          bases = bases | BIT(current);
          value = id
       fi;
#endif
       was_proposed = was_proposed || value == id;
       current = 0
     }
     accept_proposal();
#ifndef SKIP_PROMISE_CHECK
     if
     :: promise != ballot
     :: atomic { promise != ballot && was_proposed && rank[key] > rank[id] -> goto overtaken }
     :: else ->
#endif
        atomic {
          EPOCH(value) >= min_write_epoch;
          // A member checks its fence only for a record that it would store.
          if
          :: ballot < fence && rank[value] > rank[key]
          :: else ->
             store_record(value);
             if
#if defined(REPLACE) && !defined(TRUST_VOTES)
             :: value == id -> goto committed
#else
             :: value == id -> record_successor(id)
#endif
             :: else -> assert(!was_visible[id]); has_conflict[id] = true
             fi;
             break
          fi
        }
#ifndef SKIP_PROMISE_CHECK
     fi
#endif
  od;
  goto finished;
committed:
  atomic {
    if
    :: key == id -> record_successor(id); goto finished
#ifdef TRUST_UNDECIDED_HISTORY
    :: key != id && proposal == id -> record_successor(id); goto finished
#endif
    :: key != id && rank[key] == rank[id] -> assert(!was_visible[id]); has_conflict[id] = true; goto finished
    :: else
    fi
  }
overtaken:
  if
  :: rank[key] > rank[id] -> decide_outcome()
  :: else
  fi;
finished:
  atomic { attempt = 0; ballot = 0; ballot_epoch = 0; value = 0; current = 0; bases = 0; proposals = 0; was_proposed = false }
}

// The controller's fences, the erasure of tombstones, and members that offer an old record again after a rollback or
// because they have not erased it yet.
proctype collector() {
  byte aging_epoch = 1, pending_epoch, publication_epoch, id;
  do
  :: atomic {
       epoch < MAX_EPOCH && aging_epoch > min_write_epoch ->
       previous_tombstone_epoch = tombstone_epoch; min_write_epoch = aging_epoch; epoch++; aging_epoch = epoch
     }
  :: atomic {
       epoch < MAX_EPOCH && tombstone_epoch < min_write_epoch ->
       previous_tombstone_epoch = tombstone_epoch;
       tombstone_epoch = min_write_epoch;
       epoch++;
#ifdef PURGE_AT_TOMBSTONE_EPOCH
       purge_epoch = tombstone_epoch
#else
       if :: tombstone_epoch > publication_epoch -> purge_epoch = pending_epoch :: else fi;
       if :: pending_epoch == purge_epoch -> pending_epoch = tombstone_epoch; publication_epoch = epoch :: else fi
#endif
     }
  :: atomic { key != 0 && !exists[key] && EPOCH(key) < purge_epoch -> key = 0 }
  :: atomic {
       select(id : 1 .. IDS - 1);
       if
       :: was_visible[id] && !(exists[id] && key == 0 && EPOCH(id) < tombstone_epoch) -> store_record(id)
       :: else
       fi;
       id = 0
     }
  od
}

// The proposal is a tombstone too, and its erasure restarts the history.
proctype proposal_collector() {
  atomic { min_write_epoch = 2; tombstone_epoch = 2; epoch = 3 }
  atomic {
    proposal_epoch < tombstone_epoch ->
    proposal_ballot = 0; proposal = 0; history_bases = 0; history_proposals = 0; proposal_epoch = 0
  }
}

init {
  byte id;
  atomic {
    if
    :: version[1] = 64 + 9; rank[1] = version[1] * 4; exists[1] = true; was_visible[1] = true; key = 1
    :: skip
    fi;
    run plain_writer();
    for (id : PLAIN + 1 .. IDS - 1) { run proposer(id) }
#ifdef COLLECT
    run collector()
#endif
#ifdef COLLECT_PROPOSAL
    run proposal_collector()
#endif
  }
}
