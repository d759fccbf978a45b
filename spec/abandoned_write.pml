// Merges and imports of an interrupted write (docs/developers/protocol.md, "Interrupted writes"), in a group of the product's size:
// - A plain write whose writer had stopped never takes effect after an acknowledged conditional write.
// - No merge drops a plain write that was acknowledged, or that was read unless the sources are no read quorum.
// - A merge whose sources include a read quorum decides, so one key does not keep a member from voting.
//
// A *replacement* takes a member's records away. It stands for an emptied disk, for a slot that goes out, and for a
// temporary member that is appointed or gives its slot back. Up to MISSING members are joining, silent or rolled back.
//
// Abstractions:
// - Members are symmetric, so the state is the number of members with each record.
// - A merge is atomic. fence.pml covers ballots, and a group epoch that ends during the conditional write.
// - Every unconfirmed record is outdated once a member has been replaced.
//
// check: -DMISSING=6 -DROLLBACKS=0
// check: -DMISSING=6 -DROLLBACKS=2
//
// planted-bug: -DMISSING=3 -DROLLBACKS=0 -DFIVE_MUST_LACK
// planted-bug: -DMISSING=3 -DROLLBACKS=0 -DFIVE_MUST_LACK -DSKIP_DECISION_CHECK -DIGNORE_CONFIRMATION
// planted-bug: -DMISSING=6 -DROLLBACKS=0 -DIGNORE_CONFIRMATION
// planted-bug: -DMISSING=6 -DROLLBACKS=2 -DTRUST_RESTARTED
// planted-bug: -DMISSING=3 -DROLLBACKS=0 -DREAD_FROM_FIVE
// planted-bug: -DMISSING=6 -DROLLBACKS=0 -DHOLDER_VOTES
// planted-bug: -DMISSING=1 -DROLLBACKS=0 -DIMPORT_UNCONFIRMED

#define MEMBERS 9
#define FEW 2
#define READ_QUORUM 5
#define COMMIT_QUORUM 7

// The records, in the order of their ranks. The conditional write has the highest version.
#define BASE 0
#define FENCED_BASE 1
#define CONDITIONAL 2
#define CONFIRMED_CONDITIONAL 3
#define PLAIN 4
#define CONFIRMED_PLAIN 5
#define KINDS 6

#define PLAIN_COUNT(set) (set[PLAIN] + set[CONFIRMED_PLAIN])
#define CONDITIONAL_COUNT(set) (set[CONDITIONAL] + set[CONFIRMED_CONDITIONAL])
#define LACKING_COUNT(set) (set[BASE] + set[FENCED_BASE] + CONDITIONAL_COUNT(set))

byte members[KINDS], sources[KINDS];
byte joining_count, rolled_back_count, silent_count, kind;
bool is_first_epoch = true, is_fenced, is_repeated, has_old_volume;
bool is_conditional_acknowledged, is_plain_acknowledged, was_plain_read;

inline change_record(from, to) { members[from]--; members[to]++ }

inline end_epoch() {
  is_first_epoch = false;
  members[BASE] = members[BASE] + members[FENCED_BASE];
  members[FENCED_BASE] = 0
}

#ifdef READ_FROM_FIVE
#define VISIBLE_COUNT READ_QUORUM
#else
#define VISIBLE_COUNT COMMIT_QUORUM
#endif

#if defined(FIVE_MUST_LACK)
#define IS_PROVEN (LACKING_COUNT(sources) + rolled_back_count >= READ_QUORUM)
#elif defined(TRUST_RESTARTED)
#define IS_PROVEN (LACKING_COUNT(sources) + rolled_back_count > FEW)
#else
#define IS_PROVEN (LACKING_COUNT(sources) > FEW)
#endif

#ifdef IGNORE_CONFIRMATION
#define UNDOES_CONFIRMED_WRITE false
#else
#define UNDOES_CONFIRMED_WRITE (sources[CONFIRMED_CONDITIONAL] > 0)
#endif

// A holder of the plain write cannot store the conditional one, and votes for it only once its own is confirmed.
#ifdef HOLDER_VOTES
#define PLAIN_VOTE_COUNT PLAIN_COUNT(members)
#else
#define PLAIN_VOTE_COUNT members[CONFIRMED_PLAIN]
#endif

#define IS_SUSPECT (sources[CONFIRMED_PLAIN] == 0 && sources[PLAIN] <= FEW)
#define HAS_READ_QUORUM (PLAIN_COUNT(sources) + LACKING_COUNT(sources) >= READ_QUORUM)
#define MISSING_COUNT (joining_count + rolled_back_count + silent_count)

inline silence_members(record) {
  do
  :: sources[record] > 0 && MISSING_COUNT < MISSING -> sources[record]--; silent_count++
  :: break
  od
}

// A joining member catches up. While a member is silent, that takes a read quorum.
inline merge_records() {
  for (kind : 0 .. KINDS - 1) { sources[kind] = members[kind]; silence_members(kind) }
  if
  :: silent_count > 0 && !HAS_READ_QUORUM
  :: else ->
     if
     :: IS_SUSPECT && !IS_PROVEN && silent_count > 0 && sources[PLAIN] > 0 ->
#ifndef SKIP_DECISION_CHECK
        assert(false);
#endif
        kind = KINDS
     :: else ->
        if
        :: PLAIN_COUNT(sources) > 0 && !(IS_SUSPECT && (IS_PROVEN || UNDOES_CONFIRMED_WRITE)) ->
           kind = (sources[CONFIRMED_PLAIN] > 0 -> CONFIRMED_PLAIN : PLAIN)
        :: else ->
           assert(!is_plain_acknowledged && (!was_plain_read || !HAS_READ_QUORUM && UNDOES_CONFIRMED_WRITE));
           was_plain_read = false;
           kind = (sources[CONFIRMED_CONDITIONAL] > 0 -> CONFIRMED_CONDITIONAL :
                   (sources[CONDITIONAL] > 0 -> CONDITIONAL : BASE))
        fi;
        members[kind]++;
        joining_count--
     fi
  fi;
  for (kind : 0 .. KINDS - 1) { sources[kind] = 0 }
  kind = 0;
  silent_count = 0
}

inline remove_member() {
  select(kind : 0 .. KINDS - 1);
  if
  :: members[kind] > 0 ->
     has_old_volume = has_old_volume || kind == PLAIN;
     members[kind]--;
     end_epoch();
     if
     :: joining_count++
     :: rolled_back_count < ROLLBACKS -> rolled_back_count++
     fi
  :: else
  fi;
  kind = 0
}

active proctype run_group() {
  members[BASE] = MEMBERS;
  do
  // The plain write. A writer that still runs after the fence repeats its commit, and may then win.
  :: d_step { is_first_epoch && members[BASE] > 0 -> change_record(BASE, PLAIN) }
  :: d_step { is_first_epoch && members[FENCED_BASE] > 0 -> is_repeated = true; change_record(FENCED_BASE, PLAIN) }
  :: d_step {
       is_first_epoch && members[CONFIRMED_CONDITIONAL] > 0 -> is_repeated = true; change_record(CONFIRMED_CONDITIONAL, PLAIN)
     }
  :: d_step {
       is_first_epoch && members[PLAIN] > 0 && PLAIN_COUNT(members) >= COMMIT_QUORUM -> change_record(PLAIN, CONFIRMED_PLAIN)
     }
  :: d_step { members[CONFIRMED_PLAIN] >= COMMIT_QUORUM -> is_plain_acknowledged = true }
  :: d_step { PLAIN_COUNT(members) >= VISIBLE_COUNT -> was_plain_read = true }

  // The conditional write.
  :: d_step {
       is_first_epoch && !is_fenced && members[BASE] >= COMMIT_QUORUM ->
       is_fenced = true; members[BASE] = members[BASE] - COMMIT_QUORUM; members[FENCED_BASE] = COMMIT_QUORUM
     }
  :: d_step { members[FENCED_BASE] > 0 -> change_record(FENCED_BASE, CONDITIONAL) }
  :: d_step {
       is_first_epoch && members[CONDITIONAL] > 0 && CONDITIONAL_COUNT(members) + PLAIN_VOTE_COUNT >= COMMIT_QUORUM ->
       change_record(CONDITIONAL, CONFIRMED_CONDITIONAL)
     }
  :: d_step {
       is_first_epoch && is_fenced && members[CONFIRMED_CONDITIONAL] + PLAIN_VOTE_COUNT >= COMMIT_QUORUM ->
       is_conditional_acknowledged = true
     }

  :: atomic { MISSING_COUNT < MISSING -> remove_member() }
  :: atomic { joining_count > 0 -> merge_records() }
#ifdef IMPORT_UNCONFIRMED
  :: d_step { has_old_volume && members[CONFIRMED_CONDITIONAL] > 0 -> change_record(CONFIRMED_CONDITIONAL, PLAIN) }
#endif
  :: d_step { assert(!is_conditional_acknowledged || is_repeated || PLAIN_COUNT(members) <= FEW) }
  od
}
