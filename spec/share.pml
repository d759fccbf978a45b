// The limit share claims of docs/developers/scheduling.md: the claims in effect never sum to more than the tenant's limit share.
//
// Each gateway claims one unit of a limit share of GATEWAYS - 1 units, from three arbiters. Any message may be lost or take
// any time, and a gateway may stop at any step. The first RELEASING gateways may withdraw their claim and write it again.
// With TIMED, leases are renewed and expire on a shared tick. With RESTARTS, arbiters lose their memory, and ROLLBACKS
// of those restarts also lose their storage. Not modeled: claims of several sizes, the decay of an expired claim (it
// counts as zero here, as does the usage that it covers), and the replacement of members.
//
// check: -DGATEWAYS=3 -DRELEASING=1
// check: -DGATEWAYS=2 -DTIMED
// check: -DGATEWAYS=2 -DTIMED -DRESTARTS=1 -DROLLBACKS=1 -DRELEASING=0
// check: -DGATEWAYS=2 -DRESTARTS=3 -DROLLBACKS=1 -DRELEASING=1
// planted-bug: -DGATEWAYS=3 -DRELEASING=0 -DIGNORE_DISAGREEMENT
// planted-bug: -DGATEWAYS=3 -DRELEASING=1 -DIGNORE_SEQUENCES
// planted-bug: -DGATEWAYS=2 -DREAD_WITHOUT_WRITE
// planted-bug: -DGATEWAYS=2 -DTIMED -DIGNORE_READ_DURATION
// planted-bug: -DGATEWAYS=2 -DTIMED -DIGNORE_EXPIRY
// planted-bug: -DGATEWAYS=2 -DRESTARTS=1 -DROLLBACKS=1 -DVOTE_WITHOUT_COPY
// planted-bug: -DGATEWAYS=2 -DRESTARTS=1 -DROLLBACKS=1 -DIGNORE_EPOCH
// planted-bug: -DGATEWAYS=2 -DRESTARTS=2 -DROLLBACKS=1 -DRECOVER_FROM_MAJORITY
// planted-bug: -DGATEWAYS=2 -DRESTARTS=2 -DREPLY_BEFORE_SYNC

#define ARBITERS 3
#define LIMIT_SHARE (GATEWAYS - 1)
#define LEASE 2
#define ROUND_TIMEOUT 1
#define HOLD (LEASE + ROUND_TIMEOUT)
#ifdef IGNORE_READ_DURATION
#define READ_DURATION(gateway) 0
#else
#define READ_DURATION(gateway) age[gateway]
#endif
#ifdef READ_WITHOUT_WRITE
#define READ_WRITES false
#else
#define READ_WRITES true
#endif
#ifndef RESTARTS
#define RESTARTS 0
#endif
#ifndef ROLLBACKS
#define ROLLBACKS 0
#endif
#ifndef RELEASING
#define RELEASING GATEWAYS
#endif

#define BIT(index) (1 << (index))
#define COUNT(mask) (((mask) & 1) + (((mask) >> 1) & 1) + (((mask) >> 2) & 1))
#define HAS_MAJORITY(mask) (2 * COUNT(mask) > ARBITERS)
#define HOLD_OF(arbiter, gateway) hold[(arbiter) * GATEWAYS + (gateway)]

// The arbiters outside a majority, those that may be rolled back, and one more.
#ifdef RECOVER_FROM_MAJORITY
#define RECOVERY_QUORUM 2
#else
#define RECOVERY_QUORUM (1 + ROLLBACKS + 1)
#endif

mtype = { IDLE, WRITING, READING, HOLDING, RENEWING, ENDED };

byte hold[ARBITERS * GATEWAYS];  // The ticks left of the gateway's lease, plus ROUND_TIMEOUT.
byte claims[ARBITERS];           // The gateways with a claim in the arbiter's table, expired or not.
byte outdated[ARBITERS];         // Those of them that have withdrawn that claim, so that its sequence is an old one.
byte voting = BIT(ARBITERS) - 1;
byte sources[ARBITERS];         // The arbiters that one that catches up has copied.
byte voting_sources[ARBITERS];  // Those of them that were voting.
byte restart_count;
byte rollback_count;

mtype phase[GATEWAYS] = IDLE;
byte replies[GATEWAYS];        // The arbiters that answered in the current round.
byte seen[GATEWAYS];           // The other gateways whose claims they reported.
byte seen_outdated[GATEWAYS];  // With `seen`, the digest of a write's replies.
bool disagreed[GATEWAYS];
byte age[GATEWAYS];    // Of the current round, in ticks.
byte lease[GATEWAYS];  // Ticks left.
byte effective;        // The gateways whose claim is in effect.

hidden byte cursor;

inline start_round(gateway, next_phase) {
  phase[gateway] = next_phase;
  replies[gateway] = 0;
  seen[gateway] = 0;
  seen_outdated[gateway] = 0;
  disagreed[gateway] = false;
  age[gateway] = 0
}

inline release_claim(gateway) {
  effective = effective & ~BIT(gateway);
  lease[gateway] = 0;
  start_round(gateway, (gateway < RELEASING -> IDLE : ENDED));
  byte other;
  for (other : 0 .. ARBITERS - 1) {
    outdated[other] = outdated[other] | (gateway < RELEASING -> claims[other] & BIT(gateway) : 0)
  }
  for (other : 0 .. GATEWAYS - 1) {
    seen_outdated[other] =
        seen_outdated[other] | (gateway < RELEASING && phase[other] == WRITING -> seen[other] & BIT(gateway) : 0)
  }
  other = 0
}

inline store_claim(gateway, arbiter) {
  HOLD_OF(arbiter, gateway) = HOLD;
  claims[arbiter] = claims[arbiter] | BIT(gateway);
  outdated[arbiter] = outdated[arbiter] & ~BIT(gateway)
}

inline erase_claim(gateway, arbiter) {
  HOLD_OF(arbiter, gateway) = 0;
  claims[arbiter] = claims[arbiter] & ~BIT(gateway);
  outdated[arbiter] = outdated[arbiter] & ~BIT(gateway)
}

// The total in the reply to a write counts expired claims too.
inline read_total(gateway, arbiter) {
#ifdef IGNORE_DISAGREEMENT
  seen[gateway] = seen[gateway] | (claims[arbiter] & ~BIT(gateway))
#else
  if
  :: replies[gateway] == 0 ->
     seen[gateway] = claims[arbiter] & ~BIT(gateway);
     seen_outdated[gateway] = outdated[arbiter]
  :: else ->
     disagreed[gateway] = disagreed[gateway] || seen[gateway] != (claims[arbiter] & ~BIT(gateway));
#ifndef IGNORE_SEQUENCES
     disagreed[gateway] = disagreed[gateway] || seen_outdated[gateway] != outdated[arbiter]
#endif
  fi
#endif
}

// A lease counts if it may have been valid when the read started.
inline list_peers(gateway, arbiter) {
  for (cursor : 0 .. GATEWAYS - 1) {
    if
    :: cursor != gateway && HOLD_OF(arbiter, cursor) + READ_DURATION(gateway) > ROUND_TIMEOUT ->
       seen[gateway] = seen[gateway] | BIT(cursor)
    :: else
    fi
  }
}

#define FITS(gateway) (COUNT(seen[gateway]) + 1 <= LIMIT_SHARE)

inline confirm_claim(gateway) {
  effective = effective | BIT(gateway);
  assert(COUNT(effective) <= LIMIT_SHARE);
  start_round(gateway, HOLDING)
}

// One request reaches one arbiter, and its reply reaches the gateway.
inline exchange_messages(gateway, arbiter) {
  if
  :: phase[gateway] != READING || READ_WRITES -> store_claim(gateway, arbiter)
  :: else
  fi;
  if
  :: phase[gateway] == WRITING -> read_total(gateway, arbiter)
  :: phase[gateway] == READING -> list_peers(gateway, arbiter)
  :: else
  fi;
  replies[gateway] = replies[gateway] | BIT(arbiter)
}

#define IN_ROUND(gateway) (phase[gateway] == WRITING || phase[gateway] == READING || phase[gateway] == RENEWING)
#define IS_ANSWERED(gateway, round) (phase[gateway] == round && HAS_MAJORITY(replies[gateway]))
#define MAY_ANSWER(gateway, arbiter) \
  (IN_ROUND(gateway) && !HAS_MAJORITY(replies[gateway]) && (voting & ~replies[gateway] & BIT(arbiter)))

proctype run_gateway(byte self) {
  do
  :: d_step { phase[self] == IDLE -> start_round(self, WRITING) }
#ifdef TIMED
  :: d_step { phase[self] == HOLDING -> start_round(self, RENEWING) }
#endif
  :: d_step { MAY_ANSWER(self, 0) -> exchange_messages(self, 0) }
  :: d_step { MAY_ANSWER(self, 1) -> exchange_messages(self, 1) }
  :: d_step { MAY_ANSWER(self, 2) -> exchange_messages(self, 2) }
  :: d_step {
       IS_ANSWERED(self, WRITING) && !disagreed[self] && FITS(self) ->
       lease[self] = LEASE - age[self];
       confirm_claim(self)
     }
  :: d_step {
       IS_ANSWERED(self, WRITING) ->
       lease[self] = LEASE - age[self];
       start_round(self, READING)
     }
  :: d_step {
       IS_ANSWERED(self, READING) && FITS(self) ->
       lease[self] = LEASE - age[self];
       confirm_claim(self)
     }
  :: d_step {
       IS_ANSWERED(self, RENEWING) ->
       lease[self] = LEASE - age[self];
       start_round(self, HOLDING)
     }
  // A decrease takes effect first, and then reaches any of the arbiters.
  :: d_step { self < RELEASING && phase[self] != IDLE -> release_claim(self) }
  :: d_step { phase[self] == IDLE && (voting & BIT(0)) -> erase_claim(self, 0) }
  :: d_step { phase[self] == IDLE && (voting & BIT(1)) -> erase_claim(self, 1) }
  :: d_step { phase[self] == IDLE && (voting & BIT(2)) -> erase_claim(self, 2) }
  od
}

// An arbiter removes a claim some time after it has expired. This model does so at the next tick.
inline advance_time() {
  byte arbiter;
  for (arbiter : 0 .. ARBITERS - 1) {
    for (cursor : 0 .. GATEWAYS - 1) {
      if
      :: HOLD_OF(arbiter, cursor) > 0 -> HOLD_OF(arbiter, cursor)--
      :: else -> erase_claim(cursor, arbiter)
      fi
    }
  }
  arbiter = 0;
  for (cursor : 0 .. GATEWAYS - 1) {
    if
    :: IN_ROUND(cursor) && age[cursor] == ROUND_TIMEOUT -> start_round(cursor, phase[cursor])
    :: IN_ROUND(cursor) && age[cursor] < ROUND_TIMEOUT -> age[cursor]++
    :: else
    fi;
    if
#ifndef IGNORE_EXPIRY
    :: lease[cursor] == 1 -> release_claim(cursor)
#endif
    :: lease[cursor] > 1 -> lease[cursor]--
    :: else
    fi
  }
}

// Storage holds the claims without their leases, so a restart renews them all. It also changes the group epoch, so the
// replies of every round and copy in progress are counted anew.
inline restart_arbiter(arbiter, keeps_storage) {
  restart_count++;
  for (cursor : 0 .. GATEWAYS - 1) {
    if
    :: keeps_storage && (claims[arbiter] & BIT(cursor)) -> HOLD_OF(arbiter, cursor) = HOLD
    :: else -> erase_claim(cursor, arbiter)
    fi;
#ifndef IGNORE_EPOCH
    start_round(cursor, phase[cursor])
#endif
  }
  for (cursor : 0 .. ARBITERS - 1) {
    sources[cursor] = 0;
    voting_sources[cursor] = 0
  }
#ifndef VOTE_WITHOUT_COPY
  voting = voting & ~BIT(arbiter)
#endif
}

inline copy_claims(arbiter, source) {
  for (cursor : 0 .. GATEWAYS - 1) {
    HOLD_OF(arbiter, cursor) =
        (HOLD_OF(source, cursor) > HOLD_OF(arbiter, cursor) -> HOLD_OF(source, cursor) : HOLD_OF(arbiter, cursor))
  }
  outdated[arbiter] = (claims[arbiter] | claims[source]) &
                      ~((claims[arbiter] & ~outdated[arbiter]) | (claims[source] & ~outdated[source]));
  claims[arbiter] = claims[arbiter] | claims[source];
  sources[arbiter] = sources[arbiter] | BIT(source);
  voting_sources[arbiter] = voting_sources[arbiter] | (voting & BIT(source))
}

#define NEXT(arbiter, offset) (((arbiter) + (offset)) % ARBITERS)
#define MAY_COPY(arbiter, source) (!(voting & BIT(arbiter)) && !(sources[arbiter] & BIT(source)))

proctype run_arbiter(byte self) {
  do
  :: d_step { restart_count < RESTARTS -> restart_arbiter(self, true); skip }
  :: d_step {
       restart_count < RESTARTS && rollback_count < ROLLBACKS ->
       restart_arbiter(self, false);
       rollback_count++
     }
#ifdef REPLY_BEFORE_SYNC
  :: d_step { restart_count < RESTARTS -> restart_arbiter(self, false); skip }
#endif
  :: d_step { MAY_COPY(self, NEXT(self, 1)) -> copy_claims(self, NEXT(self, 1)) }
  :: d_step { MAY_COPY(self, NEXT(self, 2)) -> copy_claims(self, NEXT(self, 2)) }
  :: d_step {
       !(voting & BIT(self)) && (HAS_MAJORITY(voting_sources[self]) || COUNT(sources[self]) + 1 >= RECOVERY_QUORUM) ->
       voting = voting | BIT(self);
       sources[self] = 0;
       voting_sources[self] = 0
     }
  od
}

init {
  byte index;
  atomic {
    for (index : 0 .. GATEWAYS - 1) { run run_gateway(index) }
    for (index : 0 .. ARBITERS - 1) { run run_arbiter(index) }
  }
#ifdef TIMED
  do
  :: d_step { advance_time(); skip }
  od
#endif
}
