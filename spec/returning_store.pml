// Disks that were declared empty by mistake, and whose earlier stores return (docs/control-plane.md, "Nodes"), for the
// product's 9 members. It enumerates how many are replaced, who holds an acknowledged record, and who answers the merge
// afterwards. That merge must be possible, and must find the record.
//
// check: -DMEMBERS=9
//
// planted-bug: -DNEVER_RESUME
// planted-bug: -DALWAYS_RESUME

#ifndef MEMBERS
#define MEMBERS 9
#endif
#define READ_QUORUM 5
#define MAX_FAULTS 2
#define MIN_SURVIVORS 3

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
  choose(lacking_survivors, MIN(SURVIVORS, MAX_FAULTS));
  if
  :: choose(lacking_stores, MIN(replaced_count, MAX_FAULTS - lacking_survivors))  // Written before the replacement.
  :: CAN_CATCH_UP -> lacking_stores = replaced_count                              // Written while the replacements voted.
  fi;
  choose(answering_survivors, SURVIVORS);
  choose(answering_stores, (replaced_count - JOINING));
  if
  :: IS_SUFFICIENT || IS_EXHAUSTIVE -> assert(answering_survivors > lacking_survivors || answering_stores > lacking_stores)
  :: else -> assert(SOURCES + JOINING < MEMBERS)
  fi
}
