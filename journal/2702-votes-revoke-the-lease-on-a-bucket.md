# Votes revoke the lease on a deleted bucket (J7)

**Found by** the review of the leases of 0.7.0. If a hypervisor stopped the clocks of a gateway and of the nodes while DeleteBucket waited for the leases, that gateway then acknowledged PUTs to the deleted bucket for up to 250 ms.

## Cause
The only evidence against a lease was a clock: the gateway's, or a node's that had gained on it. But the nodes know more. They have served DeleteBucket's last listing.

## Options
| Option | Verdict |
|---|---|
| Read the bucket after every commit | Built and reverted ([2517](2517-four-attempts-that-failed.md)): it bounds a bucket's writes by one group. |
| A counter for each tenant at each node | Every gateway thread would keep one value for each node and tenant. |
| The node delays such votes until the lease has ended on its clock | The first PUTs to a recreated bucket would wait up to 275 ms. |
| Treat the vote as a stalled clock | One tenant could void the leases of all others. |
| **A flag in the vote, for 275 ms on the node's clock** | It needs no counter, because a node whose clock has run longer shows the stall by that clock. |

## Fix
The last listing has a `revocation_duration`. For that long, a node sets `revokes_leases` in its votes for keys of the listed range, and the gateway thread then drops that tenant's leases.
A commit quorum meets the listing's quorum. So the listing shows the object, or the PUT's check after its commit reads the bucket. `spec/bucket_lease.pml` fails without the flag, and without the comparison of clocks.

Both fields are appended, and their defaults mean the earlier behavior, so they need no finalization.

## Cost
One byte in each vote, and one search of a usually empty map for each vote and each check of a bucket; not measured. No further call, except for a tenant that writes to a bucket's name within 275 ms of that listing.

## What remains
Lookups carry no flag. With all those clocks stopped, a read can still take the deleted bucket for an empty one (`KnownIssueFrozenCluster.*`), and the leases on ACLs and CORS rules rest on clocks alone.

## Test
`FrozenClusterTest.RefusesAPutToTheDeletedBucket` was an expected failure. It now requires `NoSuchBucket` at each of its 50 times of the freeze, and fails without the flag. Clocks cannot be stopped for real processes here.
