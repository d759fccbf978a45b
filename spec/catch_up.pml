// The rules by which a merge decides that it has enough sources (docs/developers/protocol.md, "Catching up"), for the product's
// 9 members and 2 rollbacks. register.pml covers the interleavings with smaller groups and only the first rule. This
// model has none: it enumerates what each member holds, what happened to it, and whether it answered.
// rollback.pml covers more than 2 rollbacks.
//
// With SHORT_MERGE, as in a finalized cluster, a read needs a record that a commit quorum has had, and a merge can do
// without a read quorum. read_quorum.pml covers the leases of that rule.
//
// check: -DMAX_REPLACED=2
// check: -DSHORT_MERGE
//
// planted-bug: -DSILENT_MEMBERS_COUNT_AS_LOST
// planted-bug: -DONLY_FIRST_RULE
// planted-bug: -DFIXED_DELETION_QUORUM
// planted-bug: -DMAX_REPLACED=3
// planted-bug: -DMIN_SURVIVORS=2
// planted-bug: -DSHORT_MERGE -DIGNORE_JOINING_HOLDER
// planted-bug: -DSHORT_MERGE -DRESTARTED_AMONG_FOUR
// planted-bug: -DSHORT_MERGE -DREAD_HOLDERS=5

#define MEMBERS 9
#define READ_QUORUM 5
#define COMMIT_QUORUM 7
#define MAX_FAULTS 2
#ifndef MAX_REPLACED
#define MAX_REPLACED 2
#endif

#ifndef MIN_SURVIVORS
#define MIN_SURVIVORS 3
#endif

// The members that have had a record which a read has returned.
#ifndef READ_HOLDERS
#ifdef SHORT_MERGE
#define READ_HOLDERS COMMIT_QUORUM
#else
#define READ_HOLDERS READ_QUORUM
#endif
#endif

#define MIN(a, b) ((a) < (b) -> (a) : (b))

byte holder_count;  // Members that stored the record.

// What happened to the members since.
byte rolled_back_count, emptied_count, replaced_count, lost_count;

// The answers to the merge.
byte synced_count, restarted_count, joining_count;
byte holding_source_count;
bool has_joining_holder;  // A joining member has given the last vote for the record, and has answered.
bool has_timed_out;  // The merge has stopped waiting for silent members.

#define SOURCE_COUNT (synced_count + restarted_count)
#define SILENT_COUNT (MEMBERS - SOURCE_COUNT - joining_count)
#define HAS_READ_QUORUM (SOURCE_COUNT - MIN(restarted_count, MAX_FAULTS) >= READ_QUORUM)
#define IS_SUFFICIENT (HAS_READ_QUORUM && (synced_count > MAX_FAULTS || has_timed_out))

#if defined(ONLY_FIRST_RULE)
#define IS_EXHAUSTIVE false
#elif defined(SILENT_MEMBERS_COUNT_AS_LOST)
#define IS_EXHAUSTIVE (SOURCE_COUNT >= READ_QUORUM && SILENT_COUNT <= MAX_FAULTS)
#else
#define IS_EXHAUSTIVE (SOURCE_COUNT >= READ_QUORUM && SILENT_COUNT <= MIN(lost_count, MAX_FAULTS))
#endif

#ifdef FIXED_DELETION_QUORUM
#define DELETION_QUORUM READ_QUORUM
#else
#define DELETION_QUORUM \
  (SOURCE_COUNT < READ_QUORUM -> SOURCE_COUNT : (HAS_READ_QUORUM -> READ_QUORUM : SOURCE_COUNT - MAX_FAULTS))
#endif

#ifdef RESTARTED_AMONG_FOUR
#define HAS_FOUR (SOURCE_COUNT == READ_QUORUM - 1)
#else
#define HAS_FOUR (synced_count == READ_QUORUM - 1)
#endif

#ifdef SHORT_MERGE
#define IS_SHORT (synced_count > MAX_FAULTS && (SOURCE_COUNT >= COMMIT_QUORUM - 1 || (HAS_FOUR && SILENT_COUNT > 0)))
#else
#define IS_SHORT false
#endif

// Whether the merge takes the records of the joining members that have voted.
#ifdef IGNORE_JOINING_HOLDER
#define ASKS_JOINING_VOTERS false
#else
#define ASKS_JOINING_VOTERS (synced_count <= MAX_FAULTS)
#endif

#define CAN_MERGE (IS_SUFFICIENT || IS_EXHAUSTIVE || IS_SHORT)
#define IS_WITHIN_PROMISE (rolled_back_count + emptied_count + lost_count <= MAX_FAULTS)

active proctype check_rules() {
  byte member_count, rolled_back_source_count;
  bool is_holder;
  do
  :: atomic {
       member_count < MEMBERS ->
       member_count++;
       if :: is_holder = true; holder_count++ :: skip fi;
       if
       :: synced_count++; holding_source_count = holding_source_count + is_holder
       :: restarted_count++; holding_source_count = holding_source_count + is_holder
       :: rolled_back_count < MAX_FAULTS -> rolled_back_count++; restarted_count++; rolled_back_source_count++
       :: emptied_count++; joining_count++
       :: replaced_count < MAX_REPLACED -> replaced_count++; joining_count++;
          has_joining_holder = has_joining_holder || is_holder
       :: lost_count++
       :: skip  // Silent, and not lost.
       fi;
       is_holder = false
     }
  :: member_count == MEMBERS -> break
  od;
  if :: has_timed_out = true :: skip fi;

  // An acknowledged record survives any number of other faults.
  assert(!(CAN_MERGE && holder_count >= COMMIT_QUORUM) || holding_source_count > 0);

  // If a joining holder answers, that does not rest on any restarted member, however many were rolled back.
  assert(!(holder_count >= COMMIT_QUORUM && has_joining_holder) || ASKS_JOINING_VOTERS ||
         synced_count > MEMBERS - holder_count);

  // It also survives the salvage of a group whose other members were given up, unless a survivor was rolled back.
  assert(!(SOURCE_COUNT >= MIN_SURVIVORS && holder_count >= COMMIT_QUORUM && rolled_back_count == 0) ||
         holding_source_count > 0);

  // A record that a read has returned survives two losses.
  assert(!(CAN_MERGE && holder_count >= READ_HOLDERS && IS_WITHIN_PROMISE) || holding_source_count > 0);

  // A record that all members had is not taken for deleted,
  assert(!(CAN_MERGE && holder_count == MEMBERS) || SOURCE_COUNT - holding_source_count < DELETION_QUORUM);

  // and a collected one that only the old disks have is.
  assert(!CAN_MERGE || SOURCE_COUNT - rolled_back_source_count >= DELETION_QUORUM);

  // After two losses, the merge proceeds once all other members have answered.
  assert(!(IS_WITHIN_PROMISE && SILENT_COUNT == lost_count) || CAN_MERGE)
}
