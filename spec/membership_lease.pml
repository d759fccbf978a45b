// The membership lease in docs/developers/protocol.md: no read that starts after a salvage is answered in the old group epoch.
//
// The group has five members. A read needs three with leases or any four, and a salvage two survivors. The other three
// run on, but can be cut off at any time. They share one lease, which stands for the latest of theirs. Messages are
// delayed for any time, and a leader can be deposed without noticing. A granting leader has no clock. The clocks of
// FROZEN of the three members stand still. So does that of the gateway, unless GATEWAY_LEASE is defined.
//
// check: -DFROZEN=0
// check: -DFROZEN=2
// check: -DFROZEN=3 -DGATEWAY_LEASE
// planted-bug: -DFROZEN=3
// planted-bug: -DFROZEN=3 -DGATEWAY_LEASE -DTRUST_DOWN_MEMBERS
// planted-bug: -DFROZEN=3 -DGATEWAY_LEASE -DTRUST_WITH_LATER_MAP
// planted-bug: -DFROZEN=3 -DGATEWAY_LEASE -DRENEW_WITHOUT_WRITE
// planted-bug: -DFROZEN=0 -DIGNORE_LEASE
// planted-bug: -DFROZEN=0 -DSKIP_WAIT
// planted-bug: -DFROZEN=0 -DSTART_AT_REPLY
// planted-bug: -DFROZEN=0 -DGRANT_WITHOUT_WRITE
// planted-bug: -DFROZEN=0 -DGRANT_WHILE_DOWN
// planted-bug: -DFROZEN=0 -DACCEPT_WITH_OLD_MAP

#define LEASE 1
#ifdef GATEWAY_LEASE
#define MAX_TIME 3
#else
#define MAX_TIME 4
#endif

byte time = 1;

// Send times of heartbeats, or 0. The arrays are indexed by controller.
byte sent;
byte granted[2];

// Epoch 1 is that of the salvage.
bit granted_epoch[2];
bit member_epoch;

byte expiry;
bit leader;
byte down_time;  // When the committed map marked the three members down, or 0.
bool is_salvaged;

active proctype environment() {
  do
  :: atomic { time < MAX_TIME -> time++ }
  :: leader = 1
  od
}

#ifdef ACCEPT_WITH_OLD_MAP
#define MAY_ACCEPT(id) (granted[id] > 0)
#else
#define MAY_ACCEPT(id) (granted[id] > 0 && member_epoch >= granted_epoch[id])
#endif

active proctype members() {
  do
  :: member_epoch = is_salvaged
  :: sent = time
#ifdef START_AT_REPLY
  :: atomic { MAY_ACCEPT(0) -> expiry = time + LEASE }
#else
  :: atomic { MAY_ACCEPT(0) && granted[0] + LEASE > expiry -> expiry = granted[0] + LEASE }
  :: atomic { MAY_ACCEPT(1) && granted[1] + LEASE > expiry -> expiry = granted[1] + LEASE }
#endif
  od
}

proctype controller(bit id) {
  byte pending;
  do
  :: pending = sent;
     // The write to the consensus store succeeds only for the leader, which then has the committed map.
     atomic {
       if
#if defined(GRANT_WITHOUT_WRITE)
       :: leader != id || down_time == 0 -> granted[id] = pending; granted_epoch[id] = is_salvaged
#elif defined(GRANT_WHILE_DOWN)
       :: leader == id -> granted[id] = pending; granted_epoch[id] = is_salvaged
#else
       :: leader == id && down_time == 0 -> granted[id] = pending; granted_epoch[id] = is_salvaged
#endif
       :: else
       fi;
       pending = 0
     }
  :: atomic { leader == id && down_time == 0 -> down_time = time }
  :: atomic { leader == id -> down_time = 0 }
#ifdef SKIP_WAIT
  :: atomic { leader == id && down_time > 0 -> is_salvaged = true }
#else
  :: atomic { leader == id && down_time > 0 && time >= down_time + LEASE -> is_salvaged = true }
#endif
  od
}

#ifdef GATEWAY_LEASE
byte gateway_expiry;
bool is_up_at_gateway = true;  // The three members, in the gateway's map.
bit gateway_epoch;

// The lease starts once the gateway has the map of the leader's write, or a later one.
active proctype gateway() {
  byte send_time;
  do
  :: send_time = time;
     atomic {
       if
       :: is_up_at_gateway = (down_time == 0); gateway_epoch = is_salvaged
#ifdef RENEW_WITHOUT_WRITE
       :: leader == 1  // The deposed leader answers with its own map.
#endif
       fi;
       gateway_expiry = send_time + LEASE;
       send_time = 0
     }
  od
}

#ifdef TRUST_DOWN_MEMBERS
#define TRUSTS_LEASES (time < gateway_expiry && gateway_epoch == 0)
#elif defined(TRUST_WITH_LATER_MAP)
#define TRUSTS_LEASES (time < gateway_expiry && is_up_at_gateway)
#else
#define TRUSTS_LEASES (time < gateway_expiry && is_up_at_gateway && gateway_epoch == 0)
#endif
#else
#define TRUSTS_LEASES true
#endif

// The read starts after the salvage, so the two survivors refuse its group epoch, and it cannot get four replies.
active proctype reader() {
  byte member, leased_count;
  is_salvaged;
  atomic {
    for (member : 0 .. 2) {
#ifdef IGNORE_LEASE
      leased_count = leased_count + (member_epoch == 0)
#else
      leased_count = leased_count + (member_epoch == 0 && (time < expiry || (member < FROZEN && expiry > 0)))
#endif
    }
    assert(leased_count < 3 || !TRUSTS_LEASES)
  }
}

init { atomic { run controller(0); run controller(1) } }
