// What a merge does with one record after any number of a group's 9 volumes were rolled back (docs/developers/protocol.md,
// "Rolled-back volumes"). The model enumerates the record's history, what each member has now, and who answers.
//
// check: -DMEMBERS=9
//
// planted-bug: -DABANDON_CONFIRMED
// planted-bug: -DIGNORE_VOTED_EPOCHS
// planted-bug: -DSTALE_SOURCES_DECIDE_DELETIONS
// planted-bug: -DSTOP_AT_SEVEN_SOURCES
// planted-bug: -DTIME_OUT_WITH_FIVE_SOURCES

#ifndef MEMBERS
#define MEMBERS 9
#endif
#define READ_QUORUM 5
#define MAX_FAULTS 2
#define MIN(a, b) ((a) < (b) -> (a) : (b))

// ACKNOWLEDGED: 7 members stored it. DELETED: its tombstone has been purged. ABANDONED: at most 2 members stored it, and
// 5 others have voted without it since it became outdated, so its shards or parts may be gone.
mtype = { ACKNOWLEDGED, DELETED, ABANDONED };
mtype history;
bool is_outdated;           // Older than `min_write_epoch` or a membership interval.
bool was_outdated_at_commit;  // A membership interval began during the write.
bool is_swept;              // Older than `tombstone_epoch`.

byte missed_count, rolled_back_count, emptied_count, lost_count, silent_count;
byte stored_count, opposed_count;  // Of all members: those that stored an abandoned record, and that voted without it.

// The sources. A fresh one has voted since `min_write_epoch` reached `tombstone_epoch`. An opposing one lacks the
// record, and has voted since that became outdated.
byte synced_count, restarted_count, holder_count, fresh_count, fresh_holder_count, opposing_count;
bool is_confirmed;

#define SOURCE_COUNT (synced_count + restarted_count)
#define HAS_READ_QUORUM (SOURCE_COUNT - MIN(restarted_count, MAX_FAULTS) >= READ_QUORUM)
#ifdef STOP_AT_SEVEN_SOURCES
#define IS_SUFFICIENT HAS_READ_QUORUM
#else
#define IS_SUFFICIENT (HAS_READ_QUORUM && synced_count > MAX_FAULTS)
#endif
#ifdef TIME_OUT_WITH_FIVE_SOURCES
#define MAY_TIME_OUT (SOURCE_COUNT >= READ_QUORUM)
#else
#define MAY_TIME_OUT HAS_READ_QUORUM
#endif
#define IS_EXHAUSTIVE (SOURCE_COUNT >= READ_QUORUM && silent_count == 0 && lost_count <= MAX_FAULTS)
#define DELETION_QUORUM (HAS_READ_QUORUM -> READ_QUORUM : SOURCE_COUNT - MAX_FAULTS)

#ifdef STALE_SOURCES_DECIDE_DELETIONS
#define IS_ERASED (is_swept && SOURCE_COUNT - holder_count >= DELETION_QUORUM)
#else
#define IS_ERASED \
  (is_swept && fresh_count > 0 && fresh_count - fresh_holder_count >= MIN(fresh_count, DELETION_QUORUM))
#endif

#ifdef ABANDON_CONFIRMED
#define IS_PROTECTED false
#else
#define IS_PROTECTED is_confirmed
#endif
#ifdef IGNORE_VOTED_EPOCHS
#define IS_OPPOSED true
#else
#define IS_OPPOSED (opposing_count > MAX_FAULTS)
#endif
#define IS_ABANDONED \
  (is_outdated && !IS_PROTECTED && IS_OPPOSED && holder_count <= MAX_FAULTS && SOURCE_COUNT - holder_count >= READ_QUORUM)

#define IS_KEPT (holder_count > 0 && !IS_ERASED && !IS_ABANDONED)

inline choose(variable) {
  if :: variable = true :: variable = false fi
}

active proctype check_rules() {
  byte member_count;
  bool has_record, is_fresh, has_voted, is_rolled_back, is_source;
  atomic {
    if
    :: history = ACKNOWLEDGED;
       if
       :: skip
       :: is_outdated = true; choose(is_swept); choose(was_outdated_at_commit)
       fi
    :: history = DELETED; is_outdated = true; is_swept = true
    :: history = ABANDONED; is_outdated = true
    fi
  }
  do
  :: atomic {
       member_count < MEMBERS ->
       member_count++;
       // The member's current volume.
       is_fresh = true;
       has_voted = true;
       if
       :: history == ACKNOWLEDGED -> has_record = true
       :: history == ACKNOWLEDGED && !is_swept && missed_count < MAX_FAULTS -> missed_count++
       :: history == DELETED
       :: history == ABANDONED && stored_count < MAX_FAULTS -> stored_count++; has_record = true
       :: history == ABANDONED -> opposed_count = MIN(opposed_count + 1, READ_QUORUM)
       :: history == ABANDONED -> has_voted = false
       fi;
       // The volume that it starts with.
       if
       :: skip
       :: is_rolled_back = true;
          rolled_back_count = MIN(rolled_back_count + 1, MAX_FAULTS + 1);
          if
          :: history == DELETED -> choose(has_record); is_fresh = false
          :: history != DELETED -> has_record = false; is_fresh = !is_swept; has_voted = was_outdated_at_commit
          :: history == ACKNOWLEDGED && has_record && missed_count < MAX_FAULTS ->  // Before it merged the record.
             missed_count++; has_record = false
          :: history == ACKNOWLEDGED && has_record -> is_fresh = !is_swept  // After the commit.
          fi
       fi;
       if
       :: !is_rolled_back && has_voted -> synced_count++; is_source = true
       :: restarted_count++; is_source = true
       :: emptied_count < MEMBERS - READ_QUORUM -> emptied_count++
       :: lost_count < MAX_FAULTS -> lost_count++
       :: silent_count < MEMBERS - READ_QUORUM -> silent_count++
       fi;
       if
       :: is_source ->
          holder_count = holder_count + has_record;
          fresh_count = fresh_count + is_fresh;
          fresh_holder_count = fresh_holder_count + (is_fresh && has_record);
          opposing_count = MIN(opposing_count + (!has_record && has_voted), MAX_FAULTS + 1)
       :: else
       fi;
       has_record = false; is_fresh = false; has_voted = false; is_rolled_back = false; is_source = false
     }
  :: member_count == MEMBERS -> break
  od;

  // A merge that stops waiting after the timeout misses an acknowledged record only if at most two slots do not answer.
  assert(history != ACKNOWLEDGED || !MAY_TIME_OUT || fresh_holder_count > 0 || SOURCE_COUNT >= MEMBERS - MAX_FAULTS);

  atomic {
    IS_SUFFICIENT || IS_EXHAUSTIVE;
    // A writer waits for the confirmations of the holders (spec/confirmation.pml). One of version 0.6.0 does not.
    if :: history != ABANDONED -> is_confirmed = true :: skip fi;

    // A merge that ends while a member may still answer has found a holder of an acknowledged record.
    assert(history != ACKNOWLEDGED || silent_count == 0 || fresh_holder_count > 0);

    // It keeps the record if one holder's volume is current. The confirmation is needed only if a membership interval began during
    // the write.
    assert(history != ACKNOWLEDGED || fresh_holder_count == 0 || (was_outdated_at_commit && !is_confirmed) || IS_KEPT);

    // One current volume keeps any number of old ones from reviving a deleted key.
    assert(history != DELETED || fresh_count == 0 || !IS_KEPT);

    // With at most two faults, the voted epochs keep no record that a quorum has treated as abandoned.
    assert(history != ABANDONED || opposed_count < READ_QUORUM || silent_count > 0 ||
           rolled_back_count + emptied_count + lost_count > MAX_FAULTS || IS_OPPOSED)
  }
}
