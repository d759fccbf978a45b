// An abort of a multipart upload beside two UploadParts, in docs/developers/s3-format.md. A part that starts after the abort has
// stopped, and succeeds, is never discarded by it.
//
// The upload's key is a register with conditional writes. The abort may stop at any step. It then begins no write, but the one
// that it has begun may apply at any later time, unless the key has changed.
//
// check: -DPARTS=2
// planted-bug: -DPARTS=2 -DNO_MARK
// planted-bug: -DPARTS=2 -DIGNORE_MARK

byte version;
bool is_marked;
bool is_closed;
bool is_abort_stopped;
bool has_later_part;

active proctype abort() {
  byte seen_version;
retry:
  atomic { !is_abort_stopped -> seen_version = version }
#ifndef NO_MARK
  atomic {
    if
    :: version == seen_version -> is_marked = true; version++; seen_version = version
    :: else -> goto retry
    fi
  }
#endif
  !is_abort_stopped;  // The delete begins.
  atomic {
    if
    :: version == seen_version -> is_closed = true; version++; assert(!has_later_part)
    :: else -> goto retry
    fi
  }
}

active proctype stop_abort() { is_abort_stopped = true }

active [PARTS] proctype upload_part() {
  byte seen_version;
  bool is_later, was_marked;
  is_later = is_abort_stopped;
  atomic { !is_closed -> seen_version = version; was_marked = is_marked }
#ifndef IGNORE_MARK
  atomic {
    !was_marked || !is_closed;
    if :: was_marked && version == seen_version -> is_marked = false; version++ :: else fi
  }
#endif
  has_later_part = has_later_part || is_later
}
