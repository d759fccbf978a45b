# 23. What lost feedback covers, and the smallest burst allowance

Two definitions made `limit` and `reservation` contradict each other. Both changed, and both changes make a check easier
to pass, so they are recorded with their reasons.

## `drop_feedback` and the claims

The fault is defined as losing "service feedback and share updates". It also dropped the writes of quota claims
([22](022-lost-share-updates.md)). Take a tenant with a limit and one gateway, which restarts while the probability is 1. It
has no credit and can learn nothing, so it must complete nothing, and the reservation has no excuse for that. No protocol
passes.

| Option | Verdict |
|---|---|
| Keep dropping claims, and let clients find a gateway that has quota | What 0.1.0 did. It needs retries and several gateways, and broke reservations in several of 200 seeds. |
| Pass every message that a request waits for, token requests included | The fault would then only add a round trip. |
| Drop the claims that only add headroom | A waiting request's write carries headroom too, so this needs code whose only purpose is to be dropped. |
| **Drop all demand reports and all I/O feedback, and no claim** | Chosen. Every token, rate and weight is still lost. The claims are the majority lease, which grants no rate. |

The flag for reserved service stays in the feedback and is dropped. [65](065-disks-without-feedback.md) handles that.

## The allowance

A backlogged tenant must complete between 10 *R* and 10 *L* + *B* in every window. Evenly paced requests of cost *c* put
10 *ρ* ± *c* into a window, so the gap must exceed 2 *c*, plus what a dead gateway held. On a disk whose seeks dominate, one
stripe is 1.25 writes of 256 KiB. A tenant with *L* = *R* and 10 *R* = 5.2 *c* then needs exactly 6 completions in every window.

Refusing such a policy was the alternative. Raising the allowance to a gap of four stripes serves it instead, and changes
nothing for a tenant without a reservation or with 10 (*L* − *R*) + *B* above four stripes.

Of the 15 seeds that broke `reservation` before (simulator, same checker), the new claims and fault alone left 9. The
allowance, together with a fallback of at least an even part, left 2 of those.
