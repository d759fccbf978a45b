# Issues of membership and catching up that stay open

## Attempts that failed
| Row | Attempt | Result |
|---|---|---|
| F9: a key whose write a zone's loss has interrupted is unreadable for 6 s | Return an unconfirmed record from six members (1564f9f1, reverted) | The key became readable, but `NoReadReturnsItFromSixRestartedHolders` failed. Three members then lack a value that was read. That is what marks a record as [abandoned](2000-three-losses-revived-an-interrupted-write.md), and a salvage from those three loses it. 120 seeds of the part `interruptions` did not reach that loss. |
| The repair of three nodes waits for `mass_failure_timeout` | Count three nodes as independent failures (558e56df, reverted) | The repair started, and `ThreeOfFourteenNodesAreAMassFailure` failed. Three nodes are a zone or rack of a small cluster, whose outage must cost no rebuild. The row would also return with four. |

For F9, the earlier value cannot be returned either: the members have overwritten its record, and a reader may have seen the new one on seven. Since [2594](2594-writes-waited-for-a-joining-members-copy.md), the wait at least no longer includes the copy of the records.
The part `zones` still reaches the related limit, an interrupted write beside five remaining members, in 1 of seeds 100 to 279.

## Not attempted
| Row | Reason |
|---|---|
| The ninth shard with eight nodes that have space | It could only join another shard on one node. The worst loss of three nodes would still leave five shards. |
| No repair, and no restart of a node, without controllers | Both need a new epoch, which only a majority of etcd can commit. |
| J24: five or six members serve no read without a leader | That is the [membership lease](1605-the-membership-lease.md). Without it, such a read can be stale. |
| J24, J25: ListParts, revocations and the conditional writes of a fenced key beside three silent members | They need seven members, as a write does. |
| A drain beside over 4,096 lost objects of one group | It takes four losses. Hashes instead of keys would only raise the bound. |

## An untraced lead
One overloaded run of 75 nodes ended with "repair stopped while node 11 lacked shards of 1 groups". Its record is gone, and it was not reproduced. By the code, it need not have stopped: the benchmark gives up after 15 s without progress,
and a member with over 4,096 missing keys doubles its pause after each pass with errors, up to nine times the pass's duration.
