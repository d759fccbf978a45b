// A former member returns with a key's record, and hands it over before it erases it (docs/developers/protocol.md,
// "Rolled-back volumes"). The group is one register here, whose volumes may all be rolled back or lost. A commit names
// the group's epoch, so it fails if members have joined since its lookup.
//
// check: -DMAY_ROLL_BACK=1
// check: -DMAY_ROLL_BACK=0
//
// planted-bug: -DMAY_ROLL_BACK=1 -DERASE_AT_ONCE
// planted-bug: -DMAY_ROLL_BACK=1 -DERASE_AFTER_FAILED_LOOKUP
// planted-bug: -DMAY_ROLL_BACK=1 -DSKIP_SWEPT_RECORDS
// planted-bug: -DMAY_ROLL_BACK=0 -DERASE_AFTER_ABANDONMENT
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

#ifdef SKIP_SWEPT_RECORDS
#define IS_SKIPPED knows_sweep
#elif defined(ERASE_AFTER_ABANDONMENT)
#define IS_SKIPPED is_replaced
#else
#define IS_SKIPPED false
#endif

proctype run_group() {
  do
  :: atomic { !is_deleted -> is_deleted = true; rank = TOMBSTONE }
  :: is_swept = true
  :: atomic { is_swept && rank == TOMBSTONE -> rank = ABSENT }
  :: has_changed = true
  // The operator abandons the group, whose survivors may have missed the write.
  :: atomic { !is_replaced -> has_changed = true; is_replaced = true; if :: rank = ABSENT :: rank = OLDER fi }
  od
}

// The member erases its record. A missing key of a swept record looks deleted, also to an import.
inline check_erasure() { assert(!is_confirmed || rank >= HELD || (rank == ABSENT && is_swept)) }

active proctype run_former_member() {
  bool knows_sweep, is_missing, was_replaced;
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
  :: check_erasure(); break
#endif
  :: atomic { !has_changed || IS_SKIPPED || !IS_OFFERED -> check_erasure() }; break
  :: has_changed && !IS_SKIPPED && IS_OFFERED ->
     if
     :: atomic {
          is_missing = (rank == OLDER || (rank == ABSENT && !knows_sweep));
          was_replaced = is_replaced;
          if
          :: !is_missing -> check_erasure()
          :: else
          fi
        }
        if
        :: !is_missing -> break
        :: atomic {
             is_missing && was_replaced == is_replaced && !IS_REPLACED && !IS_REFUSED ->
             rank = (rank < HELD -> HELD : rank);
             assert(rank != HELD || (is_confirmed && !is_deleted))
           }
           break
        :: is_missing  // The commit fails, or the member keeps the record for an import.
        fi
#ifdef ERASE_AFTER_FAILED_LOOKUP
     :: check_erasure(); break
#endif
     fi
  od
}
