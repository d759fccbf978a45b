// The wait for earlier processes in docs/developers/protocol.md: once a new process of a member votes, no read is
// answered in an earlier group epoch.
//
// The group has three members, and a read or a merge needs two. A process that is replaced under another lock runs on,
// cut off, with the longest lease that it can have. Process p of member m has the index 3 * p + m.
//
// check: -DMAX_STARTS=3
// planted-bug: -DMAX_STARTS=3 -DSKIP_WAIT
// planted-bug: -DMAX_STARTS=3 -DIGNORE_LOCK
// planted-bug: -DMAX_STARTS=3 -DSTORE_HOLDER_AT_ONCE
// planted-bug: -DMAX_STARTS=3 -DCHECK_ONLY_OWN_PREDECESSOR

#define LEASE 1
#define MAX_TIME 2
#define PROCESS_COUNT 9

byte time;
byte epoch;        // Each registration starts one.
byte voted_epoch;  // The latest in which a new process has caught up.

// By member.
byte current[3] = {0, 1, 2};
byte wait_end[3];
bool is_holder_stored[3] = true;

// By process.
bool is_synced[PROCESS_COUNT];  // False again once it has ended.
byte known_epoch[PROCESS_COUNT];
byte lease_end[PROCESS_COUNT];  // Of a replaced process.

#define IS_CLEAR(m) (is_synced[current[m]] || time >= wait_end[m])
#define SERVES(p, m, e) (is_synced[p] && known_epoch[p] == e && (current[m] == p || time < lease_end[p]))
#define VOTES(m, e) (SERVES(m, m, e) || SERVES(3 + m, m, e) || SERVES(6 + m, m, e) -> 1 : 0)

#ifdef CHECK_ONLY_OWN_PREDECESSOR
#define CAN_MERGE(m, peer) (known_epoch[current[peer]] == epoch && IS_CLEAR(m))
#elif defined(SKIP_WAIT)
#define CAN_MERGE(m, peer) (known_epoch[current[peer]] == epoch)
#else
#define CAN_MERGE(m, peer) (known_epoch[current[peer]] == epoch && IS_CLEAR(m) && IS_CLEAR(peer))
#endif

inline register_process(has_ended) {
  lease_end[current[id]] = time + LEASE;
  wait_end[id] = (has_ended -> time : time + LEASE);
  is_holder_stored[id] = false;
  current[id] = current[id] + 3;
  epoch++;
  known_epoch[current[id]] = epoch
}

proctype member(byte id) {
end:
  do
  :: known_epoch[current[id]] = epoch
#ifdef STORE_HOLDER_AT_ONCE
  :: is_holder_stored[id] = true
#else
  :: atomic { time >= wait_end[id] -> is_holder_stored[id] = true }
#endif
  :: atomic {
       epoch < MAX_STARTS && current[id] < 6 ->
       if
       :: is_synced[current[id]] = false; register_process(is_holder_stored[id])  // Under the same lock.
#ifdef IGNORE_LOCK
       :: register_process(is_holder_stored[id])
#else
       :: register_process(false)
#endif
       fi
     }
  :: atomic {
       !is_synced[current[id]] && known_epoch[current[id]] == epoch &&
       (CAN_MERGE(id, (id + 1) % 3) || CAN_MERGE(id, (id + 2) % 3)) ->
       is_synced[current[id]] = true;
       voted_epoch = epoch
     }
  od
}

active proctype environment() {
  byte read_epoch;
  atomic {
    is_synced[0] = true; is_synced[1] = true; is_synced[2] = true;
    run member(0); run member(1); run member(2)
  }
  do
  :: atomic { time < MAX_TIME -> time++ }
  :: d_step {
       for (read_epoch : 0 .. MAX_STARTS) {
         assert(read_epoch >= voted_epoch || VOTES(0, read_epoch) + VOTES(1, read_epoch) + VOTES(2, read_epoch) < 2)
       }
       read_epoch = 0
     }
  od
}
