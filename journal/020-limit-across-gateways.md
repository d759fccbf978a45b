# 20. A hard limit across gateways without a leader

## Problem

A tenant may complete 10 s × limit + one burst in any window, through any fault. A tenant below its reservation may be
only 100 ms late, also while a node dies or pauses. The smallest burst is one stripe, so it cannot be divided.

## Options

Only the last was built. The others were rejected by reasoning, and their figures are arithmetic.

| Option | Why not |
|---|---|
| An owner with a role lease hands out rate and burst | A paused owner blocks new shares until its role lease ends. A role lease under 100 ms would flap on a loaded machine. |
| An owner without a lease that replicates each decision (Paxos) | No gap, and scalar replies. But takeovers after 20 ms duel under CPU load, and it needs a state transfer for each. |
| Each member grants independently, and a gateway uses what 5 granted | That works for mutual exclusion and not for sums: the gateways can use 9/5 of the limit. |
| Claims on a rate and a bucket depth, whose sums are bounded | Each gateway repays its debt at 1/64 of the rate. For 600 units/s at 56% load on 64 gateways, the mean debt is about 416 units of a 600-unit burst, against 6.5 for one bucket. |
| The same plus a common bucket at the members | It drains at the limit less all claimed rates, which no single member knows, and extrapolating a rate from a delayed message is unsafe. |
| Tokens only, without standing claims | Safe and simple, but a tenant stops within one burst once updates are lost. |
| **Claims on the window sum** | Chosen. |

The promise is a sum over 10 s, and a sum splits by gateway where a bucket's level does not. So safety is one
inequality over scalars. It also multiplexes better: in the example above a gateway's headroom is up to 50 units instead
of 9. Claims alone would allow 11 s of work at once and then silence, so [token pools](021-token-pools.md) do the pacing.

The claim's second number, the depth, exists for one reason. Without it a dead gateway's claim must count in full for
10 s, and a tenant whose limit equals its reservation would stop for 12 s. With it, the simulator shows that tenant 1.7 s
behind an ideal server after the gateway with all its load dies.

## Wrong guesses

- **One round trip per increase**, with the write returning the others' claims. Any two majorities intersect, but three
  need not: A sees B, B sees C, C sees A, and each finds that two claims fit. It is the planted bug `READ_WITH_WRITE`.
- **Members hold a claim for one lease.** A slow reader can ask one member before a renewal arrives and another after its
  copy expired. The hold must include the read's timeout (`HOLD_FOR_LEASE_ONLY`).
- **A new member waits one lease.** It also lacks dead gateways' claims, which matter for 10 s more. Waiting 12 s would
  let a rolling restart take the majority away, so a new member copies the claims from 5 others. The wait remains when
  there are not 5. Writing claims to disk would remove it, at the price of a sync in every increase.
- **The largest claim that any member reports** is safe and needs no versions, but a member that was paused reports old
  ones. Readers now merge by sequence. The change was made to cure a window of 0.97 after a pause, and did not: the cause
  was in the pools.

## Evidence

spin, exhaustive: 3 gateways without time, 3.5 million states; 2 gateways with leases and a restart, 3.0 million. All
five planted bugs are caught. In the simulator, with each of four gateways cut off from the others' pool owner so that
each paces itself at the whole limit, the worst window is within the bound. So it is in 600 seeds of random crashes,
pauses, partitions, loss, reordering and member replacements, after each of which the tenant regains its rate.

## Cost

An increase costs 36 messages, shared by the tenants in its batch, and its replies grow with the number of gateways.
`docs/shares.md` has the measured traffic. It is small for large tenants and significant for thousands of tiny ones.
Untried: sending reads only to the 5 members that acknowledged the write (28 messages), and a longer batch interval on
slow disks. Runs of the benchmark with 64 gateways at 2 million requests/s did not finish in 8 minutes on a busy machine.
