# Repair used the tenants' timeouts

**How it showed.** On 600 nodes with saturated links, only 56% of repair's I/O restored data.

**Causes.** A repair read is queued for seconds, but two timeouts were those of a tenant's read.
- One ping that was late by two I/O times replaced a read. Three such pings failed the stripe, and discarded what had arrived, while the sources went on reading.
- A source that answered 40 ms after six others was not used. Gateways avoid the same nodes, so those had the idlest disks.

**Change** (a61ad944). A source may be silent for the expected duration of the reads, up to 2 s. It gets a quarter of that duration to answer. A stripe without a replacement waits while the silent node is up and its connection is open.

The [small model](2400-where-the-time-of-a-repair-goes.md#the-model) with disks of 16 ms, and six nodes behind a link with a round trip of 60 ms and 20% loss:

| | Seeds | Half of the slots, s | 90% | Last | Stripe-read p99, ms |
|---|---|---|---|---|---|
| Before | 2 | 18.4 | 24.1 | 26.2 | 609 |
| The longer silence, with entries 2400 and 2401 and the weighted writes of 2403 | 1 | 17.7 | 22.1 | 25.2 | 608 |
| **And the longer wait for answers** | 3 | 15.6 | 19.6 | 23.8 | 636 |

That link wasted too little I/O to show. In the test, with 50% loss at the target, 4.5% was wasted before, and none is now. The next run on 600 nodes, which no longer collapsed, wasted under 1%.

**Wrong guess.** I expected a ping for each waiting read every 128 ms, or 75,000 per second on 600 nodes. A count showed no difference: a node that has answered one ping gets no other until the next call.

**What lost.** A node that had missed a write read the shard straight from the substitute, with one call instead of ten (d83ac448). But a write that avoids one member stores eight shards and no substitute, so the slow nodes
decode as before. They make 15 calls for a shard, of which 9 ask for quotes.

**Tests.** `RepairTest.RepeatsNoReadsWhileTheLinkOfTheTargetLosesPackets` and `.ReadsFromADistantNodeIfItsDiskIsFastest` fail without the change.
