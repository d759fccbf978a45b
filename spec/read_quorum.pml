// The size of a read quorum in docs/developers/protocol.md: a read with an old map gets no quorum that misses an
// acknowledged write.
//
// Members are interchangeable, so the model counts the nine of the old group epoch by state. Up to REPLACED of them are
// replaced while they run. A new member votes once it has merged from 5 members that have the new map. The old members
// keep their leases, as they do for 5 s. With WAIT_FOR_LEASES, a new member also waits until the lease of every member
// with the old map has ended, or 7 have the new one. The leases of FROZEN members never end.
//
// With SHORT_MERGE, a new member may be the last voter of a commit before its merge. It also merges from 4 old members
// once the lease of a silent one has ended, and is then a source for the others.
//
// check: -DREAD=5 -DREPLACED=4 -DFROZEN=4
// check: -DREAD=5 -DREPLACED=4 -DFROZEN=4 -DSHORT_MERGE
// planted-bug: -DREAD=5 -DREPLACED=4 -DFROZEN=4 -DSHORT_MERGE -DSHORT_MERGE_IGNORES_LEASES
// check: -DREAD=4 -DREPLACED=1 -DFROZEN=4
// check: -DREAD=3 -DREPLACED=4 -DFROZEN=2 -DWAIT_FOR_LEASES
// planted-bug: -DREAD=3 -DREPLACED=1 -DFROZEN=0
// planted-bug: -DREAD=4 -DREPLACED=2 -DFROZEN=0
// planted-bug: -DREAD=3 -DREPLACED=1 -DFROZEN=3 -DWAIT_FOR_LEASES
// planted-bug: -DREAD=4 -DREPLACED=2 -DFROZEN=4 -DWAIT_FOR_LEASES

#define MEMBERS 9
#define MERGE_QUORUM 5
#define COMMIT_QUORUM 7

byte stale_count = MEMBERS;  // Old members with the old map. They refuse the commit, and answer the read.
byte leased_count = MEMBERS;  // Of those.
byte informed_count;         // Old members with the new map.
byte joining_count, joined_count;

#ifdef WAIT_FOR_LEASES
#define MAY_VOTE (informed_count >= COMMIT_QUORUM || (informed_count >= MERGE_QUORUM && leased_count <= FROZEN))
#elif defined(SHORT_MERGE_IGNORES_LEASES)
#define MAY_VOTE (informed_count >= MERGE_QUORUM - 1)
#elif defined(SHORT_MERGE)
#define MAY_VOTE (informed_count + joined_count >= MERGE_QUORUM || \
                  (informed_count == MERGE_QUORUM - 1 && leased_count < stale_count))
#else
#define MAY_VOTE (informed_count >= MERGE_QUORUM)
#endif

#ifdef SHORT_MERGE
#define LAST_VOTE_COUNT (joining_count > 0)
#else
#define LAST_VOTE_COUNT 0
#endif

// At worst, the replaced members are among the stale ones.
#define REPLACED_COUNT (joining_count + joined_count)
#define VOTER_COUNT ((REPLACED_COUNT <= stale_count -> informed_count : MEMBERS - REPLACED_COUNT) + joined_count)

active proctype run_group() {
end:
  do
  :: atomic { REPLACED_COUNT < REPLACED -> joining_count++ }
  :: atomic { stale_count > leased_count -> stale_count--; informed_count++ }
  :: atomic { leased_count > 0 -> stale_count--; leased_count--; informed_count++ }
  :: atomic { leased_count > FROZEN -> leased_count-- }
  :: atomic { joining_count > 0 && MAY_VOTE -> joining_count--; joined_count++ }
  :: atomic { REPLACED_COUNT > 0 && VOTER_COUNT + LAST_VOTE_COUNT >= COMMIT_QUORUM ->
       assert(leased_count < READ && stale_count < COMMIT_QUORUM) }
  od
}
