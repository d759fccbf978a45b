// The tokens of docs/developers/scheduling.md, for one tenant and one gateway's sessions. spec/share.pml shows that the claims of
// all holders fit the limit. This model shows that the broker's account covers the gateway's replies: in no window do more of them leave the
// gateway than the claim allows, although messages are lost, repeated and late, sessions expire, the broker restarts, and replies leave long after their charge.
//
// Time passes in ticks. The network keeps any one earlier request and reply, and delivers each any number of times. The account stands for the
// broker's and its successors'. A gateway whose session has expired reports its unsent replies as a debt, and MAX_DEBT_DELAY bounds the time
// that this takes. Like the lease of a claim, it must be shorter than a window.
//
// check: -DCAPACITY=1
// planted-bug: -DCAPACITY=1 -DLEASE_FROM_REPLY
// planted-bug: -DCAPACITY=1 -DSETTLE_AT_SPEND
// planted-bug: -DCAPACITY=1 -DFORGET_AT_EXPIRY
// planted-bug: -DCAPACITY=1 -DNO_DEBT
// planted-bug: -DCAPACITY=1 -DNO_INCARNATION

#define WINDOW 3
#define LEASE 2
#define MAX_DEBT_DELAY 1
#define MAX_TOTAL 2
#define MAX_SESSION 2
#define MAX_INCARNATION 3
#define MAX_TIME 7

typedef Totals { byte spent; byte sent; byte returned }

byte time;
byte completions[WINDOW];  // By age, of the replies that have left the gateway.

// The gateway.
byte session = 1;
byte incarnation;
byte lease_expiry;
byte granted;
Totals own;
byte debt_deadline;  // 0 if the broker knows of all debts.

// The broker.
byte recorded[WINDOW];  // By age.
byte broker_session;
byte broker_incarnation;
byte broker_expiry;  // 0 if there is no session.
byte broker_granted;
Totals seen;
byte lost_count;  // The unsettled tokens of a broker that has restarted. Its claim counts them until `lost_expiry`, and for a window more.
byte lost_expiry;

// The network.
byte request_session;
byte request_incarnation;
byte request_time;
Totals request;
byte reply_session;
byte reply_incarnation;
byte reply_expiry;
byte reply_granted;

#define UNSETTLED (broker_granted - seen.sent - seen.returned)
#define SUM(counts) (counts[0] + counts[1] + counts[2])
#define HAS_ROOM (SUM(recorded) + UNSETTLED + lost_count < CAPACITY)
#define MAX(first, second) (first > second -> first : second)

#define SHIFT(counts) counts[2] = counts[1]; counts[1] = counts[0]; counts[0] = 0

inline end_broker_session() {
#ifndef FORGET_AT_EXPIRY
  recorded[0] = recorded[0] + UNSETTLED;
#endif
  broker_expiry = 0; broker_granted = 0; seen.spent = 0; seen.sent = 0; seen.returned = 0
}

inline end_gateway_session() {
  own.spent = own.spent - own.sent;
  debt_deadline = (own.spent > 0 -> time + MAX_DEBT_DELAY : 0);
#ifdef NO_DEBT
  own.sent = own.spent;
  granted = own.spent;
  debt_deadline = 0;
#else
  own.sent = 0;
  granted = 0;
#endif
  session++; incarnation = 0; own.returned = 0;
  lease_expiry = time + LEASE  // A session that gets no reply also ends.
}

#ifdef NO_INCARNATION
#define MATCHES(first, second) true
#else
#define MATCHES(first, second) (first == 0 || first == second)
#endif

#define HAS_BALANCE (granted > own.spent + own.returned)
#define IS_KNOWN (broker_expiry > 0 && broker_session == request_session)
#define HAS_EXPIRED (lease_expiry > 0 && time >= lease_expiry)

byte unsent_count;

active proctype model() {
  do
  :: d_step {
       time < MAX_TIME && !HAS_EXPIRED && (debt_deadline == 0 || time < debt_deadline) ->
       time++; SHIFT(completions); SHIFT(recorded);
       if
       :: broker_expiry == time -> end_broker_session()
       :: else
       fi;
       if
       :: lost_expiry == time -> recorded[0] = recorded[0] + lost_count; lost_count = 0
       :: else
       fi
     }

  // The gateway.
  :: d_step { HAS_EXPIRED && session < MAX_SESSION -> end_gateway_session() }
  :: d_step { HAS_BALANCE && time < lease_expiry -> own.spent++; unsent_count++
#ifdef SETTLE_AT_SPEND
       ; own.sent++
#endif
     }
  :: d_step { HAS_BALANCE -> own.returned++ }
  :: d_step {
       unsent_count > 0 && !HAS_EXPIRED ->
       unsent_count--; completions[0]++;
       own.sent = (own.sent < own.spent -> own.sent + 1 : own.sent);
       assert(SUM(completions) <= CAPACITY)
     }
  :: d_step {
       !HAS_EXPIRED ->
       request_session = session; request_incarnation = incarnation; request_time = time;
       request.spent = own.spent; request.sent = own.sent; request.returned = own.returned
     }
  :: d_step {
       reply_session == session && !HAS_EXPIRED && MATCHES(incarnation, reply_incarnation) ->
       incarnation = reply_incarnation;
       granted = MAX(granted, reply_granted);
#ifdef LEASE_FROM_REPLY
       lease_expiry = time + LEASE
#else
       lease_expiry = MAX(lease_expiry, reply_expiry)
#endif
     }

  // Another gateway gets a token, and spends it at once.
  :: d_step { HAS_ROOM -> recorded[0]++; completions[0]++; assert(SUM(completions) <= CAPACITY) }

  // The broker. It keeps one session, so a new one waits for the end of the last.
  :: d_step {
       request_session > 0 && broker_expiry == 0 && broker_incarnation < MAX_INCARNATION && MATCHES(request_incarnation, 0) ->
       broker_session = request_session; broker_incarnation++; broker_expiry = time + LEASE
     }
  :: d_step {
       broker_expiry > 0 && lost_expiry == 0 ->
       lost_count = UNSETTLED; lost_expiry = broker_expiry; broker_granted = seen.sent + seen.returned; end_broker_session()
     }
  :: d_step { broker_expiry > 0 && broker_granted < MAX_TOTAL && HAS_ROOM -> broker_granted++ }
  :: d_step {
       IS_KNOWN && MATCHES(request_incarnation, broker_incarnation) && request.sent >= seen.sent && request.returned >= seen.returned ->
       broker_granted = MAX(broker_granted, request.spent + request.returned);
       recorded[0] = recorded[0] + request.sent - seen.sent;
       seen.spent = request.spent; seen.sent = request.sent; seen.returned = request.returned;
       debt_deadline = (request_session == session -> 0 : debt_deadline);
       broker_expiry = time + LEASE;
       reply_session = request_session; reply_incarnation = broker_incarnation; reply_expiry = request_time + LEASE; reply_granted = broker_granted
     }
  od
}
