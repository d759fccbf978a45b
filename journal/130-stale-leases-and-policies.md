# 130. Stale leases, stale policies and abandoned writes

Three faults in which a process acted on something from before an outage. All figures are from the simulator, one run each.

## A resumed member renewed a dead gateway's lease

In `qos_campaign` seed 202, a tenant whose limit equals its reservation was 14% short. One gateway completed nothing for
6.7 s. I first guessed unfair division of a full quota, and then a grant with a long delay. Printing each confirmation
showed that the other gateways' claims summed to 115%. A member had been paused with a gateway's write in its socket. The
gateway died, and the member applied the write 8 s later. Readers take the latest expiry of any member, so the dead
gateway's whole claim counted for another window.

| Option | Verdict |
|---|---|
| Readers ignore one member's expiry | Unsafe: two majorities may share only that member. |
| Date the write back by the pause | Unsafe for a write that was sent at the end of the pause. |
| Renew an expired lease only with a nonce from the member | Also covers delays in the network, for one more round trip. Not built. |
| **Refuse writes and reports for 20 ms after a pause of 400 ms** | The seed holds. A refusal is a lost message to `spec/share.pml`. |

The stale messages had hidden two other faults.

- They renewed all gateways' leases at once. Without them, the first gateway to return counted itself alone and took the
  whole queue budget: 12,006 queued requests instead of 7,503. The count now does not fall in a lease's first 1.25 s.
- They used up the pool's catch-up. Without them, the greedy tenant of `pause-storm.toml` at 40 nodes exhausted its quota.

| Change, each on top of the last | Seeds of 8 that break |
|---|---|
| Count the grants of the first report after a silence as a burst | 5 |
| Forgive only tokens that were spent before the previous report | 3 |
| No catch-up in the fallback unless the quota was exhausted | 4 |
| Apply the guard on bursts before the spare grant, because returned tokens bypassed it | 2 |
| Bound the catch-up by the limit's slack | 2 |
| The guard's depth is *B* instead of *B* + *c* | 0 |

## A gateway missed a lower limit

A limit fell to 30% while a gateway was cut off. The gateway regained its lease about 1 s before it got the tenant table.
Claims are fractions of the quota, so the tenant passed its limit by 9.3%.

Claims could carry their scale, which is exact but changes the stored format. Waiting for a controller after every lapsed
lease would stall tenants while the controllers are down. Writes now carry the tenant table's version. A gateway that
regains its lease waits only if another has a newer table, and for 2 s at most. The scenario holds in 4 seeds of 4.

## Writes of closed connections

After a gateway's pause, it served 43 writes whose client had reconnected and sent them again. They took 10% of a tight
tenant's window, which ended 6% short. Only gets were cancelled when a connection closed. Puts and later stripes now are
too, once none of them is committing.
