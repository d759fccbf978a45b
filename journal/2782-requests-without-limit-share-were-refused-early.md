# Requests without limit share were refused after 200 ms (class-early-slowdown)

**Found by** the independent check of the clients. After a pause of the nodes, or while each of three gateways missed two nodes, about 17% of a limited class's requests got `SlowDown` within 1.4 s, although a throttled request waits up to 10 s.
A tenant's limit had this bug in 0.7.0. A class got it when its limit began to use claims.

**Cause.** The sequencer releases a request by the limit's rate, and the claim then confirms it. If the two disagree, the released request waited for two latency allowances and was refused.
The wait is short because a released request has room in the gateway's window, and because all that wait would start together.

| Option | Verdict |
|---|---|
| Wait until the refusal time | Not built. One tenant's waiting requests would fill the window of all others. |
| **Return the release, and queue the request again** | Chosen. That is what a client's retry did, without the error. The refusal time stays the first one. |

**Cost.** The request goes to the end of its tenant's queue, so later ones pass it. The same six of the 45 small `realistic` seeds in 110101-110150 break a promise with and without the fix. [2624](2624-the-campaign-by-cause.md) blames this cause for seed 110116, but its margin does not change.

**Test.** `LimitTest.RequestsThatLackLimitShareAfterAPauseOfTheNodesWaitForIt` fails without the fix. The check's script had 177-218 refusals, and now has none: for a class in a partition and after a pause, and for a tenant.
