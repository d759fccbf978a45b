# 22. Serving limited tenants while share updates are lost

## Problem

`double-dip.toml` loses all share updates for 10 s. In the simulator at 60 nodes, saturating tenants with a limit of 519
units/s and a reservation of 346 fell to about 250, and small tenants waited for the fault to end.

## What cannot be done

Without messages, a gateway may complete only what it has claimed, and the claims sum to one limit. Load that moves to
one of *G* gateways therefore gets its reservation only if the limit is *G* times larger, and a restarted gateway gets
nothing. Exempting the claims from `drop_feedback`, or carrying them in lease renewals, would avoid that, but would only
weaken the fault. The same goes for moving the `reserved` flag out of the feedback. None of these was built.

## Changes

One seed each. Changes that were measured together share a row.

| Cause | Change | Before | After |
|---|---|---|---|
| A frozen claim could be shallower than one request, and a gateway without quota held requests that another could serve | Depth slack in proportion to limit − reservation. After 8 ignored transmissions the gateway answers "unavailable", and the client moves on. | 200-450 units/s | 230-540 |
| A weight near zero put a tenant's tag so far ahead that it got no spare service for 35 s | A gateway's weight is at least half an even part | 951 spare units of 4,211 | `weight` held |
| The fallback kept its debt as a time, computed at a fraction near zero | Keep the amount, and allow a light tenant three requests | | Not measured alone |

Wrong guesses:

- One request waited 4 s in every run. The fallback's debt was blamed, and fixing it changed nothing. The next guess was
  a stale peer count of zero, which turned failover off. Failover now uses the claims' list of gateways; that this was
  the cause is not confirmed.
- Depth slack for tight tenants too. It improved one seed with lost updates from −12% to −3%, and worsened one with a
  dead gateway from −0.4% to −16%. Gateways die more often, so it was taken out.

## Traffic

A quarter of the pool groups and half of the claim groups, and reads sent first to the 5 members that acknowledged the
write: 78,000 messages/s became 41,000 at 600 nodes. The 14% of requests that wait did not change.

## Not done

Claims are still in memory only. A durable list of the gateways that hold claims would let restarted members vote once
all of those have written again, at one sync per gateway start. It would not help when the gateways restart too.
