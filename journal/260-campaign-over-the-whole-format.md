# A campaign over the whole format

## Problem

The old generator grew up with the fixes, and the suite ran hand-picked seeds that passed. It reported about 1% of seeds broken,
where the throwaway generator of entry 111 found 7%. Scenario tests hid failures too: one pooled three seeds for a percentile, two
asserted only the promises that held, and `sold-out.toml` had moved from 8 ms disks to 4 ms.

## Decision

One generator draws every key independently: 9-30 nodes of 1-12 disks, 1-16 gateways, both protocols, weights of 1-16, groups of up
to 150 tenants, and every action. 40% of the seeds are 72-79% reserved; about 15% each have a brownout, a mass pause or lost
feedback. It leaves out no tenant set, and only those fault schedules that destroy the data of more than two nodes. Disks get slower
as they get more numerous, because CPU time follows the I/O rate, so few of them are under 2 ms. Each seed runs in a process of its
own, so a failed assertion costs one seed.

Every simulated run in the suite is checked for every promise against one list, and an unexpected pass fails too. A list of seeds
to skip would not notice a second promise breaking in a listed seed. A bound on the count would let one fix pay for one regression.

## The count

Simulator, size scales 1,024 and 4,096, seeds 1-200, commit 88c31cd: the policy of 0.3.0 under the checkers of entry 261.
**100 of 200 seeds break a promise**, and 73 do apart from `limit`. None was refused, and none crashed.

| Promise | Exercised | Broken |
|---|---|---|
| `saved` | 194 | 0 |
| `answered` | 200 | 0 |
| `reservation` | 191 | 44 |
| `limit` | 117 | 45 |
| `repair_floor` | 73 | 3 |
| `degraded` | 50 | 16 |
| `weight` | 58 | 20 |
| `overload` | 54 | 5 |
| `isolation` | 24 | 3 |

I traced none of these singly. Most breaks of `limit` are small tenants, which fits the burst allowance of up to four stripes that the
product gave itself and the checker no longer shares. An earlier form of the generator, without S3, listings or network delay,
broke `limit` in 0 of 30 seeds under the old checker and in 5 under the new one.

## Cost

The first version drew up to 12,000 I/Os per second and cost 8 s of CPU per seed. Up to 6,000 cost about 5 s. With S3 and listings,
and on a heavily loaded machine, the 200 seeds averaged 12 s, which misses my aim of a few seconds. The tail is long: seed 160 took
about 4 minutes, because a saturating tenant on 25 keys gets 70,000 merged reads per second from 52 disks. I kept such tenants.
The suite runs 15 seeds.
