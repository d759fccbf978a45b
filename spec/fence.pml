// Fences (docs/developers/protocol.md, "Interrupted writes"): a plain write never replaces an acknowledged conditional write that
// started after the plain write's last message was sent, however late any message arrives.
//
// The plain write has the highest rank and the lowest version. It can take effect once more than FEW members hold it.
// The product has 9 members and FEW = 2. The first conditional writer runs BALLOTS ballots, and a second runs one.
//
// Abstractions, each of which keeps or adds behaviors:
// - The promise and the proposal are atomic registers, as in conditional_write.pml.
// - A message is never consumed, so it can reach any member at any time until the group epoch ends (register.pml).
// - A merge acts like a write-back to the merging member, and a holder never drops the plain write.
// - The plain write stops spreading once it can take effect, since further holders allow no further acknowledgement.
// - Members are symmetric, so only the first restarts.
// - A conditional write takes the record that it finds as its base. Its version is 1, and ballots start at 2.
// - With EVICTION, the first member may replace its fence by another key's higher ballot, and the promise may rise to it.
//
// check: -DMEMBERS=5 -DPROPOSERS=1 -DBALLOTS=2 -DRESTARTS=1
// check: -DMEMBERS=4 -DPROPOSERS=2 -DBALLOTS=1 -DRESTARTS=1
// check: -DMEMBERS=4 -DPROPOSERS=2 -DBALLOTS=2 -DRESTARTS=0
// check: -DMEMBERS=4 -DPROPOSERS=1 -DBALLOTS=2 -DRESTARTS=1 -DEVICTION
//
// planted-bug: -DMEMBERS=4 -DPROPOSERS=1 -DBALLOTS=1 -DRESTARTS=0 -DNO_FENCE
// planted-bug: -DMEMBERS=4 -DPROPOSERS=1 -DBALLOTS=1 -DRESTARTS=0 -DWRITE_BACK_PASSES_FENCE
// planted-bug: -DMEMBERS=4 -DPROPOSERS=1 -DBALLOTS=1 -DRESTARTS=0 -DIGNORE_FEW_HOLDERS
// planted-bug: -DMEMBERS=4 -DPROPOSERS=1 -DBALLOTS=1 -DRESTARTS=1 -DSKIP_FENCE_CHECK
// planted-bug: -DMEMBERS=4 -DPROPOSERS=2 -DBALLOTS=2 -DRESTARTS=0 -DPASS_FENCES_UNDECIDED
// planted-bug: -DMEMBERS=4 -DPROPOSERS=2 -DBALLOTS=1 -DRESTARTS=0 -DPASS_STORED_WRITE
// planted-bug: -DMEMBERS=4 -DPROPOSERS=1 -DBALLOTS=1 -DRESTARTS=0 -DEVICTION -DREPEAT_ABOVE_PROMISE
//
// This asserts that the plain write never replaces a conditional one, which its running writer must be able to do.
// planted-bug: -DMEMBERS=4 -DPROPOSERS=1 -DBALLOTS=1 -DRESTARTS=0 -DDENY_REPETITION

#define FEW 1
#define READ_QUORUM (MEMBERS / 2 + 1)
#define COMMIT_QUORUM (MEMBERS - FEW)
#define PLAIN 9
#define NO_MESSAGE 255
#define EVICTED_BALLOT (2 + PROPOSERS * BALLOTS)

#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define HAS(set, n) (((set) >> (n)) & 1)
#define COUNT(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4))
#define MATCHES(n, test) (n < MEMBERS && record[n % MEMBERS] test)
#define COUNT_RECORDS(test) (MATCHES(0, test) + MATCHES(1, test) + MATCHES(2, test) + MATCHES(3, test) + MATCHES(4, test))
#define HOLDER_COUNT COUNT_RECORDS(== PLAIN)
#define LATER_VERSION(n) MAX(fence[n], record[n] > 0)

byte record[MEMBERS];  // PLAIN, or the step of a conditional write. 0 is the first base.
byte fence[MEMBERS];
byte passed_writers[MEMBERS];  // The set of writers whose ballot the plain write knew when the member took it.
byte epoch;
hidden byte refusal;

// The highest `known_version` of the plain write's messages in this epoch, and the writers of all such ballots.
byte known_version = 0;
byte known_writers;
byte fence_writer[EVICTED_BALLOT + 1 + PROPOSERS * BALLOTS];

byte promise = 1, proposal_ballot, proposal;  // A proposal is its writer's bit, or 0.
byte proposal_step;
byte step_writer[PROPOSERS + 1];

// For the assertion. Sets of conditional writers.
byte started, concurrent, acknowledged;

inline send_plain_write(version) {
  known_version = (known_version == NO_MESSAGE -> version : MAX(known_version, version));
  known_writers = known_writers | fence_writer[version]
}

#ifdef WRITE_BACK_PASSES_FENCE
#define IS_UNCHECKED (HOLDER_COUNT > 0)
#else
#define IS_UNCHECKED false
#endif

// Once every conditional write has started, a repetition leaves nothing to assert.
#ifdef DENY_REPETITION
#define MAY_REPEAT true
#else
#define MAY_REPEAT (COUNT(started) < PROPOSERS)
#endif

#ifdef REPEAT_ABOVE_PROMISE
#define IS_PROMISED(version) true
#else
#define IS_PROMISED(version) (version <= promise)
#endif

inline run_member(n) {
  if
  :: d_step {
       record[n] != PLAIN && HOLDER_COUNT <= FEW &&
       (IS_UNCHECKED || (known_version != NO_MESSAGE && LATER_VERSION(n) <= known_version)) ->
       record[n] = PLAIN;
       passed_writers[n] = known_writers;
       fence[n] = 0
     }
  // The writer still runs. It repeats its commit with the version that this member has refused it with.
  :: d_step {
       record[n] != PLAIN && MAY_REPEAT && IS_PROMISED(LATER_VERSION(n)) ->
       refusal = LATER_VERSION(n);
       send_plain_write(refusal);
       concurrent = started
     }
  :: d_step {
       epoch < RESTARTS && n == 0 ->
       epoch++;
       fence[n] = 0;
       passed_writers[n] = 0;
       known_version = NO_MESSAGE;
       known_writers = 0
     }
  fi
}

active proctype run_members() {
  do
  :: run_member(0)
  :: run_member(1)
  :: run_member(2)
  :: run_member(3)
#if MEMBERS > 4
  :: run_member(4)
#endif
#ifdef EVICTION
  :: d_step { fence[0] = MAX(fence[0], EVICTED_BALLOT) }
  :: d_step { promise = MAX(promise, EVICTED_BALLOT) }
#endif
  // A read quorum without a conditional write has a holder, so a reader that has seen no fence writes back.
  :: d_step { HOLDER_COUNT > 0 && HOLDER_COUNT + COUNT_RECORDS(== 0) >= READ_QUORUM -> send_plain_write(0) }
#ifdef DENY_REPETITION
  :: d_step { assert(HOLDER_COUNT <= FEW || acknowledged == 0) }
#else
  :: d_step { assert(HOLDER_COUNT <= FEW || (acknowledged & ~concurrent) == 0) }
#endif
  od
}

inline serve_fence(n) {
  d_step {
    n < MEMBERS && !HAS(asked, n) && round_epoch == epoch ->
    asked = asked | (1 << n);
#ifndef NO_FENCE
    fence[n % MEMBERS] = (record[n % MEMBERS] == PLAIN -> 0 : MAX(fence[n % MEMBERS], ballot));  // A holder's is unused.
#endif
    if
    :: record[n % MEMBERS] == PLAIN -> holder_count++; passed = passed | passed_writers[n % MEMBERS]
    :: else -> current = MAX(current, record[n % MEMBERS])
    fi
  }
}

inline set_fence() {
  atomic { asked = 0; holder_count = 0; passed = 0; current = 0; round_epoch = epoch }
  do
  :: serve_fence(0)
  :: serve_fence(1)
  :: serve_fence(2)
  :: serve_fence(3)
  :: serve_fence(4)
  :: atomic { COUNT(asked) >= COMMIT_QUORUM -> lacking_count = COUNT(asked) - holder_count; asked = 0; break }
  od
}

#ifdef IGNORE_FEW_HOLDERS
#define IS_FENCED (holder_count <= FEW)
#else
#define IS_FENCED (lacking_count >= COMMIT_QUORUM)
#endif

inline decide_proposal() {
  atomic {
    if
    :: ballot > proposal_ballot -> proposal_ballot = ballot; proposal = value; proposal_step = step
    :: else
    fi
  }
  is_decided = (promise == ballot)
}

inline serve_commit(n) {
  d_step {
    n < MEMBERS && !HAS(asked, n) && round_epoch == epoch ->
    asked = asked | (1 << n);
    record[n % MEMBERS] = MAX(record[n % MEMBERS], step)
  }
}

#ifdef PASS_STORED_WRITE
#define MAY_PASS true
#else
#define MAY_PASS (current == 0 || (passed & step_writer[current]))
#endif

// No proposal is pending, and a read quorum has voted for the base.
#define CAN_PROPOSE (holder_count <= FEW && step <= current && value != own && COUNT_RECORDS(>= current) >= READ_QUORUM)

active [PROPOSERS] proctype run_proposer() {
  byte own = 1 << (_pid - 1), attempt, ballot, value, step, fence_epoch;
  byte asked, round_epoch, holder_count, lacking_count, passed, current;
  bool is_decided;
  // The writers are symmetric.
  atomic { started == own - 1 -> started = started | own }
  do
  :: attempt == (own == 1 -> BALLOTS : 1) -> goto finished
  :: else ->
     d_step { attempt++; promise++; ballot = promise; fence_writer[ballot] = own; is_decided = false }
     d_step { value = proposal; step = proposal_step }
     set_fence();
     if
     // The plain write is the key's record. A writer that is the proposal counts as applied before it.
     :: holder_count > FEW ->
        value == own;
        decide_proposal()
     :: holder_count <= FEW && (step > current || value == own) -> decide_proposal()
     :: atomic {
          CAN_PROPOSE && IS_FENCED ->
          value = own;
          step = current + 1;
          fence_epoch = round_epoch
        }
        decide_proposal()
     :: CAN_PROPOSE && !IS_FENCED ->
#ifndef PASS_FENCES_UNDECIDED
        decide_proposal();
        is_decided;
#endif
        set_fence();
        atomic {
          if
          :: holder_count > 0 && MAY_PASS && round_epoch == epoch -> send_plain_write(ballot)
          :: else
          fi;
          is_decided = false
        }
     fi;
     if
     :: is_decided -> break
     :: atomic { else -> ballot = 0; value = 0; step = 0; round_epoch = 0; holder_count = 0; lacking_count = 0; passed = 0; current = 0 }
     fi
  od;

  atomic { attempt = 0; step_writer[step] = value; round_epoch = epoch; holder_count = 0; lacking_count = 0; passed = 0; current = 0 }
  do
  :: serve_commit(0)
  :: serve_commit(1)
  :: serve_commit(2)
  :: serve_commit(3)
  :: serve_commit(4)
  :: d_step { round_epoch < epoch -> round_epoch = epoch; asked = 0 }
  :: atomic { value == own && COUNT(asked) >= COMMIT_QUORUM -> asked = 0; break }
  od;
#ifndef SKIP_FENCE_CHECK
  if
  :: round_epoch != fence_epoch -> set_fence(); IS_FENCED
  :: else
  fi;
#endif
  acknowledged = acknowledged | own;
finished:
  atomic {
    attempt = 0; ballot = 0; value = 0; step = 0; fence_epoch = 0; round_epoch = 0;
    holder_count = 0; lacking_count = 0; passed = 0; current = 0; is_decided = false
  }
}
