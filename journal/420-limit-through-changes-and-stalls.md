# The limit through raises, stalls and late replies

**Problem.** Seed 10101 broke `limit` by 3.1% (2.4% on an earlier build), and a run of 600 real nodes once by 1.4%. All other
figures here are from the simulator.

## A raised limit

The guess of entry 241 was right. Claims and history are fractions of the quota, so a raise made the whole new quota available
at once, although most of the window lay under the old limit. Pacing hid that unless the tenant was catching up, as after a
gateway's death.

| Option | Result |
|---|---|
| Judge such a window by the higher limit | The promise can be read so, but the product can keep the stricter reading. Not done. |
| Let the quota grow over 10 s, and keep the fractions | The rate then grows over 10 s too, which breaks a raised reservation. Not built. |
| **Let it grow over 10 s, and keep the prices** | Chosen. Each gateway's quota is at most the true one, so the fractions still add up. |

Of 60 random runs with a changed limit during or near a gateway's outage, 9 broke `limit` before all changes of this entry, and 0 or 1 after,
depending on the build. That one is a *lowering* 0.3 s into a catch-up burst, by 0.8% (see below).

The messages are unchanged. **A gateway that starts within 10 s after a raise does not know the old limit.** The claims then
bound the window by the new limit, and only pacing keeps the stricter reading. Closing that needs the old limit in the stored
tenant table. After a lowering, a burst that preceded it can break the stricter reading too, and nothing can undo that.

## The 1.4%

That run left no record, so this is inference. Two holes fit it, and each now has a test that failed before:

- A completion got its time when it was charged, and the reply left at the end of the event loop's pass. A stall in between moved
  the reply into a later window: 11,820 units of 11,000. A completion now counts in every window until a timer has seen the pass end.
- The margin for late replies was an amount, 50 ms of the limit. Completions that leave the window together are replaced
  together, so no amount covers them: 11,070 of 11,000 with up to 200 ms of delay. The margin is now a time, 4 to 250 ms, from
  the part of the allowance that the reservation does not need. A client that lags by more can still see too much.

A time has a price: for that long, the window lacks what has left it. With the limit equal to the reservation and one outage, 2 of 30
runs broke `reservation` with a margin of 210 ms, and none with 4 ms (4 before this entry's changes). So the margin is a time only as
far as the limit exceeds the reservation, and otherwise an amount. The dip remains for other tenants, and breaks no promise: seed 16 of
`LimitCampaignTest`, beyond the eight that run by default, ends inside one, at 8,000 of an expected 9,000 units.

**Wrong guess.** The first versions of these tests passed on the old code. They relied on giving each gateway its own sequencer,
which has not defeated the pacing since sequencers grant only the shares that they hear. `quota_client_test.cpp` uses no sequencer.
