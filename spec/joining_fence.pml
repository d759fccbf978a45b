// The fence of a joining member (docs/developers/protocol.md, "Votes of a joining member"): an interrupted plain write never replaces a
// conditional write that six voters and a joining member have acknowledged, even if LOSSES disks
// are emptied afterwards. The group has the product's size and quorums. fence.pml covers ballots and restarts.
//
// Abstractions:
// - The voters are symmetric, so the conditional writer reaches the first six, in order, and the joining member.
// - The plain write's commit and its write-backs can reach any member at any time.
// - A merge is atomic, and all members answer it. One that lacks an answer waits instead of taking a disputed record.
// - The migration source of the slot answers no merge. The product asks it only while more members are missing.
//
// check: -DLOSSES=3
//
// planted-bug: -DLOSSES=0 -DJOINING_SETS_NO_FENCE
// planted-bug: -DLOSSES=0 -DCOPY_PASSES_FENCE
// planted-bug: -DLOSSES=0 -DMERGE_PASSES_FENCE
// planted-bug: -DLOSSES=0 -DIGNORE_JOINING_RECORD
// planted-bug: -DLOSSES=2 -DFIVE_MUST_LACK

#define MEMBERS 9
#define FEW 2
#define READ_QUORUM 5
#define VOTER_QUORUM 6
#define MOVING 8

// In the order of their ranks. CONDITIONAL has the highest version.
#define BASE 0
#define CONDITIONAL 1
#define PLAIN 2

#define MATCHES(n, test) (!is_joining[n] && record[n] test)
#define COUNT_VOTERS(test) (MATCHES(0, test) + MATCHES(1, test) + MATCHES(2, test) + MATCHES(3, test) + \
  MATCHES(4, test) + MATCHES(5, test) + MATCHES(6, test) + MATCHES(7, test) + MATCHES(8, test))

byte record[MEMBERS];
bool has_fence[MEMBERS];
bool is_joining[MEMBERS];
bool is_acknowledged;
byte loss_count;
hidden byte member_index;

#ifdef COPY_PASSES_FENCE
#define MAY_COPY(n) true
#else
#define MAY_COPY(n) !has_fence[n]
#endif

// A fence keeps a member from taking a record, but is no reason to give one up.
#ifdef MERGE_PASSES_FENCE
#define IS_FENCED(n) (!is_joining[n] && has_fence[n] && record[n] != PLAIN)
#else
#define IS_FENCED(n) (has_fence[n] && record[n] != PLAIN)
#endif

#define SEES_CONDITIONAL(n) (record[n] == CONDITIONAL || COUNT_VOTERS(== CONDITIONAL) > 0)

#ifdef FIVE_MUST_LACK
#define MIN_LACKING_COUNT READ_QUORUM
#else
#define MIN_LACKING_COUNT (FEW + 1)
#endif

#define IS_ABANDONED(n) (COUNT_VOTERS(== PLAIN) <= FEW && (SEES_CONDITIONAL(n) || IS_FENCED(n)) && \
  COUNT_VOTERS(!= PLAIN) >= MIN_LACKING_COUNT)

inline run_member(n) {
  if
  // The commit or a write-back arrives.
  :: d_step { record[n] == BASE && !has_fence[n] -> record[n] = PLAIN }
  // A joining member copies the page of one source.
  :: d_step { is_joining[n] && MAY_COPY(n) && COUNT_VOTERS(== PLAIN) > 0 -> record[n] = PLAIN }
  // A merge.
  :: d_step {
       record[n] = (COUNT_VOTERS(== PLAIN) + (record[n] == PLAIN) > 0 && !IS_ABANDONED(n) -> PLAIN :
                    (SEES_CONDITIONAL(n) -> CONDITIONAL : BASE));
       is_joining[n] = false
     }
  // An emptied disk starts a group epoch, in which no fence holds.
  :: d_step {
       is_acknowledged && loss_count < LOSSES ->
       loss_count++;
       record[n] = BASE;
       is_joining[n] = true;
       for (member_index : 0 .. MEMBERS - 1) { has_fence[member_index] = false }
       skip
     }
  fi
}

proctype run_members() {
  do
  :: run_member(0)
  :: run_member(1)
  :: run_member(2)
  :: run_member(3)
  :: run_member(4)
  :: run_member(5)
  :: run_member(6)
  :: run_member(7)
  :: run_member(MOVING)
  :: d_step { assert(!is_acknowledged || (COUNT_VOTERS(== PLAIN) <= FEW && COUNT_VOTERS(== CONDITIONAL) > 0)) }
  od
}

#ifdef JOINING_SETS_NO_FENCE
#define SETS_FENCE !is_joining[MOVING]
#else
#define SETS_FENCE true
#endif

#ifdef IGNORE_JOINING_RECORD
#define COUNTS_FOR_FENCE (is_joining[MOVING] || record[MOVING] != PLAIN)
#else
#define COUNTS_FOR_FENCE (record[MOVING] != PLAIN)
#endif

inline serve_commit(n) { record[n] = (record[n] == PLAIN -> PLAIN : CONDITIONAL) }

// The conditional writer.
init {
  byte vote_count;
  bool has_joining_vote;
  atomic { is_joining[MOVING] = true; run run_members() }
  do
  :: d_step { vote_count < VOTER_QUORUM && record[vote_count] != PLAIN -> has_fence[vote_count] = true; vote_count++ }
  :: d_step { !has_joining_vote && COUNTS_FOR_FENCE -> has_fence[MOVING] = SETS_FENCE; has_joining_vote = true }
  :: atomic { vote_count == VOTER_QUORUM && has_joining_vote -> vote_count = 0; break }
  od;
  do
  :: d_step { vote_count < VOTER_QUORUM -> serve_commit(vote_count); vote_count++ }
  :: d_step { vote_count == VOTER_QUORUM && !is_acknowledged -> serve_commit(MOVING); is_acknowledged = true }
  od
}
