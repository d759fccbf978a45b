// A former member returns with a key's record, and hands it over before it erases it (docs/developers/protocol.md,
// "Rolled-back volumes"). The group is one register here, whose volumes may all be rolled back or lost. A commit names
// the group's epoch, so it fails if members have joined since its lookup.
//
// check: -DMAY_ROLL_BACK=1
// check: -DMAY_ROLL_BACK=0
//
// planted-bug: -DMAY_ROLL_BACK=1 -DERASE_AT_ONCE
// planted-bug: -DMAY_ROLL_BACK=1 -DERASE_AFTER_FAILED_LOOKUP
// planted-bug: -DMAY_ROLL_BACK=0 -DHAND_OVER_UNCONFIRMED
// planted-bug: -DMAY_ROLL_BACK=0 -DTRUST_SENDERS_MAP
// planted-bug: -DMAY_ROLL_BACK=0 -DHAND_OVER_TO_NEW_MEMBERS

#ifndef MAY_ROLL_BACK
#define MAY_ROLL_BACK 1
#endif

// The ranks of the group's record. HELD is that of the former member's.
#define ABSENT 0
#define OLDER 1
#define HELD 2
#define TOMBSTONE 3

byte rank;
bool is_confirmed;  // Otherwise the write was interrupted, and the group has abandoned it.
bool is_deleted;    // By a client, after the write.
bool is_swept;      // `tombstone_epoch` has passed the record, according to the members' maps.
bool has_changed;   // Seven members have restarted or joined since the write.
bool is_replaced;   // Five members have joined since the write, as after an abandonment.

#ifdef HAND_OVER_UNCONFIRMED
#define IS_OFFERED true
#else
#define IS_OFFERED is_confirmed
#endif
#ifdef HAND_OVER_TO_NEW_MEMBERS
#define IS_REPLACED false
#else
#define IS_REPLACED is_replaced
#endif
#ifdef TRUST_SENDERS_MAP
#define IS_REFUSED false
#else
#define IS_REFUSED (rank == ABSENT && is_swept)
#endif

proctype run_group() {
  do
  :: atomic { !is_deleted -> is_deleted = true; rank = TOMBSTONE }
  :: is_swept = true
  :: atomic { is_swept && rank == TOMBSTONE -> rank = ABSENT }
  :: has_changed = true
  :: atomic { has_changed = true; is_replaced = true; rank = ABSENT }  // The operator abandons the group.
  od
}

active proctype run_former_member() {
  bool knows_sweep, is_missing;
  atomic {
    if :: rank = ABSENT :: rank = OLDER fi;
    if
    :: skip
    :: is_confirmed = true; rank = HELD
    :: MAY_ROLL_BACK -> is_confirmed = true; has_changed = true
    fi;
    run run_group()
  }
  do
  :: knows_sweep = is_swept
#ifdef ERASE_AT_ONCE
  :: break
#endif
  :: !has_changed || IS_REPLACED || knows_sweep || !IS_OFFERED -> break
  :: has_changed && !IS_REPLACED && !knows_sweep && IS_OFFERED ->
     if
     :: is_missing = rank < HELD;
        if
        :: !is_missing || IS_REPLACED -> break
        :: atomic { is_missing && !IS_REPLACED && !IS_REFUSED -> rank = (rank < HELD -> HELD : rank) }; break
        :: is_missing  // The commit fails.
        fi
#ifdef ERASE_AFTER_FAILED_LOOKUP
     :: break
#endif
     fi
  od;
  // The member erases its record.
  assert(!is_confirmed || is_deleted || is_swept || is_replaced || rank == HELD);
  assert(rank != HELD || (is_confirmed && !is_deleted))
}
