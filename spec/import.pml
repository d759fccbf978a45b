// An import commits a lost record beside a conditional write on the record that the group has instead
// (docs/developers/protocol.md, "Rolled-back volumes"). The imported record ranks higher, and must not replace that write
// once it is acknowledged. The product has 9 members and FEW = 2. fence.pml has the restarts and the readers.
//
// The promise and the proposal are atomic registers. The importer's last request can reach any member at any time.
//
// check: -DBALLOTS=3
//
// planted-bug: -DBALLOTS=1 -DUNCHECKED_WRITE_BACK
// planted-bug: -DBALLOTS=1 -DCONFIRM_AT_ONCE
// planted-bug: -DBALLOTS=1 -DIGNORE_PROPOSAL
// planted-bug: -DBALLOTS=2 -DSKIP_DECISION
//
// This asserts that no import takes effect after a fence, which one must be able to do.
// planted-bug: -DBALLOTS=1 -DDENY_PASSING

#define MEMBERS 4
#define FEW 1
#define COMMIT_QUORUM (MEMBERS - FEW)
#define BASE 0
#define CONDITIONAL 1
#define IMPORTED 2
#define NO_REQUEST 255
#define COUNT(value) ((record[0] == value) + (record[1] == value) + (record[2] == value) + (record[3] == value))

#ifdef CONFIRM_AT_ONCE
#define IS_IN_EFFECT (COUNT(IMPORTED) > 0)  // Merges spread a confirmed record from one holder.
#else
#define IS_IN_EFFECT (COUNT(IMPORTED) > FEW)
#endif

byte record[MEMBERS], fence[MEMBERS];
byte promise, proposal_ballot;
bool is_proposed, is_acknowledged;
byte known_version = NO_REQUEST;

#ifdef UNCHECKED_WRITE_BACK
#define ACCEPTS(n) (known_version != NO_REQUEST)
#else
#define ACCEPTS(n) (known_version != NO_REQUEST && record[n] == BASE && fence[n] <= known_version)
#endif

active proctype run_members() {
  do
  :: d_step { ACCEPTS(0) -> record[0] = IMPORTED }
  :: d_step { ACCEPTS(1) -> record[1] = IMPORTED }
  :: d_step { ACCEPTS(2) -> record[2] = IMPORTED }
  :: d_step { ACCEPTS(3) -> record[3] = IMPORTED }
  :: assert(!is_acknowledged || !IS_IN_EFFECT)
#ifdef DENY_PASSING
  :: assert(COUNT(IMPORTED) < MEMBERS || known_version == 0 || fence[0] == 0)
#endif
  od
}

inline decide_proposal(value) {
  atomic {
    if
    :: ballot > proposal_ballot -> proposal_ballot = ballot; is_proposed = value
    :: else
    fi
  }
  is_decided = (promise == ballot)
}

active proctype run_importer() {
  byte ballot;
  bool is_pending, is_decided;
  if
  :: known_version = 0
  :: skip
  fi;
  // The lookup has shown a fence.
  d_step { promise++; ballot = promise }
  is_pending = is_proposed;
#ifndef IGNORE_PROPOSAL
  !is_pending;
#endif
#ifndef SKIP_DECISION
  decide_proposal(is_pending);
  is_decided;
#endif
  known_version = ballot
}

active proctype run_conditional_writer() {
  byte attempt, ballot, member, fenced_count;
  bool is_pending, is_decided;
  do
  :: attempt < BALLOTS && !is_decided ->
     d_step { attempt++; promise++; ballot = promise; fenced_count = 0; member = 0 }
     is_pending = is_proposed;
     do
     :: d_step {
          member < MEMBERS ->
          fence[member] = ballot;
          fenced_count = fenced_count + (record[member] == BASE);
          member++
        }
     :: d_step { member < MEMBERS -> member++ }  // It is silent.
     :: member == MEMBERS -> break
     od;
     is_pending || fenced_count >= COMMIT_QUORUM;
     decide_proposal(true)
  :: is_decided -> break
  od;
  // A member with a higher record votes like one that stores the write.
  for (member : 0 .. MEMBERS - 1) {
    record[member] = (record[member] == BASE -> CONDITIONAL : record[member])
  }
  is_acknowledged = true
}
