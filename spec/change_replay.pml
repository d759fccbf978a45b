// A restarted member catches up from another member's log of changed keys (docs/developers/protocol.md, "Catching up").
// The log only names keys. Each key is merged from all sources, and equal digests end the merge.
// catch_up.pml covers how many sources a merge needs. Here three answer, of which one may be rolled back.
//
// check:
// check: -DFAULTY_LOG
// check: -DFAULTY_LOG -DROLLBACK
//
// planted-bug: -DFAULTY_LOG -DTRUST_LOG
// planted-bug: -DFAULTY_LOG -DROLLBACK -DCOPY_FROM_ONE_SOURCE
// planted-bug: -DRELEASE_WHEN_UP
// planted-bug: -DRETAIN_ONLY_WHEN_DOWN
// planted-bug: -DPEERS_DO_NOT_WAIT

#define KEYS 2
#define MAX_WRITES 3

// Versions. 0 is an absent record: never written, or deleted with its tombstone collected.
byte current[KEYS];  // Of the acknowledged writes, and so of two sources.
byte third[KEYS];    // Of the third source, which is the one whose log is read.
byte own[KEYS];      // Of the member.
byte write_count;

bool is_logged[KEYS];
bool is_retained;    // The log does not expire.
bool is_young[KEYS]; // The entry has not outlived the detection of a failure.

bool is_running = true, is_up_in_map = true, is_voting = true, is_catching_up;
bool is_third_rolled_back, has_scanned;

#define IS_EQUAL (own[0] == current[0] && own[1] == current[1])
#define IS_THIRD_EQUAL (own[0] == third[0] && own[1] == third[1])

inline merge_key(key) {
#ifdef COPY_FROM_ONE_SOURCE
  if :: third[key] > own[key] -> own[key] = third[key] :: else fi;
#else
  // A quorum of sources outranks the third, also about a collected tombstone.
  own[key] = current[key];
#endif
  // The member is a source itself, so a deleted value that it takes could return.
  assert(own[key] <= current[key] || own[key] == old_own[key])
}

byte old_own[KEYS];  // What the member's volume had at its start.

active proctype run_clients() {
  byte key, version;
  do
  :: atomic {
       write_count < MAX_WRITES ->
       write_count++;
       if :: key = 0 :: key = 1 fi;
       // A tombstone is collected only while all members are up to date.
       if :: version = write_count :: is_voting && is_running -> version = 0 fi;
       current[key] = version;
       third[key] = version;
       if :: is_running -> own[key] = version :: else fi;
       is_logged[key] = true;
#ifndef RETAIN_ONLY_WHEN_DOWN
       is_young[key] = true;
#endif
       key = 0;
       version = 0
     }
  od
}

active proctype run_sources() {
  byte key;
  do
  :: atomic { !is_running && is_up_in_map -> is_up_in_map = false; is_retained = true }
  :: atomic {
       if :: key = 0 :: key = 1 fi;
       if
       :: is_running || !is_up_in_map -> is_young[key] = false
       :: !is_retained && !is_young[key] -> is_logged[key] = false
#ifdef FAULTY_LOG
       // A restart, a lack of memory, an earlier release, or a change without effect.
       :: is_logged[key] = !is_logged[key]
#endif
#ifdef ROLLBACK
       :: write_count > 0 -> third[key] = 1; is_third_rolled_back = true
#endif
       :: skip
       fi;
       key = 0
     }
  // A source's own merge, with the member among its sources.
  :: atomic {
       is_running && is_up_in_map ->
       if
       :: IS_EQUAL -> is_retained = false
#ifndef PEERS_DO_NOT_WAIT
       :: !IS_EQUAL && is_catching_up
#endif
       :: else -> has_scanned = true
       fi
     }
  od
}

active proctype run_member() {
  byte key;
  atomic { is_running = false; is_voting = false };
  atomic {
    !is_up_in_map ->
#ifdef ROLLBACK
    if :: own[0] = 0 :: write_count > 0 -> own[0] = 1 :: skip fi;
#endif
    old_own[0] = own[0];
    old_own[1] = own[1];
    is_running = true;
    is_up_in_map = true;
    is_catching_up = true;
#ifdef RELEASE_WHEN_UP
    is_retained = false;
#endif
  };
  for (key : 0 .. KEYS - 1) {
    atomic { if :: is_logged[key] && own[key] != third[key] -> merge_key(key) :: else fi }
  }
#ifndef TRUST_LOG
  if
  :: IS_EQUAL && IS_THIRD_EQUAL
  :: else ->
     has_scanned = true;
     for (key : 0 .. KEYS - 1) { own[key] = current[key] }
  fi;
#endif
  atomic {
    is_voting = true;
    is_catching_up = false;
    assert(IS_EQUAL);
#ifndef FAULTY_LOG
    // With a sound log, no member reads the whole group.
    assert(!has_scanned)
#endif
  }
}
