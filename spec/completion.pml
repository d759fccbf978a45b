// The completion of one multipart upload in docs/s3-format.md, by up to two requests, beside an abort and other writes of the
// object's key: the manifest applies at most once, never after the upload is closed, and never if the abort succeeds.
// Parts are collected only after the close, so a manifest has all its parts. A request that finds an unfinished completion
// closes the upload only if the manifest has applied, or to abort it.
//
// Each key is a register with conditional writes. A request may stop at any step, and may be arbitrarily late. The store
// forgets which conditional writes have applied. Assumption: after that, no request examines a completion between the
// write that replaces its manifest and that writer's close of the upload, and that writer has seen the manifest.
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
// planted-bug: -DINITIAL=OTHER -DCOMPLETIONS=2 -DABORTS=0 -DATTEMPTS=2 -DALWAYS_REOPEN
// planted-bug: -DINITIAL=OTHER -DCOMPLETIONS=2 -DABORTS=0 -DATTEMPTS=2 -DALWAYS_CLOSE
// planted-bug: -DINITIAL=MISSING -DCOMPLETIONS=2 -DABORTS=0 -DATTEMPTS=2 -DNO_CLOSE_BY_WRITER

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
bool is_remembered;  // The history of the conditional writes has the manifest.
bool is_close_pending;  // The manifest is replaced, and its upload is still to be closed.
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
    :: has_succeeded -> write_object(MANIFEST); is_remembered = true; applied_count++; assert(applied_count == 1 && upload != CLOSED && !is_aborted)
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
  bool was_base_missing, is_unchanged, has_succeeded, has_applied;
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

  if
  :: seen_upload == COMPLETING && (seen_object == MISSING -> !was_base_missing : seen_position != seen_base) -> goto decide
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
    atomic {
      if
      :: object == MISSING -> write_object(MISSING)
      :: else -> goto retry
      fi
    }
#endif
    goto decide
  fi;
  goto retry;

  // The key has left the base.
decide:
#if defined(ALWAYS_REOPEN)
  has_applied = false;
#elif defined(ALWAYS_CLOSE)
  has_applied = true;
#else
  has_applied = is_remembered || is_close_pending;
#endif
  if
  :: has_applied || is_abort ->
    write_upload(CLOSED);
    assert(is_abort || applied_count == 1);
    acknowledge_abort(!has_applied)
  :: else -> write_upload(OPEN)
  fi;
  has_applied = false;
  goto retry
}

active [2] proctype writer() {
  bool has_replaced_manifest;
  atomic {
    has_replaced_manifest = object == MANIFEST;
    is_close_pending = is_close_pending || has_replaced_manifest;
    if
    :: write_object(OTHER)
    :: write_object(MISSING)
    fi
  }
  atomic {
    has_replaced_manifest ->
#ifndef NO_CLOSE_BY_WRITER
    close_completed_upload();
#endif
    is_close_pending = false
  }
}

active proctype controller() { atomic { is_settled = true; is_remembered = false } }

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
