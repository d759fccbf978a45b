// Disks that were declared empty by mistake, and whose earlier stores return (docs/control-plane.md, "Nodes"), for the
// product's 9 members. It enumerates how many are replaced, who holds an acknowledged record, and who answers the merge
// afterwards. That merge must be possible, and must find the record. If replacements took the write, it must also keep
// enough shards, so only MAX_FAULTS stores are admitted before a repair. The others' replacements count as survivors.
//
// check: -DMEMBERS=9
//
// planted-bug: -DNEVER_RESUME
// planted-bug: -DALWAYS_RESUME
// planted-bug: -DADMIT_ALL

#ifndef MEMBERS
#define MEMBERS 9
#endif
#define READ_QUORUM 5
#define MAX_FAULTS 2
#define MIN_SURVIVORS 3
#define DATA_SHARDS 6
#define ACKNOWLEDGED_SHARDS (DATA_SHARDS + MAX_FAULTS)

#define MIN(a, b) ((a) < (b) -> (a) : (b))
#define SURVIVORS (MEMBERS - replaced_count)
#define CAN_CATCH_UP (SURVIVORS >= MIN_SURVIVORS)

#if defined(NEVER_RESUME)
#define RESUMES false
#elif defined(ALWAYS_RESUME)
#define RESUMES true
#else
#define RESUMES (!CAN_CATCH_UP)
#endif

#ifdef ADMIT_ALL
#define MAX_ADMITTED MEMBERS
#else
#define MAX_ADMITTED MAX_FAULTS
#endif

byte replaced_count;
byte lacking_survivors, lacking_stores;      // Those that lack the record.
byte answering_survivors, answering_stores;  // The sources of the merge, all restarted.

#define SOURCES (answering_survivors + answering_stores)
#define JOINING (RESUMES -> 0 : replaced_count)
#define IS_SUFFICIENT (SOURCES - MIN(SOURCES, MAX_FAULTS) >= READ_QUORUM)
#define IS_EXHAUSTIVE (SOURCES + JOINING == MEMBERS && SOURCES >= MIN_SURVIVORS)

byte maximum;

#define choose(variable, bound) maximum = bound; choose_up_to_maximum(variable)

inline choose_up_to_maximum(variable) {
  do
  :: variable < maximum -> variable++
  :: break
  od
}

init {
  choose(replaced_count, MEMBERS);
  if
  :: choose(lacking_survivors, MIN(SURVIVORS, MAX_FAULTS));  // Written before the replacement.
     choose(lacking_stores, MIN(replaced_count, MAX_FAULTS - lacking_survivors))
  :: replaced_count = MIN(replaced_count, MAX_ADMITTED);  // Written afterwards. Any number can have caught up in turn.
     choose(lacking_survivors, MIN(SURVIVORS, MAX_FAULTS));
     lacking_stores = replaced_count;
     assert(ACKNOWLEDGED_SHARDS - replaced_count >= DATA_SHARDS)
  :: CAN_CATCH_UP ->  // The same, but the operator declares the stores as returning. Only the record must be found.
     choose(lacking_survivors, MIN(SURVIVORS, MAX_FAULTS));
     lacking_stores = replaced_count
  fi;
  choose(answering_survivors, SURVIVORS);
  choose(answering_stores, (replaced_count - JOINING));
  if
  :: IS_SUFFICIENT || IS_EXHAUSTIVE -> assert(answering_survivors > lacking_survivors || answering_stores > lacking_stores)
  :: else -> assert(SOURCES + JOINING < MEMBERS)
  fi
}
