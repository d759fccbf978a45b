# Frozen members, replaced processes and chosen secrets

## Problem
[1605](1605-the-membership-lease.md) left two ways to a stale read, and [1622](1622-obsolete-controllers-and-chosen-secrets.md) one way to guess a secret. Each had a fix left to try.

## Five members whose clocks were stopped
| Option | Verdict |
|---|---|
| The gateway compares each node's clock with its earlier samples | A gateway without a sample, such as a new one, learns nothing. It would have to distrust every node for one heartbeat after the first contact, and after each idle minute. Not built. |
| The gateway has a lease too (chosen) | One call per gateway thread and second. A stale read now needs six stopped clocks instead of five. |
| Every read asks seven members, or a controller | Needs no clock at all, and 40% more lookups. Not built. |

The gateway's lease alone was the design of [1081](1081-a-lease-for-reads.md), which one stopped clock defeats. It needs a second rule: a gateway with a valid lease
must not count the lease of a node that is down in its map (`TRUST_DOWN_MEMBERS`). My first version checked both when a reply arrived, and the model refuted it:
by then the gateway can have a new lease and a map in which the nodes are up again, while its read still has the old epoch (`TRUST_WITH_LATER_MAP`). A lookup now checks when it sends.
The cost is that a gateway which is cut off from the controllers asks seven members. It knows that beforehand, so it now asks them in one round.

## Processes that run on after their replacement
The earlier attempt delayed the registration at the leader. That failed a test in which a write sends its shards to nodes that have just been emptied, and it did not cover copies of volumes.
What must wait is the vote, not the registration. And the merge already counts the members that answer in the new epoch, which is the count that the leader lacked.
So the rule moved into the merge, and the leader's rule for other addresses was deleted.

| Evidence that the earlier process has ended | Verdict |
|---|---|
| The same address, or the same volume | A platform can reassign the one and copy the other. |
| None: every start waits | Every restart of a cluster takes 5.5 s longer. |
| A mark that a clean shutdown stores | Does not cover a crash. |
| The same lock: the kernel's boot id, and the directory's device and inode (chosen) | Covers every restart but a reboot, which takes longer than the wait anyway. |

A process stores its lock only once its own wait has ended. Otherwise a second restart would end the wait for the first process (`STORE_HOLDER_AT_ONCE`).

## Chosen secrets
1622 rejected a refusal at the start because every operator would have to rotate the secrets under 0.6.0 first. But the finalization required that rotation anyway, and the upgrade can be the last
of its three restarts as well as the first. So the number of restarts is the same. The refusal is now one check in the function that loads a secret file, and it replaces a guard in each process,
a message, and a rule in the controller. The random secret of a local cluster of 0.6.0 cannot be told from a chosen one, so `cluster up` replaces it.
