// Two threads of one gateway, and the rollback of all volumes at any moment of a write (docs/developers/protocol.md,
// "Rolled-back volumes"). Each thread has its own map. The votes may reach the writer long after the rollback.
//
// check: -DMAX_RESTARTS=2
//
// planted-bug: -DNO_COPY
// planted-bug: -DACKNOWLEDGE_OLD_VOTES
// planted-bug: -DCHECK_OWN_MAP_ONLY
// planted-bug: -DCHECK_BEFORE_INSERT
// planted-bug: -DPUBLISH_AFTER_COPY

#ifndef MAX_RESTARTS
#define MAX_RESTARTS 2
#endif

byte group_epoch;       // Of the members.
bool is_stored;         // On a read quorum.
bool is_acknowledged;

// The writer's entry, which the reader may copy.
bool has_entry;
byte entry_epoch;

byte published_epoch;   // The highest that a thread has seen.

#if defined(ACKNOWLEDGE_OLD_VOTES)
#define ARE_VOTES_CURRENT true
#elif defined(CHECK_OWN_MAP_ONLY)
#define ARE_VOTES_CURRENT (map_epoch == vote_epoch)
#else
#define ARE_VOTES_CURRENT (map_epoch == vote_epoch && published_epoch <= vote_epoch)
#endif

active proctype roll_back_volumes() {
  do
  :: atomic { group_epoch < MAX_RESTARTS -> group_epoch++; is_stored = false }
  od
}

active proctype write_record() {
  byte map_epoch, vote_epoch;
  bool may_acknowledge;
  do
  :: atomic { map_epoch = group_epoch; vote_epoch = group_epoch; is_stored = true };
     if :: map_epoch = group_epoch :: skip fi;
#ifdef CHECK_BEFORE_INSERT
     may_acknowledge = ARE_VOTES_CURRENT;
     atomic { has_entry = true; entry_epoch = vote_epoch };
#else
     atomic { has_entry = true; entry_epoch = vote_epoch };
     may_acknowledge = ARE_VOTES_CURRENT;
#endif
     if
     :: may_acknowledge -> is_acknowledged = true; break
     :: else
     fi
  od
}

active proctype read_record() {
  byte map_epoch;
  bool needs_replay, follows_write;
  do
  :: map_epoch < group_epoch ->
     map_epoch = group_epoch;
#ifndef PUBLISH_AFTER_COPY
     published_epoch = map_epoch;
#endif
#ifndef NO_COPY
     needs_replay = needs_replay || (has_entry && entry_epoch < map_epoch);
#endif
     published_epoch = map_epoch
  :: atomic { needs_replay && map_epoch == group_epoch -> is_stored = true; needs_replay = false }
  :: !needs_replay ->
     follows_write = is_acknowledged;
     // The members refuse a lookup of another epoch.
     assert(map_epoch != group_epoch || !follows_write || is_stored)
  od
}
