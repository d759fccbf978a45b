// The split of a group (docs/developers/protocol.md, "Splitting groups"). The group has two keys, and the split gives key 1 to a
// new group on the same members. Three members stand for nine, with quorums of two. Nodes get the new map at any
// time, and a gateway may have either. Members restart with their disks, and the last one may be joining from the start.
//
// A merge names a group, so it covers both keys before the split and one after it. A sync marker says that a member
// has caught up. register.pml covers concurrent writers, and catch_up.pml the product's quorums.
//
// check: -DMAX_RESTARTS=1
// check: -DMAX_RESTARTS=0 -DWITH_REPORTS
//
// planted-bug: -DSPLIT_KEEPS_GROUP_EPOCH
// planted-bug: -DHALVES_SHARE_MARKER
// planted-bug: -DNEW_HALF_STARTS_SYNCED
// planted-bug: -DNEW_HALF_LACKS_MARKER
// planted-bug: -DMAX_RESTARTS=0 -DWITH_REPORTS -DOLD_REPORT_COUNTS

#define MEMBERS 3
#define KEYS 2
#ifndef MAX_RESTARTS
#define MAX_RESTARTS 1
#endif

#define JOINING 0
#define RESTARTED 1
#define SYNCED 2

typedef Member {
  bool is_split;         // Its map has the split.
  bool has_write[KEYS];  // The record of the key's one write.
  byte state[KEYS];      // In the key's group.
  bool has_old_marker;   // Stored before the split, for both keys.
  bool has_marker[KEYS]; // Stored after it.
  bool was_synced[KEYS]; // Not stored: it has caught up on the key at some time.
  bool is_report_split;  // Its last report to the leader,
  bool lists_unsynced[KEYS];  // and the groups that this lists.
};

Member members[MEMBERS];
bool is_committed;  // The leader's map has the split.
bool is_acknowledged[KEYS];
byte restart_count;

#ifdef SPLIT_KEEPS_GROUP_EPOCH
#define HAS_EQUAL_EPOCH(left, right) true
#else
#define HAS_EQUAL_EPOCH(left, right) (left == right)
#endif

// Whether the member's `group` contains `key`, according to its own map.
#define CONTAINS(member, group, key) (members[member].is_split -> group == key : group == 0)
#define IS_QUORUM(first, second, key) \
  (members[first].state[key] == SYNCED && members[second].state[key] == SYNCED && \
   HAS_EQUAL_EPOCH(members[first].is_split, members[second].is_split))
#define IS_SOURCE(source, member, group) \
  (members[source].state[group] != JOINING && HAS_EQUAL_EPOCH(members[source].is_split, members[member].is_split))

#ifdef NEW_HALF_LACKS_MARKER
#define HAS_MARKER(member, key) \
  (members[member].has_marker[key] || (members[member].has_old_marker && (key == 0 || !members[member].is_split)))
#else
#define HAS_MARKER(member, key) (members[member].has_marker[key] || members[member].has_old_marker)
#endif

#ifdef OLD_REPORT_COUNTS
#define IS_REPORT_VALID(member) true
#else
#define IS_REPORT_VALID(member) (members[member].is_report_split == is_committed)
#endif

inline choose_member(result) { if :: result = 0 :: result = 1 :: result = 2 fi }

// These use the variables of `init`.
inline merge_key(index) {
  if
  :: CONTAINS(member, key, index) ->
     members[member].has_write[index] = members[member].has_write[index] ||
         (CONTAINS(first, key, index) && members[first].has_write[index]) ||
         (CONTAINS(second, key, index) && members[second].has_write[index]);
     members[member].state[index] = SYNCED;
     members[member].was_synced[index] = true
  :: else
  fi
}

inline load_state(index) {
  members[member].state[index] = (HAS_MARKER(member, index) -> RESTARTED : JOINING);
  // A member that has lost its marker is no source, and too few may remain.
  assert(HAS_MARKER(member, index) == members[member].was_synced[index])
}

init {
  byte member, key, first, second;
  atomic {
    for (member : 0 .. MEMBERS - 1) {
      if
      :: members[member].has_old_marker = true;
         for (key : 0 .. KEYS - 1) { members[member].state[key] = SYNCED; members[member].was_synced[key] = true }
      :: member == MEMBERS - 1 -> members[member].lists_unsynced[0] = true
      fi
    }
    // The joining member has replaced one of the two holders of earlier writes.
    for (key : 0 .. KEYS - 1) {
      if
      :: !members[MEMBERS - 1].has_old_marker -> members[0].has_write[key] = true; is_acknowledged[key] = true
      :: skip
      fi
    }
  }
end:
  do
  :: atomic {
       choose_member(member);
       choose_member(first);
       if :: key = 0 :: key = 1 fi;
       second = (first + 1) % MEMBERS;
       if
       :: !is_committed -> is_committed = true

       // A node applies the split. Both halves keep the state.
       :: is_committed && !members[member].is_split ->
          members[member].is_split = true;
#ifdef NEW_HALF_STARTS_SYNCED
          members[member].state[1] = SYNCED
#endif

       :: restart_count < MAX_RESTARTS ->
          restart_count++;
          members[member].is_split = is_committed;
          load_state(0);
          load_state(1)

       // A member merges the group with the id `key` from a quorum of sources, of which it may be one.
       :: CONTAINS(member, key, key) && IS_SOURCE(first, member, key) && IS_SOURCE(second, member, key) ->
          merge_key(0);
          merge_key(1);
          if
#ifdef HALVES_SHARE_MARKER
          :: members[member].is_split && key == 0 -> members[member].has_old_marker = true
          :: members[member].is_split && key == 1 -> members[member].has_marker[key] = true
#else
          :: members[member].is_split -> members[member].has_marker[key] = true
#endif
          :: else -> members[member].has_old_marker = true
          fi

       // A commit.
       :: member == 0 && IS_QUORUM(first, second, key) ->
          members[first].has_write[key] = true;
          members[second].has_write[key] = true;
          is_acknowledged[key] = true

       // A read returns every acknowledged write.
       :: member == 0 && IS_QUORUM(first, second, key) ->
          assert(!is_acknowledged[key] || members[first].has_write[key] || members[second].has_write[key])

#ifdef WITH_REPORTS
       // A report lists only groups of the node's own map.
       :: member == MEMBERS - 1 ->
          members[member].is_report_split = members[member].is_split;
          members[member].lists_unsynced[0] = (members[member].state[0] != SYNCED);
          members[member].lists_unsynced[1] = (members[member].is_split && members[member].state[1] != SYNCED)

       // The leader counts a member as a source only if it has caught up.
       :: member == MEMBERS - 1 && IS_REPORT_VALID(member) &&
          !members[member].lists_unsynced[(is_committed -> key : 0)] ->
          assert(members[member].was_synced[key])
#endif
       fi;
       member = 0; key = 0; first = 0; second = 0
     }
  od
}
