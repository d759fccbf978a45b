// The key index in docs/developers/protocol.md, for one key that members 0 to 2 hold and a delete that may stop at any member: a
// key that a listing omits is never read again. Three of five members are a quorum.
//
// check: -DPLAIN
// planted-bug: -DINDEX_NO_TOMBSTONE
// planted-bug: -DSKIP_WRITE_BACK

#define COUNT(set) ((set & 1) + (set >> 1 & 1) + (set >> 2 & 1) + (set >> 3 & 1) + (set >> 4 & 1))
#define QUORUM 3

// Sets of members.
byte deleted;
byte unlisted;

active [5] proctype member() {
  atomic {
    deleted = deleted | (1 << _pid);
#ifdef INDEX_NO_TOMBSTONE
    unlisted = unlisted | (1 << _pid)
#endif
  }
  atomic { COUNT(deleted) >= QUORUM -> unlisted = unlisted | (1 << _pid) }
}

active proctype lister() {
  byte index, reply_count, live_count, tombstone_count;
  for (index : 0 .. 4) {
    atomic {
      if
      :: reply_count++;
        live_count = live_count + (index < QUORUM && !(deleted >> index & 1));
        tombstone_count = tombstone_count + ((deleted & ~unlisted) >> index & 1)
      :: skip
      fi
    }
  }
  reply_count >= QUORUM;
  if
  :: live_count + tombstone_count == 0 || tombstone_count >= QUORUM
#ifdef SKIP_WRITE_BACK
  :: tombstone_count > 0
#endif
  fi;
  // The listing omits the key without a lookup.
  assert(COUNT(deleted) >= QUORUM)
}
