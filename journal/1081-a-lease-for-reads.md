# A lease for reads against the drain of partitioned nodes

The stale reads that journal 944 left are still open (`KnownIssueDrain`). This attempt shows that a fix exists.

## Cause
A read needs five members and a salvage three, so the two sets need not intersect.

## The attempt
A lookup or listing accepted five members only if they were up in a map that the leader had confirmed within 5 s. The long poll of the map gave that confirmation, so no message
was added. Otherwise it needed seven answers in its group epoch, which include one of any three survivors. The planner gave a node up only after 5 s of downtime.

The test then had no stale read, the old side refused a listing, and the new side took writes. Seeds 1 to 60 of the fault campaign passed.

## Why it is not included
Without a leader, reads stop at three missing members instead of five. Any fix has that cost, because such a gateway cannot tell its situation from the partition. But two tests,
`AcknowledgementTest.AGatewayWithoutControllersNotices*`, read in that state, and need replacements that are as strict.

## Two leaders on copies of etcd
The lease does not help `KnownIssueCopiedEtcd` (journal 941). That leader receives the same messages as after the real loss of the majority, where it must accept the drain.
So it cannot refuse, and only a recovery that keeps the drains of an abandoned history could help. I have not tried that.
