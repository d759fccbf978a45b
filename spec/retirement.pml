// Where the shards of one acknowledged stripe are while slots move, nodes fill up and an operator removes nodes
// (docs/developers/protocol.md, "Full nodes and removal"). No node fails, so the stripe must keep its SLOTS - 1 distinct shards on
// distinct nodes, where readers look for them. Reports are current here; the fault campaign covers their delay.
//
// check: -DMAX_MOVES=3
//
// planted-bug: -DREMOVE_SUBSTITUTES
// planted-bug: -DFORGET_MIGRATION_SOURCE
// planted-bug: -DIGNORE_OTHER_MOVES
// planted-bug: -DIGNORE_SHARED_NODES
// planted-bug: -DCOLLECT_AFTER_OWN_SLOT
//
// The model must reach a removal.
// planted-bug: -DDENY_REMOVAL

#define SLOTS 3
#define NODES 5
#ifndef MAX_MOVES
#define MAX_MOVES 3
#endif

#define BIT(n) (1 << (n))
#define HAS(set, n) (((set) >> (n)) & 1)

// By slot. All but `member` are sets of nodes.
byte member[SLOTS];
byte holders[SLOTS];
byte locations[SLOTS];  // In the record.
byte backfills[SLOTS];

byte removed, move_count;

#define IS_COMPLETE(s) HAS(holders[s], member[s])
#define FINDABLE(s) (holders[s] & (BIT(member[s]) | locations[s] | backfills[s]))
#ifdef IGNORE_OTHER_MOVES
#define DEPENDS(s, n) (!IS_COMPLETE(s) && HAS(locations[s], n))
#else
#define DEPENDS(s, n) (!IS_COMPLETE(s) && HAS(locations[s] | backfills[s], n))
#endif

#define IS_WHOLE (IS_COMPLETE(0) && IS_COMPLETE(1) && IS_COMPLETE(2))
#define IS_MEMBER(n) (member[0] == (n) || member[1] == (n) || member[2] == (n))
#define IS_SOURCE(n) HAS(backfills[0] | backfills[1] | backfills[2], n)
#define IS_SUBSTITUTE(n) (DEPENDS(0, n) || DEPENDS(1, n) || DEPENDS(2, n))
#define DEPENDS_ON_MEMBER(s) (DEPENDS(s, member[((s) + 1) % SLOTS]) || DEPENDS(s, member[((s) + 2) % SLOTS]))
#define HAS_SHARED_NODE (DEPENDS_ON_MEMBER(0) || DEPENDS_ON_MEMBER(1) || DEPENDS_ON_MEMBER(2))

// Two slots have shards on distinct nodes unless one has none, or both have the same single node.
#define ARE_INDEPENDENT(a, b) ((a) && (b) && ((a) != (b) || ((a) & ((a) - 1))))
#define IS_REDUNDANT \
  (ARE_INDEPENDENT(FINDABLE(0), FINDABLE(1)) || ARE_INDEPENDENT(FINDABLE(0), FINDABLE(2)) || \
   ARE_INDEPENDENT(FINDABLE(1), FINDABLE(2)))

#ifdef REMOVE_SUBSTITUTES
#define MAY_REMOVE(n) (!IS_MEMBER(n) && !IS_SOURCE(n))
#elif defined(IGNORE_SHARED_NODES)
#define MAY_REMOVE(n) (!IS_MEMBER(n) && !IS_SOURCE(n) && !IS_SUBSTITUTE(n))
#else
#define MAY_REMOVE(n) (!IS_MEMBER(n) && !IS_SOURCE(n) && !IS_SUBSTITUTE(n) && !HAS_SHARED_NODE)
#endif

#ifdef FORGET_MIGRATION_SOURCE
#define MAY_END_BACKFILL(s) IS_COMPLETE(s)
#else
#define MAY_END_BACKFILL(s) (IS_COMPLETE(s) && !IS_SUBSTITUTE(member[s]))
#endif

#ifdef COLLECT_AFTER_OWN_SLOT
#define MAY_COLLECT(s) IS_COMPLETE(s)
#else
#define MAY_COLLECT(s) IS_WHOLE
#endif

active proctype run_cluster() {
  byte slot, node;

  // The write leaves out slot 2. Each other shard is on its member, or on a substitute of its own.
  for (slot : 0 .. SLOTS - 1) {
    member[slot] = slot;
    if
    :: slot < SLOTS - 1 -> locations[slot] = BIT(slot)
    :: slot < SLOTS - 1 -> locations[slot] = BIT(SLOTS + slot)
    :: else
    fi;
    holders[slot] = locations[slot]
  }

  // A full member is one that never takes the step that restores its shard.
  do
  :: atomic {
       select (slot : 0 .. SLOTS - 1);
       select (node : 0 .. NODES - 1);
       if
       :: holders[slot] = holders[slot] | BIT(member[slot])
       :: move_count < MAX_MOVES && !IS_MEMBER(node) && !HAS(removed, node) ->
          move_count++;
          backfills[slot] = backfills[slot] | BIT(member[slot]);
          member[slot] = node
       :: MAY_END_BACKFILL(slot) -> backfills[slot] = 0
       :: MAY_COLLECT(slot) && node != member[slot] -> holders[slot] = holders[slot] & ~BIT(node)
       :: MAY_REMOVE(node) ->
#ifdef DENY_REMOVAL
          assert(node >= SLOTS);
#endif
          removed = removed | BIT(node);
          for (slot : 0 .. SLOTS - 1) { holders[slot] = holders[slot] & ~BIT(node) }
       fi;
       assert(IS_REDUNDANT);
       slot = 0;
       node = 0
     }
  od
}
