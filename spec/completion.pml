// The completion of one multipart upload in docs/developers/s3-format.md, by up to two requests, beside an abort, a reader and other
// writes of the object's key. The object is *visible* once a reader has returned it or a completion has succeeded. No manifest
// applies after that, after the upload is closed, or on another base than the stored one. The object is never visible if the
// abort succeeds. A request that finds an unfinished completion closes the upload only if the manifest has applied, or to abort it.
//
// Each key is a register with conditional writes, and keeps no history. A request may stop at any step, and may be
// arbitrarily late. A commit may succeed directly behind another write, without being stored. Tombstones expire at any time.
// The two configurations with three requests omit the reader. With it, they hold too, but have over 17 million states each.
//
// With PART, an UploadPart replaces a part that the completions name. It never succeeds if the object becomes visible.
// HAS_POINTER tells whether the replaced attempt has written its pointer. With OTHER_WATCH, another completion, which omits the part
// or names its new content, stores its watched parts at any time. If the UploadPart stops after its pointer, a ListParts or a
// refused completion that finds the new content takes its remaining steps, as with HAS_POINTER=1. UNORDERED_LISTING omits those.
//
// check: -DINITIAL=MISSING -DCOMPLETIONS=2 -DABORTS=0 -DATTEMPTS=2
// check: -DINITIAL=MISSING -DCOMPLETIONS=1 -DABORTS=1 -DATTEMPTS=3
// check: -DINITIAL=MISSING -DCOMPLETIONS=2 -DABORTS=1 -DATTEMPTS=1 -DREADERS=0
// check: -DINITIAL=OTHER -DCOMPLETIONS=2 -DABORTS=0 -DATTEMPTS=2
// check: -DINITIAL=OTHER -DCOMPLETIONS=1 -DABORTS=1 -DATTEMPTS=3
// check: -DINITIAL=OTHER -DCOMPLETIONS=2 -DABORTS=1 -DATTEMPTS=1 -DREADERS=0
// check: -DINITIAL=MISSING -DCOMPLETIONS=1 -DABORTS=0 -DATTEMPTS=3 -DPART -DHAS_POINTER=1
// check: -DINITIAL=OTHER -DCOMPLETIONS=1 -DABORTS=0 -DATTEMPTS=3 -DPART -DHAS_POINTER=0
// check: -DINITIAL=OTHER -DCOMPLETIONS=2 -DABORTS=0 -DATTEMPTS=1 -DPART -DHAS_POINTER=1 -DREADERS=0
// check: -DINITIAL=OTHER -DCOMPLETIONS=1 -DABORTS=0 -DATTEMPTS=3 -DPART -DHAS_POINTER=1 -DOTHER_WATCH -DREADERS=0
// planted-bug: -DINITIAL=OTHER -DCOMPLETIONS=1 -DABORTS=0 -DATTEMPTS=3 -DPART -DHAS_POINTER=1 -DUNORDERED_LISTING
// planted-bug: -DINITIAL=OTHER -DCOMPLETIONS=2 -DABORTS=0 -DATTEMPTS=2 -DPLAIN_MANIFEST
// planted-bug: -DINITIAL=OTHER -DCOMPLETIONS=1 -DABORTS=1 -DATTEMPTS=3 -DPLAIN_CLOSE
// planted-bug: -DINITIAL=MISSING -DCOMPLETIONS=2 -DABORTS=0 -DATTEMPTS=2 -DIGNORE_TOMBSTONE
// planted-bug: -DINITIAL=MISSING -DCOMPLETIONS=1 -DABORTS=1 -DATTEMPTS=3 -DNO_TOMBSTONE_BEFORE_CLOSE
// planted-bug: -DINITIAL=OTHER -DCOMPLETIONS=2 -DABORTS=0 -DATTEMPTS=2 -DALWAYS_CLOSE
// planted-bug: -DINITIAL=OTHER -DCOMPLETIONS=2 -DABORTS=0 -DATTEMPTS=2 -DNO_CLOSE_BY_READER
// planted-bug: -DINITIAL=OTHER -DCOMPLETIONS=1 -DABORTS=1 -DATTEMPTS=3 -DNO_SECOND_READ
// planted-bug: -DINITIAL=OTHER -DCOMPLETIONS=1 -DABORTS=1 -DATTEMPTS=3 -DIGNORE_CLOSE_CONFLICT
// planted-bug: -DINITIAL=OTHER -DCOMPLETIONS=1 -DABORTS=0 -DATTEMPTS=3 -DPART -DHAS_POINTER=1 -DNO_WRITE_BY_PART
// planted-bug: -DINITIAL=OTHER -DCOMPLETIONS=1 -DABORTS=0 -DATTEMPTS=3 -DPART -DHAS_POINTER=1 -DNO_SECOND_LISTING
// planted-bug: -DINITIAL=OTHER -DCOMPLETIONS=1 -DABORTS=0 -DATTEMPTS=3 -DPART -DHAS_POINTER=0 -DNO_WATCH
// planted-bug: -DINITIAL=OTHER -DCOMPLETIONS=1 -DABORTS=0 -DATTEMPTS=3 -DPART -DHAS_POINTER=1 -DOTHER_WATCH -DNO_WATCH

#ifndef READERS
#define READERS 1
#endif

// The object's key.
#define MISSING 0
#define OTHER 1
#define MANIFEST 2

// The upload's key.
#define OPEN 0
#define COMPLETING 1
#define CLOSED 2

// The watched parts.
#define NO_PARTS 0
#define OLD_PART 1  // They have the content that the UploadPart replaces.
#define OTHER_PARTS 2

byte object = INITIAL;
byte position;  // Counts the writes of the object's key.
byte upload = OPEN;
byte upload_version;
byte base_position;  // These two are in the upload's key while it is COMPLETING.
bool is_base_missing;
bool is_settled;  // The tombstones since the first attempt may have been erased.
bool has_completed_tombstone;  // The upload's tombstone names the object.
bool has_applied;
bool is_visible;
bool is_aborted;
byte watched = NO_PARTS;  // In the upload's key.
bool is_part_replaced;
bool is_part_acknowledged;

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
      upload = value; upload_version++; seen_version = upload_version; watched = NO_PARTS;
      base_position = (value == COMPLETING -> seen_base : 0);
      is_base_missing = value == COMPLETING && was_base_missing
    :: else
    fi
  }
}

inline watch_part() {
  atomic {
    write_upload(OPEN);
    if :: has_succeeded -> watched = OLD_PART; seen_watched = OLD_PART :: else -> goto retry fi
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
    :: has_succeeded ->
      assert(!is_visible && upload == COMPLETING && position == base_position);
      write_object(MANIFEST); has_applied = true
    :: !has_succeeded && object != MANIFEST -> has_succeeded = true
    :: !has_succeeded
    fi
  }
}

inline show_object() { is_visible = true; assert(!is_aborted && !is_part_acknowledged) }

inline close_completed_upload() {
  atomic { write_upload(CLOSED); has_completed_tombstone = has_completed_tombstone || has_succeeded }
  atomic {
#ifdef IGNORE_CLOSE_CONFLICT
    has_succeeded = true;
#endif
    if :: has_succeeded || has_completed_tombstone -> show_object() :: else fi
  }
}

inline abort_upload() {
  atomic {
    write_upload(CLOSED);
    if :: has_succeeded -> is_aborted = true; assert(!is_visible && object != MANIFEST) :: else fi
  }
}

proctype request(bool is_abort; bool is_part) {
  byte attempt_count, seen_upload, seen_version, seen_base, seen_object, seen_position, writer_position;
  bool was_base_missing, is_unchanged, has_succeeded;
#ifdef PART
  byte first_version;  // That an UploadPart reads after the write of its pointer.
  byte listed_version;  // That a completion has read before its last listing.
  byte seen_watched;
  bool has_listed;
  if
  :: is_part ->
    is_part_replaced = true;
    atomic {
      upload != CLOSED -> first_version = upload_version;
#ifdef UNORDERED_LISTING
      goto acknowledge_part;
#endif
      if :: !HAS_POINTER && upload == OPEN && watched == NO_PARTS -> goto acknowledge_part :: else fi
    }
  :: else
  fi;
#endif
retry:
  atomic {
    attempt_count < ATTEMPTS && upload != CLOSED ->
    attempt_count++; seen_upload = upload; seen_version = upload_version;
    seen_base = base_position; was_base_missing = is_base_missing;
#ifdef PART
    seen_watched = watched;
#endif
    seen_object = 0; seen_position = 0; writer_position = 0; is_unchanged = false; has_succeeded = false
  }
  if
  :: seen_upload == OPEN && is_abort -> abort_upload(); goto retry
#ifdef PART
  :: seen_upload == OPEN && is_part ->
#ifndef NO_WRITE_BY_PART
    if
    :: seen_version == first_version && (seen_watched == OLD_PART || (HAS_POINTER && seen_watched == NO_PARTS)) ->
      write_upload(OPEN);
      if :: !has_succeeded -> goto retry :: else fi
    :: else
    fi;
#endif
    goto acknowledge_part
  :: seen_upload == OPEN && !is_abort && !is_part ->
    // The listing. The request stops with InvalidPart if it finds the part replaced.
    if
#ifdef NO_SECOND_LISTING
    :: has_listed
#else
    :: has_listed && listed_version == seen_version
#endif
    :: else ->
#ifndef NO_WATCH
      if :: attempt_count > 1 && seen_watched != OLD_PART -> watch_part() :: true fi;
#endif
      !is_part_replaced;
#ifndef NO_WATCH
      if :: seen_watched == OTHER_PARTS || (!HAS_POINTER && seen_watched == NO_PARTS) -> goto retry :: else fi;
#endif
      has_listed = true; listed_version = seen_version
    fi
#endif
  :: else
  fi;
  atomic { seen_object = object; seen_position = position }
  if
  :: seen_object == MANIFEST -> close_completed_upload(); goto retry
  :: seen_object != MANIFEST && seen_upload == OPEN && attempt_count > 1 ->  // A write or a delete has superseded it.
    close_completed_upload(); goto retry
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
    :: !has_succeeded -> close_completed_upload()  // A write without a precondition has superseded it.
    fi
  :: seen_upload == COMPLETING && is_unchanged && (!is_abort || seen_object == OTHER) ->
    write_upload(COMPLETING);
    if :: !has_succeeded -> goto retry :: else fi;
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
  if
  :: is_abort -> abort_upload()
#ifdef ALWAYS_CLOSE
  :: else -> write_upload(CLOSED)
#else
  :: else -> write_upload(OPEN)
#endif
  fi;
  assert(is_abort || has_applied || upload != CLOSED || upload_version != seen_version);
  goto retry;

acknowledge_part:
  atomic { is_part_acknowledged = true; assert(!is_visible) }
}

// After a conflict it would start again, which equals a later start.
active [READERS] proctype reader() {
  byte seen_version, seen_base;
  bool is_closed, was_base_missing, has_succeeded;
  object == MANIFEST;
  atomic {
    if
    :: has_completed_tombstone -> show_object(); goto done
    :: else -> is_closed = upload == CLOSED; seen_version = (is_closed -> 0 : upload_version)
    fi
  }
#ifndef NO_SECOND_READ
  if :: object == MANIFEST :: else -> goto done fi;
#endif
#ifdef NO_CLOSE_BY_READER
  is_closed = true;
#endif
  if :: atomic { is_closed -> show_object() } :: else -> close_completed_upload() fi;
done:
  atomic { seen_version = 0; is_closed = false; has_succeeded = false }
}

active [2] proctype writer() { atomic { if :: write_object(OTHER) :: write_object(MISSING) fi } }

#ifdef OTHER_WATCH
active proctype other_completion() { atomic { upload == OPEN -> upload_version++; watched = OTHER_PARTS } }
#endif

active proctype controller() { is_settled = true; has_completed_tombstone = false }

init {
  atomic {
    run request(false, false);
#if COMPLETIONS == 2
    run request(false, false);
#endif
#if ABORTS == 1
    run request(true, false);
#endif
#ifdef PART
    run request(false, true)
#endif
  }
}
