// The fallback of docs/developers/scheduling.md for one tenant that is backlogged at every gateway: once the links have been
// stable for a lease, the rates in use sum to at most the tenant's, and every gateway is served.
//
// Time passes in ticks. In each, every gateway reports to the sequencer that its link reaches, if any, and either
// message may be lost while the links are unstable. Links change and gateways restart at any time. A gateway that has
// no share from a sequencer uses an equal part, so the sum may exceed the rate by that part for each such gateway.
// With LATE, the last gateway gets its first request at any time, and with IDLE_FIRST so does the one before it.
// With COUNTS, the lease renewals count the active gateways while no sequencer hears all, and those then use the whole
// rate. With UNLISTED, the first gateway sends no list.
// Not modeled: pauses beyond a lease, and the charging of what a short silence released.
//
// check: -DGATEWAYS=2 -DLATE -DRESTARTS=1
// check: -DGATEWAYS=3 -DCHANGES=2
// check: -DGATEWAYS=3 -DCHANGES=2 -DLATE
// planted-bug: -DGATEWAYS=2 -DGIVE_AWAY_UNHEARD
// planted-bug: -DGATEWAYS=3 -DCHANGES=2 -DLATE -DRAISE_AT_ONCE -DIDLE_FIRST
// planted-bug: -DGATEWAYS=2 -DRESTARTS=1 -DRESTART_WITHOUT_SHARE
// planted-bug: -DGATEWAYS=3 -DCHANGES=2 -DRESTARTS=1 -DRESTART_WITH_WHOLE_RATE
// check: -DGATEWAYS=3 -DCHANGES=2 -DLATE -DIDLE_FIRST
// check: -DGATEWAYS=2 -DCOUNTS -DLATE -DRESTARTS=1
// check: -DGATEWAYS=3 -DCOUNTS -DCHANGES=2 -DLATE
// check: -DGATEWAYS=2 -DCOUNTS -DLATE -DUNLISTED
// planted-bug: -DGATEWAYS=2 -DCOUNTS -DLATE -DDROP_COUNTS
// planted-bug: -DGATEWAYS=2 -DCOUNTS -DLATE -DUNLISTED -DCOUNT_WITHOUT_ALL_LISTS
// planted-bug: -DGATEWAYS=2 -DCOUNTS -DLATE -DIGNORE_ACTIVE_SHARE

#define RATE 6
#define SEQUENCERS 2
#define UNREACHABLE SEQUENCERS
#define TIMEOUT 1  // Ticks of silence before a gateway uses its share, and before a sequencer stops granting to it.
#define LEASE 2
#define DEFAULT_SHARE (RATE / GATEWAYS)
#ifdef COUNTS
#define SETTLING_TIME (TIMEOUT + LEASE + 3)
#else
#define SETTLING_TIME (TIMEOUT + LEASE + 1)
#endif
#ifdef UNLISTED
#define FIRST_LISTING 1
#else
#define FIRST_LISTING 0
#endif
#define NONE 255
#ifndef RESTARTS
#define RESTARTS 0
#endif
#ifndef CHANGES
#define CHANGES 3
#endif
#define AT(sequencer, gateway) ((sequencer) * GATEWAYS + (gateway))
#define IS_HEARD(sequencer, gateway) (silence[AT(sequencer, gateway)] <= TIMEOUT)
#define NEEDS_COUNTS(gateway) (gateway >= FIRST_LISTING && (unanswered[gateway] > TIMEOUT || lacks_gateways[gateway]))
#define SELECT_SHARE(replacement, granted) (replacement == NONE -> granted : replacement)
#define INCREMENT(counter, bound) counter = (counter < (bound) -> counter + 1 : counter)

// Gateways.
byte link[GATEWAYS];
byte share[GATEWAYS] = DEFAULT_SHARE;
byte unanswered[GATEWAYS];
bool is_active[GATEWAYS] = true;
bool has_share[GATEWAYS];
bool lacks_gateways[GATEWAYS];  // As in the latest reply.
byte active_share[GATEWAYS] = NONE;
byte active_share_age[GATEWAYS];

// Sequencers.
byte silence[SEQUENCERS * GATEWAYS] = TIMEOUT + 1;
byte known_share[SEQUENCERS * GATEWAYS];  // Zero without a flow.
byte acknowledged_share[SEQUENCERS * GATEWAYS];
byte known_active_share[SEQUENCERS * GATEWAYS] = NONE;
byte incomplete_time[SEQUENCERS] = LEASE;  // Since it last heard all gateways.

byte changes;
byte restarts;
byte quiet_time;
hidden byte g, s, other, count, sum, heard_sum, bound, may_raise, list_count;

// A share rises only while every flow is heard and has acknowledged a share of at most an equal part.
inline exchange_report(is_reply_lost) {
  assert(share[g] > 0);
  s = link[g];
  silence[AT(s, g)] = 0;
  if
  :: is_active[g] ->
     acknowledged_share[AT(s, g)] = share[g];
#ifndef IGNORE_ACTIVE_SHARE
     known_active_share[AT(s, g)] = active_share[g];
#endif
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
  if
  :: !is_reply_lost ->
     unanswered[g] = 0;
#ifdef COUNTS
     lacks_gateways[g] = incomplete_time[s] == LEASE;
#endif
     active_share[g] = (lacks_gateways[g] -> active_share[g] : NONE)
  :: else
  fi
}

// A member answers with the count only if every gateway has sent it a list.
inline renew_leases(lost_gateway) {
  list_count = 0;
  count = 0;
  for (g : 0 .. GATEWAYS - 1) {
    list_count = list_count + NEEDS_COUNTS(g);
    count = count + (NEEDS_COUNTS(g) && is_active[g])
  }
  for (g : 0 .. GATEWAYS - 1) {
#if defined(DROP_COUNTS)
    may_raise = false;
#elif defined(COUNT_WITHOUT_ALL_LISTS)
    may_raise = NEEDS_COUNTS(g);
#else
    may_raise = list_count == GATEWAYS;
#endif
    if
    :: may_raise && is_active[g] && g != lost_gateway -> active_share[g] = RATE / count; active_share_age[g] = 0
    :: else ->
       active_share_age[g] = (active_share[g] == NONE || active_share_age[g] == LEASE -> LEASE : active_share_age[g] + 1);
       active_share[g] = (active_share_age[g] == LEASE -> NONE : active_share[g])
    fi
  }
}

inline check_rates() {
  sum = 0;
  bound = RATE;
  for (g : 0 .. GATEWAYS - 1) {
    assert(share[g] > 0);
    if
    :: is_active[g] && unanswered[g] > TIMEOUT -> sum = sum + SELECT_SHARE(active_share[g], share[g])
    :: else
    fi;
    bound = bound + (is_active[g] && !has_share[g] -> DEFAULT_SHARE : 0)
  }
  for (s : 0 .. SEQUENCERS - 1) {
    heard_sum = 0;
    for (g : 0 .. GATEWAYS - 1) {
      heard_sum = heard_sum + (IS_HEARD(s, g) -> SELECT_SHARE(known_active_share[AT(s, g)], known_share[AT(s, g)]) : 0)
    }
#ifdef GIVE_AWAY_UNHEARD
    sum = sum + (heard_sum > 0 -> RATE : 0)
#else
    sum = sum + (heard_sum > 0 && (incomplete_time[s] < LEASE || heard_sum > RATE) -> RATE : heard_sum)
#endif
  }
  assert(sum <= bound);
#ifdef COUNTS
  // With stable links, the counts leave no part of the rate unused, and none is granted twice.
  list_count = 0;
  for (g : 0 .. GATEWAYS - 1) { list_count = list_count + NEEDS_COUNTS(g) }
  assert(list_count < GATEWAYS || sum == RATE)
#endif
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
#ifdef COUNTS
       gateway = GATEWAYS;
       if
       :: quiet_time == 0 -> select(gateway : 0 .. GATEWAYS)
       :: else
       fi;
       d_step { renew_leases(gateway); skip }
#endif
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
       lacks_gateways[0] = false;
       active_share[0] = NONE;
       for (s : 0 .. SEQUENCERS - 1) {
         known_share[AT(s, 0)] = 0;
         acknowledged_share[AT(s, 0)] = 0;
         known_active_share[AT(s, 0)] = NONE;
         silence[AT(s, 0)] = TIMEOUT + 1
       }
       quiet_time = 0
     }
  od
}
