// The check before an acknowledgement in docs/developers/protocol.md, for a write of two stripes: every loss that precedes the
// last probe has been made up for, and a quorum's record names every shard that was counted.
//
// A stripe needs two of four nodes. Nodes fail or restart empty at any step, also in the middle of a count. The
// gateway's map changes only through a probe, as if no controller were reachable. The members' record is one register.
// Nodes 0 and 1 share a rack. A stripe must have a shard outside it, unless the gateway has found no live node there.
//
// check: -DFAULTS=3
// planted-bug: -DFAULTS=1 -DCOUNT_HEAD_ONLY
// planted-bug: -DFAULTS=1 -DTRUST_MAP
// planted-bug: -DFAULTS=1 -DIGNORE_RESTART
// planted-bug: -DFAULTS=2 -DSINGLE_PASS
// planted-bug: -DFAULTS=1 -DKEEP_OLD_LOCATIONS
// planted-bug: -DFAULTS=0 -DWRITE_IGNORES_RACKS
// planted-bug: -DFAULTS=1 -DCOUNT_IGNORES_RACKS

#define NODES 4
#define OUTSIDE_RACK 12
#define BIT(node) (1 << (node))
#define COUNT(nodes) (((nodes) & 1) + ((nodes) >> 1 & 1) + ((nodes) >> 2 & 1) + ((nodes) >> 3 & 1))

// Sets of nodes. The arrays are indexed by stripe.
byte dead;
byte ever_dead;
byte stored[2];
byte recorded[2];
byte relied[2];     // The holders of the gateway's last count.
byte restarted[2];  // Their boot epoch is above the epoch of that count.
byte probed[2];     // `stored` when the last probe began.

active proctype faults() {
  byte count, node;
  do
  :: atomic {
       count < FAULTS -> count++;
       select(node : 0 .. NODES - 1);
       stored[0] = stored[0] & ~BIT(node);
       stored[1] = stored[1] & ~BIT(node);
       if
       :: dead = dead | BIT(node); ever_dead = ever_dead | (BIT(node) & OUTSIDE_RACK)
       :: dead = dead & ~BIT(node); restarted[0] = restarted[0] | BIT(node); restarted[1] = restarted[1] | BIT(node)
       fi;
       node = 0
     }
  od
}

#if defined(WRITE_IGNORES_RACKS)
#define COUNTS_RACKS(is_new) (!is_new)
#elif defined(COUNT_IGNORES_RACKS)
#define COUNTS_RACKS(is_new) is_new
#else
#define COUNTS_RACKS(is_new) true
#endif
#define CAN_LOWER_DEFICIT ((relied[stripe] & OUTSIDE_RACK) == 0 && (dead & OUTSIDE_RACK) != OUTSIDE_RACK)

// Counts one node at a time, and then writes to others. Blocks if that is impossible, which stands for an error.
inline restore_stripe(is_new) {
  atomic { relied[stripe] = 0; restarted[stripe] = 0 }
  for (node : 0 .. NODES - 1) { relied[stripe] = relied[stripe] | (stored[stripe] & BIT(node)) }
  is_new || relied[stripe] != 0;
  do
  :: atomic {
       COUNT(relied[stripe]) < 2 || (COUNTS_RACKS(is_new) && CAN_LOWER_DEFICIT) ->
       select(node : 0 .. NODES - 1);
       if
       :: (dead & BIT(node)) == 0 -> stored[stripe] = stored[stripe] | BIT(node); relied[stripe] = relied[stripe] | BIT(node)
       :: else
       fi;
       node = 0
     }
  :: else -> break
  od;
#ifdef KEEP_OLD_LOCATIONS
  recorded[stripe] = (is_new -> relied[stripe] : recorded[stripe])
#else
  recorded[stripe] = recorded[stripe] | relied[stripe]
#endif
}

#if defined(TRUST_MAP)
#define HAS_LOSS(stripe) false
#elif defined(IGNORE_RESTART)
#define HAS_LOSS(stripe) ((relied[stripe] & BIT(node) & dead) != 0)
#else
#define HAS_LOSS(stripe) ((relied[stripe] & BIT(node) & (dead | restarted[stripe])) != 0)
#endif

active proctype writer() {
  byte stripe, node;
  bool is_suspect[2];
  for (stripe : 0 .. 1) { restore_stripe(true) }
  do
  :: atomic { probed[0] = stored[0]; probed[1] = stored[1] }
     for (node : 0 .. NODES - 1) {
       atomic {
         is_suspect[0] = is_suspect[0] || HAS_LOSS(0);
#ifndef COUNT_HEAD_ONLY
         is_suspect[1] = is_suspect[1] || HAS_LOSS(1)
#endif
       }
     }
     if
     :: !is_suspect[0] && !is_suspect[1] -> break
     :: else -> atomic { probed[0] = 0; probed[1] = 0 }  // Unused until the next probe. Clearing it merges states.
     fi;
     for (stripe : 0 .. 1) {
       if
       :: is_suspect[stripe] -> is_suspect[stripe] = false; restore_stripe(false)
       :: else
       fi
     }
#ifdef SINGLE_PASS
     atomic { probed[0] = stored[0]; probed[1] = stored[1] }
     break
#endif
  od;
  assert(COUNT(probed[0] & recorded[0]) >= 2 && COUNT(probed[1] & recorded[1]) >= 2);
  assert(ever_dead == OUTSIDE_RACK ||
         ((probed[0] & recorded[0] & OUTSIDE_RACK) != 0 && (probed[1] & recorded[1] & OUTSIDE_RACK) != 0))
}
