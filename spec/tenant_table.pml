// The quorums of the tenant table (docs/developers/control-plane.md, "Tenants"). Leader 1 starts from a snapshot of leader 0's etcd,
// and leader 0 may go on. Two groups of 3 members each, with majorities of 2, share no node. As in recovery.pml, a table
// is the set of the changes that led to it.
//
// check: -DMAX_CHANGES=2
//
// planted-bug: -DACKNOWLEDGE_AFTER_THE_COMMIT
// planted-bug: -DACKNOWLEDGE_AT_ONE_GROUP
// planted-bug: -DCONFIRM_AT_ONE_GROUP
// planted-bug: -DRECOVER_FROM_A_MINORITY

#define NODES 6
#ifndef MAX_CHANGES
#define MAX_CHANGES 2
#endif

#define CONTAINS(history, part) ((part & ~history) == 0)

// These take a bit set of nodes.
#define HAS_MAJORITY(nodes, first) ((nodes >> first & 1) + (nodes >> (first + 1) & 1) + (nodes >> (first + 2) & 1) >= 2)
#define ANY_GROUP(nodes) (HAS_MAJORITY(nodes, 0) || HAS_MAJORITY(nodes, 3))
#define EVERY_GROUP(nodes) (HAS_MAJORITY(nodes, 0) && HAS_MAJORITY(nodes, 3))

byte state[2];  // Each leader's table.
byte change_count;
bool has_snapshot;
bool is_restored;  // Leader 1 has started.
byte saved[NODES];
byte confirming;    // The nodes that have found nothing missing in leader 1's term.
byte served;        // The changes that a majority of some group had stored when that term began.
byte acknowledged;  // The changes whose commands have succeeded.

#ifdef CONFIRM_AT_ONE_GROUP
#define IS_CONFIRMED ANY_GROUP(confirming)
#else
#define IS_CONFIRMED EVERY_GROUP(confirming)
#endif

#if defined(ACKNOWLEDGE_AFTER_THE_COMMIT)
#define MAY_ACKNOWLEDGE(holders) true
#elif defined(ACKNOWLEDGE_AT_ONE_GROUP)
#define MAY_ACKNOWLEDGE(holders) ANY_GROUP(holders)
#else
#define MAY_ACKNOWLEDGE(holders) EVERY_GROUP(holders)
#endif

#ifdef RECOVER_FROM_A_MINORITY
#define MAY_RECOVER(supporters) (supporters != 0)
#else
#define MAY_RECOVER(supporters) EVERY_GROUP(supporters)
#endif

#define SUPPORTS(node, history) (CONTAINS(history, saved[node]) << node)
#define HOLDS(node, history) (CONTAINS(saved[node], history) << node)
#define SELECT(TEST, history) \
  (TEST(0, history) | TEST(1, history) | TEST(2, history) | TEST(3, history) | TEST(4, history) | TEST(5, history))

// A recovery may use a copy unmerged only if it has every acknowledged change.
inline check_copy(history) {
  nodes = SELECT(SUPPORTS, history);
  assert(!MAY_RECOVER(nodes) || CONTAINS(history, acknowledged));
  nodes = 0
}

// The acknowledged tables form one history, so no id has two owners and no revocation is undone.
inline try_acknowledge(history) {
  nodes = SELECT(HOLDS, history);
  if
  :: MAY_ACKNOWLEDGE(nodes) ->
    assert(CONTAINS(history, acknowledged) || CONTAINS(acknowledged, history));
    acknowledged = acknowledged | history
  :: else
  fi;
  nodes = 0
}

inline change_table(leader) {
  state[leader] = state[leader] | 1 << change_count;
  change_count++
}

// A node never takes a table that lacks one of its changes.
#define NODE_STEPS(node) \
  :: atomic { is_restored && CONTAINS(state[1], saved[node]) -> confirming = confirming | 1 << node } \
  :: atomic { CONTAINS(state[0], saved[node]) -> saved[node] = state[0] } \
  :: atomic { is_restored && CONTAINS(state[1], saved[node]) -> saved[node] = state[1] } \
  :: atomic { check_copy(saved[node]) }

init {
  byte nodes;
  do
  NODE_STEPS(0)
  NODE_STEPS(1)
  NODE_STEPS(2)
  NODE_STEPS(3)
  NODE_STEPS(4)
  NODE_STEPS(5)
  :: atomic { change_count < MAX_CHANGES -> change_table(0) }
  :: atomic { change_count < MAX_CHANGES && IS_CONFIRMED -> assert(CONTAINS(state[1], served)); change_table(1) }
  :: atomic { try_acknowledge(state[0]) }
  :: atomic { IS_CONFIRMED -> try_acknowledge(state[1]) }
  :: atomic { !is_restored -> has_snapshot = true; state[1] = state[0] }
  :: atomic {
      has_snapshot && !is_restored ->
      is_restored = true;
      nodes = SELECT(HOLDS, state[0]);
      served = (ANY_GROUP(nodes) -> state[0] : acknowledged);
      nodes = 0
    }
  od
}
