// The collection of tail stripes in docs/developers/protocol.md, for one write of two tail stripes and one later delete: a head that a lookup
// returns has all its tail stripes, and once nothing is left to do, no other tail stripe exists.
//
// A tail stripe is a register, so its commit is one step. The head has three members, of which two are a quorum. The writer
// and a collection may stop at any step, and the writer may be arbitrarily late.
//
// check: -DPLAIN
// planted-bug: -DCOLLECT_PENDING_WRITE
// planted-bug: -DCOLLECT_ON_OWN_RECORD
// planted-bug: -DSKIP_ABSENT_TAIL_STRIPES
// planted-bug: -DNO_ANCHOR

// Records, in order of rank.
#define ABSENT 0
#define LIVE 1
#define TOMBSTONE 2

#define HOLDERS(value) ((head[0] == value) + (head[1] == value) + (head[2] == value))
#define ANCHOR_CHECK 3

byte head[3];
byte tail_stripe[2];
bool has_check[4];  // Of the head's members, and of the anchor's.
bool is_sealed;     // `min_write_epoch` has passed the write.
bool has_marker;

inline store_head(member, value) {
  if
  :: head[member] < value -> has_check[member] = has_check[member] || head[member] == LIVE; head[member] = value
  :: else
  fi
}

inline commit_tail_stripe(index, is_anchor) {
  atomic {
    if
    :: !is_sealed && tail_stripe[index] == ABSENT -> tail_stripe[index] = LIVE; has_check[ANCHOR_CHECK] = has_check[ANCHOR_CHECK] || is_anchor
    :: !is_sealed && tail_stripe[index] != ABSENT
    :: goto stopped
    fi
  }
}

active proctype writer() {
  byte member;
#ifdef NO_ANCHOR
  commit_tail_stripe(1, false);
#else
  commit_tail_stripe(1, true);
#endif
  commit_tail_stripe(0, false);
  do
  :: atomic { !is_sealed && member < 3 -> store_head(member, LIVE); member++ }
  :: break
  od;
stopped:
  skip
}

active proctype deleter() {
  byte member;
  select(member : 0 .. 3);
  atomic { member < 3 -> store_head(member, TOMBSTONE) }
}

active proctype controller() { is_sealed = true }

// Merges and write-backs. A fair run ends with equal members.
active [6] proctype merger() {
  byte source = _pid % 3;
  byte target = (source + 1 + _pid / 3 % 2) % 3;
  do
  :: atomic { head[source] > head[target] -> store_head(target, head[source]) }
  od
}

inline delete_tail_stripe(index) {
#ifdef SKIP_ABSENT_TAIL_STRIPES
  atomic { tail_stripe[index] = (tail_stripe[index] == ABSENT -> ABSENT : TOMBSTONE) }
#else
  tail_stripe[index] = TOMBSTONE
#endif
}

#if defined(COLLECT_PENDING_WRITE)
#define IS_OBSOLETE (HOLDERS(TOMBSTONE) >= 2 || HOLDERS(ABSENT) >= 2)
#elif defined(COLLECT_ON_OWN_RECORD)
#define IS_OBSOLETE (HOLDERS(TOMBSTONE) >= 1 || (HOLDERS(ABSENT) == 3 && is_sealed))
#else
#define IS_OBSOLETE (HOLDERS(TOMBSTONE) >= 2 || (HOLDERS(ABSENT) == 3 && is_sealed))
#endif

active [4] proctype collector() {
  byte owner = _pid % 4;
  do
  :: atomic { has_check[owner] && HOLDERS(LIVE) >= 2 && owner == ANCHOR_CHECK -> has_check[owner] = false }
  :: has_check[owner] && IS_OBSOLETE ->
    if
    :: !has_marker -> delete_tail_stripe(0); delete_tail_stripe(1); has_marker = true; has_check[owner] = false
    :: !has_marker -> delete_tail_stripe(0)
    :: has_marker -> has_check[owner] = false
    fi
  od
}

active proctype monitor() {
  if
  :: atomic { HOLDERS(LIVE) >= 2 -> assert(tail_stripe[0] == LIVE && tail_stripe[1] == LIVE) }
  :: timeout -> assert(HOLDERS(LIVE) == 3 || (tail_stripe[0] != LIVE && tail_stripe[1] != LIVE))
  fi
}
