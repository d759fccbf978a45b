// Missing volumes, a rollback of the controllers' state, and its recovery (docs/developers/control-plane.md, "Rollback and
// recovery"). One group has 3 members and quorums of 2, in place of 9 and 5. A map is its history: the set of the changes
// that led to it. Its epoch is the size of that set, so two histories can have the same epoch.
// The group acts under at most one of two diverged maps, which lets a recovery choose for each group on its own.
// tenant_table.pml models the tenant table, whose quorums span the groups.
//
// check: -DMAX_CHANGES=4
//
// planted-bug: -DCOMPARE_EPOCHS_ONLY
// planted-bug: -DSERVE_BEFORE_SAVING
// planted-bug: -DRECOVER_FROM_A_MINORITY
// planted-bug: -DCOUNT_DIVERGED_NODES
// planted-bug: -DRECOVER_THE_HIGHEST_EPOCH
// planted-bug: -DACCEPT_EMPTY_VOLUMES

#define MEMBERS 3
#define QUORUM 2
#ifndef MAX_CHANGES
#define MAX_CHANGES 3
#endif

#define EPOCH(history) ((history & 1) + (history >> 1 & 1) + (history >> 2 & 1) + (history >> 3 & 1))
#define CONTAINS(history, part) ((part & ~history) == 0)

#ifdef COMPARE_EPOCHS_ONLY
#define ACCEPTS(history, part) (EPOCH(part) <= EPOCH(history))
#else
#define ACCEPTS(history, part) CONTAINS(history, part)
#endif

byte state;     // The controllers' map.
byte snapshot;  // An earlier value of `state`.
byte change_count;
bool is_stopped;    // The controllers have recorded evidence of a rollback.
bool was_restored;  // One restoration is enough to start a second history.

byte saved[MEMBERS];    // The map on the node's volume.
byte current[MEMBERS];  // The map under which the node serves.
bool is_serving[MEMBERS];
bool is_unmounted[MEMBERS];

byte used;  // The changes of every map under which a quorum has acted. No later action may lack one.

#define STORED(node) (is_unmounted[node] -> 0 : saved[node])
#define AGREE(a, b) (is_serving[a] && is_serving[b] && current[a] == current[b])

#ifdef ACCEPT_EMPTY_VOLUMES
#define MAY_REGISTER(node) true
#else
#define MAY_REGISTER(node) (!is_unmounted[node])
#endif

// A registration or a later poll, which shows the controllers the node's map.
inline poll(node) {
  if
  :: is_stopped || !ACCEPTS(state, STORED(node)) || (is_serving[node] && !ACCEPTS(state, current[node])) ->
    is_stopped = true;
    is_serving[node] = false;
    current[node] = 0
  :: else ->
    is_serving[node] = true;
    current[node] = state;
#ifndef SERVE_BEFORE_SAVING
    saved[node] = (is_unmounted[node] -> saved[node] : state)
#endif
  fi
}

inline restart(node) {
  is_serving[node] = false;
  current[node] = 0;
  if
  :: is_unmounted[node] = true
  :: is_unmounted[node] = false
  fi
}

inline act(history) {
  assert(CONTAINS(history, used));
  used = used | history
}

// Selects among the controllers' map and those of the nodes in the bit set `answered`, by the number of those nodes
// whose map a candidate contains, and then by epoch. With nodes missing, it is used only if a quorum
// supports it.
#define ANSWERS(node) (answered >> node & 1)
#define SUPPORTS(node, history) (ANSWERS(node) && CONTAINS(history, saved[node]))
#ifdef RECOVER_THE_HIGHEST_EPOCH
#define RANK(history) EPOCH(history)
#else
#define RANK(history) (8 * (SUPPORTS(0, history) + SUPPORTS(1, history) + SUPPORTS(2, history)) + EPOCH(history))
#endif

inline consider(node) { best = (ANSWERS(node) && RANK(saved[node]) > RANK(best) -> saved[node] : best) }

inline recover() {
  best = state;
  consider(0);
  consider(1);
  consider(2);
#if defined(RECOVER_FROM_A_MINORITY)
  assert(CONTAINS(best, used))
#elif defined(COUNT_DIVERGED_NODES)
  assert(answered == 1 || CONTAINS(best, used))
#else
  assert((answered != 7 && SUPPORTS(0, best) + SUPPORTS(1, best) < QUORUM) || CONTAINS(best, used))
#endif
}

#define NODE_STEPS(node) \
  :: atomic { MAY_REGISTER(node) -> poll(node) } \
  :: atomic { restart(node) } \
  :: atomic { is_serving[node] && !is_unmounted[node] -> saved[node] = current[node] }

#define IS_AVAILABLE(node) (!is_serving[node] && !is_unmounted[node])

init {
  byte answered, best;
  do
  NODE_STEPS(0)
  NODE_STEPS(1)
  NODE_STEPS(2)
  :: atomic { AGREE(0, 1) || AGREE(0, 2) -> act(current[0]) }
  :: atomic { AGREE(1, 2) -> act(current[1]) }
  :: atomic { !is_stopped && change_count < MAX_CHANGES -> state = state | 1 << change_count; change_count++ }
  :: atomic { !was_restored -> snapshot = state }
  :: atomic { !was_restored -> was_restored = true; state = snapshot; snapshot = 0 }
  :: atomic {
      is_stopped ->
      if
      :: IS_AVAILABLE(0) && IS_AVAILABLE(1) && IS_AVAILABLE(2) -> answered = 7
      :: IS_AVAILABLE(0) -> answered = 1
      :: IS_AVAILABLE(0) && IS_AVAILABLE(1) -> answered = 3
      fi;
      recover();
      break
    }
  od
}
