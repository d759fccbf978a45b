// The fallback of docs/scheduling.md for one tenant that is backlogged at every gateway: once the links have been
// stable for a lease, the rates in use sum to at most the tenant's, and every gateway is served.
//
// Time passes in ticks. In each, every gateway reports to the sequencer that its link reaches, if any, and either
// message may be lost while the links are unstable. Links change and gateways restart at any time. A gateway that has
// no share from a sequencer uses an equal part, so the sum may exceed the rate by that part for each such gateway.
// With LATE, the last gateway gets its first request at any time, and with IDLE_FIRST so does the one before it.
// Not modeled: pauses beyond a lease, and the charging
// of what a short silence released.
//
// check: -DGATEWAYS=2 -DLATE -DRESTARTS=1
// check: -DGATEWAYS=3 -DCHANGES=2
// check: -DGATEWAYS=3 -DCHANGES=2 -DLATE
// planted-bug: -DGATEWAYS=2 -DGIVE_AWAY_UNHEARD
// planted-bug: -DGATEWAYS=3 -DCHANGES=2 -DLATE -DRAISE_AT_ONCE -DIDLE_FIRST
// planted-bug: -DGATEWAYS=2 -DRESTARTS=1 -DRESTART_WITHOUT_SHARE
// planted-bug: -DGATEWAYS=3 -DCHANGES=2 -DRESTARTS=1 -DRESTART_WITH_WHOLE_RATE
// check: -DGATEWAYS=3 -DCHANGES=2 -DLATE -DIDLE_FIRST

#define RATE 6
#define SEQUENCERS 2
#define UNREACHABLE SEQUENCERS
#define TIMEOUT 1  // Ticks of silence before a gateway uses its share, and before a sequencer stops granting to it.
#define LEASE 2
#define DEFAULT_SHARE (RATE / GATEWAYS)
#define SETTLING_TIME (TIMEOUT + LEASE + 1)
#ifndef RESTARTS
#define RESTARTS 0
#endif
#ifndef CHANGES
#define CHANGES 3
#endif
#define AT(sequencer, gateway) ((sequencer) * GATEWAYS + (gateway))
#define IS_HEARD(sequencer, gateway) (silence[AT(sequencer, gateway)] <= TIMEOUT)
#define INCREMENT(counter, bound) counter = (counter < (bound) -> counter + 1 : counter)

// Gateways.
byte link[GATEWAYS];
byte share[GATEWAYS] = DEFAULT_SHARE;
byte unanswered[GATEWAYS];
bool is_active[GATEWAYS] = true;
bool has_share[GATEWAYS];

// Sequencers.
byte silence[SEQUENCERS * GATEWAYS] = TIMEOUT + 1;
byte known_share[SEQUENCERS * GATEWAYS];  // Zero without a flow.
byte acknowledged_share[SEQUENCERS * GATEWAYS];
byte incomplete_time[SEQUENCERS] = LEASE;  // Since it last heard all gateways.

byte changes;
byte restarts;
byte quiet_time;
hidden byte g, s, other, count, sum, heard_sum, bound, may_raise;

// A share rises only while every flow is heard and has acknowledged a share of at most an equal part.
inline exchange_report(is_reply_lost) {
  assert(share[g] > 0);
  s = link[g];
  silence[AT(s, g)] = 0;
  if
  :: is_active[g] ->
     acknowledged_share[AT(s, g)] = share[g];
     known_share[AT(s, g)] = (known_share[AT(s, g)] == 0 -> share[g] : known_share[AT(s, g)]);
     count = 0;
     for (other : 0 .. GATEWAYS - 1) { count = count + (known_share[AT(s, other)] > 0) }
     may_raise = true;
#ifndef RAISE_AT_ONCE
     for (other : 0 .. GATEWAYS - 1) {
       may_raise = may_raise && IS_HEARD(s, other) && known_share[AT(s, other)] <= RATE / count &&
                   acknowledged_share[AT(s, other)] <= RATE / count
     }
#endif
     if
     :: incomplete_time[s] < LEASE && (may_raise || RATE / count < known_share[AT(s, g)]) ->
        known_share[AT(s, g)] = RATE / count
     :: else -> may_raise = false
     fi;
     if
     :: !is_reply_lost -> share[g] = known_share[AT(s, g)]; has_share[g] = has_share[g] || may_raise
     :: else
     fi
  :: else
  fi;
  unanswered[g] = (is_reply_lost -> unanswered[g] : 0)
}

inline check_rates() {
  sum = 0;
  bound = RATE;
  for (g : 0 .. GATEWAYS - 1) {
    assert(share[g] > 0);
    if
    :: is_active[g] && unanswered[g] > TIMEOUT -> sum = sum + share[g]
    :: else
    fi;
    bound = bound + (is_active[g] && !has_share[g] -> DEFAULT_SHARE : 0)
  }
  for (s : 0 .. SEQUENCERS - 1) {
    heard_sum = 0;
    for (g : 0 .. GATEWAYS - 1) { heard_sum = heard_sum + (IS_HEARD(s, g) -> known_share[AT(s, g)] : 0) }
#ifdef GIVE_AWAY_UNHEARD
    sum = sum + (heard_sum > 0 -> RATE : 0)
#else
    sum = sum + (heard_sum > 0 && (incomplete_time[s] < LEASE || heard_sum > RATE) -> RATE : heard_sum)
#endif
  }
  assert(sum <= bound)
}

inline advance_time() {
  for (s : 0 .. SEQUENCERS - 1) {
    count = 0;
    for (g : 0 .. GATEWAYS - 1) { count = count + IS_HEARD(s, g) }
    if
    :: count == GATEWAYS -> incomplete_time[s] = 0
    :: else -> INCREMENT(incomplete_time[s], LEASE)
    fi
  }
  if
  :: quiet_time == SETTLING_TIME -> check_rates()
  :: else -> quiet_time++
  fi;
  for (g : 0 .. GATEWAYS - 1) {
    INCREMENT(unanswered[g], TIMEOUT + 1);
    for (s : 0 .. SEQUENCERS - 1) { INCREMENT(silence[AT(s, g)], TIMEOUT + 1) }
  }
}

active proctype cluster() {
  byte gateway;
#ifdef LATE
  is_active[GATEWAYS - 1] = false;
#endif
#ifdef IDLE_FIRST
  is_active[GATEWAYS - 2] = false;
#endif
  do
  :: atomic {
       for (gateway : 0 .. GATEWAYS - 1) {
         if
         :: link[gateway] == UNREACHABLE
         :: link[gateway] != UNREACHABLE -> d_step { g = gateway; exchange_report(false) }
         :: link[gateway] != UNREACHABLE && quiet_time == 0 -> d_step { g = gateway; exchange_report(true) }
         :: link[gateway] != UNREACHABLE && quiet_time == 0
         fi
       }
       gateway = 0;
       d_step { advance_time(); skip }
     }
  :: atomic {
       changes < CHANGES -> changes++;
       select(gateway : 0 .. GATEWAYS - 1);
       if
       :: link[gateway] = 0
       :: link[gateway] = 1
       :: link[gateway] = UNREACHABLE
       fi;
       // A new session replaces the gateway's flow with its first report.
       if
       :: link[gateway] != UNREACHABLE && known_share[AT(link[gateway], gateway)] > 0 ->
          known_share[AT(link[gateway], gateway)] = share[gateway];
          acknowledged_share[AT(link[gateway], gateway)] = share[gateway]
       :: else
       fi;
       gateway = 0;
       quiet_time = 0
     }
  :: atomic { !is_active[GATEWAYS - 1] -> is_active[GATEWAYS - 1] = true; quiet_time = 0 }
  :: atomic { !is_active[GATEWAYS - 2] -> is_active[GATEWAYS - 2] = true; quiet_time = 0 }
  :: d_step {
       restarts < RESTARTS -> restarts++;
#if defined(RESTART_WITHOUT_SHARE)
       share[0] = 0;
#elif defined(RESTART_WITH_WHOLE_RATE)
       share[0] = RATE;
#else
       share[0] = DEFAULT_SHARE;
#endif
       has_share[0] = false;
       for (s : 0 .. SEQUENCERS - 1) { known_share[AT(s, 0)] = 0; acknowledged_share[AT(s, 0)] = 0; silence[AT(s, 0)] = TIMEOUT + 1 }
       quiet_time = 0
     }
  od
}
