# A dead gateway's proposal blocked the conditional writes of its key

**Found by** the independent check of 0.5.0's register ([505](505-expired-proposal-blocks-its-key.md)), and by a later check of the core on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| After `write_timeout`, 503 while any member was down | An expired proposal was dropped only if all nine lacked it. | Seven suffice, if their maps have its expiry. Reads, write-backs and merges then treat it as abandoned, now also if it is a delete. |
| After four disks had been replaced one by one, 503 until `write_timeout` | Repair knows only committed records. The next writer had to finish the proposal, and could not restore its shards. | It replaces a proposal that is older than a member's tenure, if the restoration fails and 7 [fenced](720-a-fence-against-late-commits.md) members lack it. |

The second proposal's writer may still be running, so a failed restoration alone proves nothing. Its commit therefore carries its ballot,
which later fences refuse, and it needs a new ballot in each group epoch. This applies only to records older than a tenure: fencing all
commits would let every new ballot preempt a decided write.

Dropping such a proposal without trying to restore it would be as safe among upgraded processes, but a gateway of 0.5.0 obeys no fence.
No model covers the replacement.

**Cost.** The first write after the loss takes up to 2 s longer.

**Tests.** `AcknowledgementTest.AnExpiredProposalDoesNotBlock...` and `AProposalWhoseShardsWereLost...`. Both failed before.
