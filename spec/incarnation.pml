// Incarnations (docs/developers/control-plane.md, "Rollback and recovery"). recovery.pml models how one recovery selects a copy.
// This model has two recoveries, which may overlap or fail at any step, two copies of etcd that replace each other at any
// time, and the etcd of a recovered copy of the cluster.
//
// One group has 3 members. A majority is 2, a change is acknowledged by 3, and a recovery with --lost needs 1, in place
// of 5, 7 and 3 of 9. A history is the set of the changes and recoveries that led to it, and its incarnation is the last
// of those recoveries.
//
// check: -DMAX_CHANGES=2
//
// planted-bug: -DACCEPT_WITHOUT_PREPARING
// planted-bug: -DSERVE_AFTER_PREPARING
// planted-bug: -DPREPARE_AFTER_A_CHANGE
// planted-bug: -DACKNOWLEDGE_AT_A_MAJORITY
// planted-bug: -DPREPARE_LATE_WITHOUT_A_MAJORITY
// planted-bug: -DPREPARE_LATE_WITHOUT_A_SURVIVOR
// planted-bug: -DPREPARE_ANY_LATE_NODE

#define MEMBERS 3
#ifndef MAX_CHANGES
#define MAX_CHANGES 1
#endif

#define CHANGES 3
#define RECOVERY(index) (4 << index)
#define FOREIGN 16

#define INCARNATION(history) (history >= FOREIGN -> FOREIGN : (history >= RECOVERY(1) -> RECOVERY(1) : history & RECOVERY(0)))
#define IS_SUBSET(part, history) ((part & ~history) == 0)
#define CONTAINS(history, part) (INCARNATION(history) == INCARNATION(part) && IS_SUBSET(part, history))

#ifdef ACKNOWLEDGE_AT_A_MAJORITY
#define COMMIT_QUORUM 2
#else
#define COMMIT_QUORUM 3
#endif

byte state;        // In the etcd that the controllers use.
byte other_state;  // In a snapshot, or in an etcd that was set aside.
byte change_count;
byte acknowledged;  // The changes whose commands have succeeded.

byte saved[MEMBERS];     // On the node's own volume.
byte prepared[MEMBERS];  // The recoveries that the node has prepared since it entered its incarnation.

byte recovery_count;
byte selected[2];
byte members[2];             // The nodes that the recovery has yet to prepare, as a bit set.
byte surveyed[2 * MEMBERS];  // What each of them had stored.

#define LAST_PREPARED(node) INCARNATION(prepared[node])
#if defined(ACCEPT_WITHOUT_PREPARING)
#define ACCEPTS(node) (CONTAINS(state, saved[node]) || INCARNATION(state) > INCARNATION(saved[node]))
#elif defined(SERVE_AFTER_PREPARING)
#define ACCEPTS(node) (CONTAINS(state, saved[node]) || (prepared[node] && INCARNATION(state) == LAST_PREPARED(node)))
#else
#define ACCEPTS(node) (prepared[node] -> INCARNATION(state) == LAST_PREPARED(node) : CONTAINS(state, saved[node]))
#endif

#define HOLDS(node) (saved[node] == state && !prepared[node])

// A node counts for its own incarnation, and for each one that it has prepared.
#define ANSWERS(node) (answered >> node & 1)
#define IS_MEMBER(node) \
  (ANSWERS(node) && (CONTAINS(saved[source], saved[node]) || (prepared[node] & INCARNATION(saved[source])) != 0))
#define IS_ACCOUNTED_FOR(node) (IS_MEMBER(node) || !ANSWERS(node))

// `answered` is any set of nodes, since --lost can name the others. Those may also answer with a foreign volume, which
// the operator does not select. `source` has the copy that contains those of all members.
inline survey_nodes() {
  select(answered : 1 .. 7);
  select(source : 0 .. 2);
  if
  :: ANSWERS(source) && IS_ACCOUNTED_FOR(0) && IS_ACCOUNTED_FOR(1) && IS_ACCOUNTED_FOR(2) ->
    selected[recovery_count] = saved[source] | RECOVERY(recovery_count);
    members[recovery_count] = answered;
    for (source : 0 .. 2) { surveyed[MEMBERS * recovery_count + source] = (ANSWERS(source) -> saved[source] : 0) }
    recovery_count++
  :: else
  fi;
  answered = 0;
  source = 0
}

#ifdef PREPARE_AFTER_A_CHANGE
#define IS_UNCHANGED(index, node) true
#else
#define IS_UNCHANGED(index, node) (surveyed[MEMBERS * index + node] == saved[node])
#endif

#define PREPARE(index, node) \
  :: atomic { \
      (members[index] >> node & 1) && IS_UNCHANGED(index, node) && prepared[node] < RECOVERY(index) -> \
      prepared[node] = prepared[node] | RECOVERY(index); \
      members[index] = members[index] & ~(1 << node); \
      surveyed[MEMBERS * index + node] = 0 \
    }

// The leader prepares a node that has missed a recovery of its own history, once a majority has confirmed the state.
// Such nodes may be a part of that majority, beside the survivors that a recovery with --lost needs.
#define IS_WAITING(node) \
  (INCARNATION(saved[node]) < INCARNATION(state) && IS_SUBSET(saved[node], state) && IS_SUBSET(prepared[node], state))
#define AGREES(node) (ACCEPTS(node) || IS_WAITING(node))
#if defined(PREPARE_LATE_WITHOUT_A_MAJORITY)
#define IS_CONFIRMED true
#elif defined(PREPARE_LATE_WITHOUT_A_SURVIVOR)
#define IS_CONFIRMED (AGREES(0) + AGREES(1) + AGREES(2) >= 2)
#else
#define IS_CONFIRMED (ACCEPTS(0) + ACCEPTS(1) + ACCEPTS(2) >= 1 && AGREES(0) + AGREES(1) + AGREES(2) >= 2)
#endif
#ifdef PREPARE_ANY_LATE_NODE
#define IS_ANCESTOR(node) true
#else
#define IS_ANCESTOR(node) IS_SUBSET(saved[node], state)
#endif
#define IS_LATE_MEMBER(node) (IS_CONFIRMED && INCARNATION(saved[node]) < INCARNATION(state) && IS_ANCESTOR(node))

#define NODE_STEPS(node) \
  PREPARE(0, node) \
  PREPARE(1, node) \
  :: atomic { IS_LATE_MEMBER(node) && prepared[node] < INCARNATION(state) -> prepared[node] = prepared[node] | INCARNATION(state) } \
  :: atomic { \
      ACCEPTS(node) -> \
      assert(state < FOREIGN && IS_SUBSET(saved[node], state)); \
      saved[node] = state; \
      prepared[node] = 0 \
    }

// Every recovery that can be committed has the acknowledged changes, except those of its own or a later incarnation.
byte acknowledged_incarnation;
#define IS_PREPARED(index) (index < recovery_count && members[index] == 0)
#define RECOVERY_STEPS(index) \
  :: atomic { IS_PREPARED(index) -> state = selected[index] } \
  :: atomic { \
      IS_PREPARED(index) && acknowledged_incarnation < RECOVERY(index) -> assert(IS_SUBSET(acknowledged, selected[index])) \
    }

init {
  byte answered, source;
  do
  NODE_STEPS(0)
  NODE_STEPS(1)
  NODE_STEPS(2)
  RECOVERY_STEPS(0)
  RECOVERY_STEPS(1)
  :: atomic { state < FOREIGN && change_count < MAX_CHANGES -> state = state | 1 << change_count; change_count++ }
  :: atomic {
      HOLDS(0) + HOLDS(1) + HOLDS(2) >= COMMIT_QUORUM ->
      assert(IS_SUBSET(acknowledged, state));
      acknowledged = state & CHANGES;
      acknowledged_incarnation = INCARNATION(state)
    }
  :: atomic { other_state = state }
  :: atomic { source = state; state = other_state; other_state = source; source = 0 }
  :: atomic { state = FOREIGN }
  :: atomic { recovery_count < 2 -> survey_nodes() }
  od
}
