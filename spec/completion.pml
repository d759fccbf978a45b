// The completion of one multipart upload in docs/s3-format.md, by up to two requests, beside an abort and other writes of the
// object's key: the manifest applies at most once, never after the upload is closed, and never if the abort succeeds.
// Parts are collected only after the close, so a manifest has all its parts.
//
// Each key is a register with conditional writes. A request may stop at any step, and may be arbitrarily late.
//
// check: -DINITIAL=MISSING -DCOMPLETIONS=2 -DABORTS=0 -DATTEMPTS=2
// check: -DINITIAL=MISSING -DCOMPLETIONS=1 -DABORTS=1 -DATTEMPTS=3
// check: -DINITIAL=MISSING -DCOMPLETIONS=2 -DABORTS=1 -DATTEMPTS=1
// check: -DINITIAL=OTHER -DCOMPLETIONS=2 -DABORTS=0 -DATTEMPTS=2
// check: -DINITIAL=OTHER -DCOMPLETIONS=1 -DABORTS=1 -DATTEMPTS=3
// check: -DINITIAL=OTHER -DCOMPLETIONS=2 -DABORTS=1 -DATTEMPTS=1
// planted-bug: -DINITIAL=OTHER -DCOMPLETIONS=2 -DABORTS=0 -DATTEMPTS=2 -DPLAIN_MANIFEST
// planted-bug: -DINITIAL=OTHER -DCOMPLETIONS=1 -DABORTS=1 -DATTEMPTS=3 -DPLAIN_CLOSE
// planted-bug: -DINITIAL=OTHER -DCOMPLETIONS=2 -DABORTS=0 -DATTEMPTS=2 -DUNRECORDED_ATTEMPT
// planted-bug: -DINITIAL=MISSING -DCOMPLETIONS=2 -DABORTS=0 -DATTEMPTS=2 -DIGNORE_TOMBSTONE
// planted-bug: -DINITIAL=MISSING -DCOMPLETIONS=1 -DABORTS=1 -DATTEMPTS=3 -DNO_TOMBSTONE_BEFORE_CLOSE

// The object's key.
#define MISSING 0
#define OTHER 1
#define MANIFEST 2

// The upload's key.
#define OPEN 0
#define COMPLETING 1
#define CLOSED 2

byte object = INITIAL;
byte position;  // Counts the writes of the object's key.
byte upload = OPEN;
byte upload_version;
byte base_position;  // These two are in the upload's key while it is COMPLETING.
bool is_base_missing;
bool is_settled;  // The tombstones since the first attempt may have been erased.
byte applied_count;
bool is_aborted;

inline write_object(value) { object = value; position++ }

inline write_upload(value) {
  atomic {
#ifdef PLAIN_CLOSE
    has_succeeded = upload_version == seen_version || value == CLOSED;
#else
    has_succeeded = upload_version == seen_version;
#endif
    if
    :: has_succeeded ->
      upload = value; upload_version++; seen_version = upload_version;
      base_position = (value == COMPLETING -> seen_base : 0);
      is_base_missing = value == COMPLETING && was_base_missing
    :: else
    fi
  }
}

inline commit_manifest() {
  atomic {
#ifdef PLAIN_MANIFEST
    has_succeeded = true;
#else
    has_succeeded = position == writer_position;
#endif
    if
    :: has_succeeded -> write_object(MANIFEST); applied_count++; assert(applied_count == 1 && upload != CLOSED && !is_aborted)
    :: else
    fi
  }
}

inline close_completed_upload() { atomic { upload = CLOSED; upload_version++ } }

inline acknowledge_abort(has_never_applied) {
  atomic {
    if
    :: is_abort && has_succeeded && has_never_applied -> is_aborted = true; assert(applied_count == 0)
    :: else
    fi
  }
}

proctype request(bool is_abort) {
  byte attempt_count, seen_upload, seen_version, seen_base, seen_object, seen_position, writer_position;
  bool was_base_missing, is_unchanged, has_succeeded;
retry:
  atomic {
    attempt_count < ATTEMPTS && upload != CLOSED ->
    attempt_count++; seen_upload = upload; seen_version = upload_version;
    seen_base = base_position; was_base_missing = is_base_missing;
    seen_object = 0; seen_position = 0; writer_position = 0; is_unchanged = false; has_succeeded = false
  }
  if
  :: seen_upload == OPEN && is_abort -> write_upload(CLOSED); acknowledge_abort(true); goto retry
  :: else
  fi;
  atomic { seen_object = object; seen_position = position }
  if
  :: seen_object == MANIFEST -> close_completed_upload(); goto retry
  :: seen_object == OTHER && seen_upload == OPEN && attempt_count > 1 -> write_upload(CLOSED); goto retry  // Superseded.
  :: seen_object != MANIFEST
  fi;

  // The key has another version than the base.
  if
  :: seen_upload == COMPLETING && (seen_object == MISSING -> !was_base_missing : seen_position != seen_base) ->
    is_unchanged = seen_object == OTHER && seen_position == seen_base + 1;  // Another write directly follows the base.
    if
    :: is_unchanged && !is_abort -> write_upload(OPEN)
    :: write_upload(CLOSED); acknowledge_abort(is_unchanged)
    fi;
    goto retry
  :: else
  fi;

  // The writer's creation compares versions, which a missing key does not have.
  atomic {
    if
    :: (seen_object == MISSING -> object == MISSING : position == seen_position) -> writer_position = position
    :: else -> goto retry
    fi;
#ifdef IGNORE_TOMBSTONE
    is_unchanged = true
#else
    is_unchanged = seen_object == OTHER || (position == seen_base && !is_settled)
#endif
  }
  if
  :: seen_upload == OPEN ->
    seen_base = writer_position; was_base_missing = seen_object == MISSING;
    write_upload(COMPLETING);
    if :: !has_succeeded -> goto retry :: else fi;
    commit_manifest();
    if
    :: has_succeeded -> close_completed_upload()
    :: !has_succeeded -> write_upload(OPEN)
    :: !has_succeeded -> write_upload(CLOSED)  // A write without a precondition has superseded it.
    fi
  :: seen_upload == COMPLETING && is_unchanged && (!is_abort || seen_object == OTHER) ->
#ifndef UNRECORDED_ATTEMPT
    write_upload(COMPLETING);
    if :: !has_succeeded -> goto retry :: else fi;
#endif
    commit_manifest();
    if :: has_succeeded -> close_completed_upload() :: else fi
  :: else ->
#ifndef NO_TOMBSTONE_BEFORE_CLOSE
    // This delete reads its own base, so other writes may have come since the writer's creation.
    atomic {
      if
      :: object == MISSING -> is_unchanged = is_unchanged && position == writer_position; write_object(MISSING)
      :: else -> goto retry
      fi
    }
#endif
    write_upload(CLOSED);
    acknowledge_abort(is_unchanged)
  fi;
  goto retry
}

active [2] proctype writer() {
  if
  :: atomic { write_object(OTHER) }
  :: atomic { write_object(MISSING) }
  fi
}

active proctype controller() { is_settled = true }

init {
  atomic {
    run request(false);
#if COMPLETIONS == 2
    run request(false);
#endif
#if ABORTS == 1
    run request(true)
#endif
  }
}
