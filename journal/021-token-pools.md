# 21. Reservations across gateways: token pools on one node

## Problem

A backlogged tenant must get its reservation in every window, and no more than a small margin above it. Dividing the
rate by demand fails for small tenants: at 3 requests/s on 64 gateways each serves one request in 21 s, and the window
sum depends on their phases. It also lags when load moves.

## Decision

Too many reservation tokens for a moment harm little, and too few break the promise. So this part needs no quorum. One
node keeps a pool and schedules grants like an ideal server. Any node can take over at once, and a gateway without an
answer serves itself. Running the pool on all nine members was rejected by counting: nine times the messages, and
replicas that diverge after each lost one.

## What the simulator found

50 to 58 tenants of 1 to 2,000 units/s on 4 gateways, with no spare capacity, even or moving load, and requests of 1 or
16 units. "Window" is the worst window over the reservation. One seed per row, so small differences are noise. Changes
made together share a row.

| Symptom | Cause | Change | Before | After |
|---|---|---|---|---|
| 40 units/s, mixed sizes: low window | First guess: leftover tokens at waiting gateways | Return them with the next request | 0.963 | 0.983 |
| The same | Grants 500 ms ahead were for requests that had timed out by then | Grant 100 ms ahead | 0.983 | 1.018 |
| Owner and successor paused: late requests | Two timeouts in sequence; the resumed owner charged tokens that another had granted | Probe all members at once; mark a change of owner | 326 ms | under 100 ms |
| Owner restarts every second: excess service | Each new pool started full | Gateways pass on the debt (with the row above) | 1.19 | 1.08 (1.055 is the margin) |
| 3 units/s with 16-unit requests and a limit | A request needed tokens of both a limit and a reservation pool, and gateways held one kind each | The second pool covers only limit − reservation | 0.33 | 1 or more in most runs; 0.80 remains in some |
| Limit = reservation, moving load, owner resumes: 0.6 s stall | The owner's totals were stale, so idle gateways took all quota as headroom | Ignore a new owner's totals for 600 ms | 0.97 | 1 or more |
| All updates lost: excess service | Each gateway's growing backlog raised its fraction against frozen peers | Freeze the own demand too, unless it quadruples | 1.20 | under 1.08 |
| 1.8 s burst after an outage, then a stall | Every gateway with a backlog collected a pool's depth | Ask for the backlog only when tokens are what it waits for | 0.98 of the limit | over 0.99 |

The stall after the owner resumed was first blamed on stale claims and then on the fallback's credit. Neither change
moved it. Printing the completions per 200 ms showed it in one run.

## What remains

Tenants at 40 units/s with 16-unit requests still have windows of 0.99 under faults, and 0.96 on 64 gateways if their
limit equals their reservation: the two promises are then only 2.5 requests apart. At 1 to 3 units/s one such request is
5 to 16 s of the reservation, and a window can lack it. With all updates lost for 10 s, moving load got 0.32 to 0.46.
