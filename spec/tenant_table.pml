// The quorums of the tenant table (docs/control-plane.md, "Tenants"), across a restoration of etcd. Two groups of 3
// members each, with majorities of 2, share no node. As in recovery.pml, a table is the set of the changes that led to it.
//
// check: -DMAX_CHANGES=3
//
// planted-bug: -DACKNOWLEDGE_AFTER_THE_COMMIT
// planted-bug: -DREVOKE_AT_ONE_GROUP
// planted-bug: -DCONFIRM_AT_ONE_GROUP
// planted-bug: -DRECOVER_WITH_ONE_GROUP

#define NODES 6
#ifndef MAX_CHANGES
#define MAX_CHANGES 2
#endif

#define CONTAINS(history, part) ((part & ~history) == 0)

// These take a bit set of nodes.
#define HAS_MAJORITY(nodes, first) ((nodes >> first & 1) + (nodes >> (first + 1) & 1) + (nodes >> (first + 2) & 1) >= 2)
#define ANY_GROUP(nodes) (HAS_MAJORITY(nodes, 0) || HAS_MAJORITY(nodes, 3))
#define EVERY_GROUP(nodes) (HAS_MAJORITY(nodes, 0) && HAS_MAJORITY(nodes, 3))

byte state;     // The controllers' table.
byte snapshot;  // An earlier value of `state`.
byte change_count;
bool was_restored;
byte saved[NODES];
byte confirming;    // The nodes that have found nothing missing in this term.
byte storing;       // The nodes that have reported `state` as durable.
byte acknowledged;  // The changes whose commands have succeeded.

#ifdef CONFIRM_AT_ONE_GROUP
#define IS_CONFIRMED ANY_GROUP(confirming)
#else
#define IS_CONFIRMED EVERY_GROUP(confirming)
#endif

#ifdef ACKNOWLEDGE_AFTER_THE_COMMIT
#define MAY_ACKNOWLEDGE true
#else
#define MAY_ACKNOWLEDGE ANY_GROUP(storing)
#endif

#ifdef REVOKE_AT_ONE_GROUP
#define MAY_ACKNOWLEDGE_REVOCATION ANY_GROUP(storing)
#else
#define MAY_ACKNOWLEDGE_REVOCATION EVERY_GROUP(storing)
#endif

#ifdef RECOVER_WITH_ONE_GROUP
#define MAY_RECOVER(supporters) ANY_GROUP(supporters)
#else
#define MAY_RECOVER(supporters) EVERY_GROUP(supporters)
#endif

#define IS_SUPPORTED(node, history) (CONTAINS(history, saved[node]) << node)
#define SUPPORTERS(history) (IS_SUPPORTED(0, history) | IS_SUPPORTED(1, history) | IS_SUPPORTED(2, history) | \
                             IS_SUPPORTED(3, history) | IS_SUPPORTED(4, history) | IS_SUPPORTED(5, history))
#define IS_BEHIND(node) ((!CONTAINS(saved[node], state)) << node)
#define UNINFORMED (IS_BEHIND(0) | IS_BEHIND(1) | IS_BEHIND(2) | IS_BEHIND(3) | IS_BEHIND(4) | IS_BEHIND(5))

// A recovery may use a copy unmerged only if it has every acknowledged change.
inline check_copy(history) {
  nodes = SUPPORTERS(history);
  assert(!MAY_RECOVER(nodes) || CONTAINS(history, acknowledged));
  nodes = 0
}

// A node with a change that `state` lacks stops the cluster, which leaves only the recovery.
#define NODE_STEPS(node) \
  :: atomic { CONTAINS(state, saved[node]) -> confirming = confirming | 1 << node } \
  :: atomic { CONTAINS(state, saved[node]) -> saved[node] = state; storing = storing | 1 << node } \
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
  :: atomic { check_copy(state) }
  :: atomic {
      IS_CONFIRMED && change_count < MAX_CHANGES ->
      assert(CONTAINS(state, acknowledged));  // So no id is assigned twice.
      state = state | 1 << change_count;
      change_count++;
      storing = 0
    }
  :: atomic { IS_CONFIRMED && MAY_ACKNOWLEDGE -> acknowledged = acknowledged | state }
  :: atomic {
      IS_CONFIRMED && MAY_ACKNOWLEDGE_REVOCATION ->
      nodes = UNINFORMED;
      assert(!ANY_GROUP(nodes));  // No gateway has a quorum without a node that tells it.
      nodes = 0
    }
  :: atomic { !was_restored -> snapshot = state }
  :: atomic { !was_restored -> was_restored = true; state = snapshot; snapshot = 0; confirming = 0; storing = 0 }
  od
}
