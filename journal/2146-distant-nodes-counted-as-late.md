# Distant nodes counted as late, and four margins that moved

After the merges for slow peers, admission, quotas and the storage protocol, four simulated tests differed from the list of expected failures. Any change of messages draws another run of a seed,
so I ran each scenario with contiguous seeds on 0.7.0 and on the merged code (42bda061). The four differences are draws. The comparison also showed a regression that no test had reported.

## The regression

`remote-site.toml` puts 7 of 14 nodes behind a round trip of 80 ms. Once the retry budget was empty, each gateway marked five of them as late ([2142](2142-one-late-node-stalled-small-reads.md)), and asked them last. Their disks were then partly idle.
The list hid this: seed 1 had an expected failure of `weight` at -0.208, and the new -0.099 looked like an improvement.

| Seeds 1-6 | Requests per second | Disk utilization | Margin of `reservation` | Seeds that break `weight` |
|---|---|---|---|---|
| 0.7.0 | 874-917 | 93-97% | +18% to +27% | 3 |
| Merged | 789-809 | 82-86% | +8% to +16% | 6 |
| With the fix | 865-918 | 93-97% | +17% to +26% | 3 |

The runs with the fix lack the merges for admission and quotas. Without the fix, that code gave the merged code's figures for seeds 1 and 2.

| Option | Verdict |
|---|---|
| Do not order shard reads by lateness | Seed 2 recovered, but seed 1 fell to 81%. Lookups avoid the nodes too. |
| No node is late within eight of its own round trips, unless those exceed 250 ms | It restored the rate, but `NodeWithACongestedLinkDelaysNoSmallRead` measured 1.3 s instead of 0.1 s. A recent round trip does not tell a queue from a distance. |
| **The same, but only if more than a third of the nodes have at least half of that round trip** | Chosen. One congested node is late as before. |

**Cost.** A congested node at such a site is marked after up to 800 ms instead of 40 ms. An overdue lookup scans the nodes' round trips while the budget is empty.

**Left open.** Up to a third of the nodes still count as late for their distance alone. With 4 of 14 distant nodes, seed 2 has 814 requests per second and 87% busy disks, and breaks `weight` by 11%; 0.7.0 has 947 and 98%.
A long-term minimum of each peer's round trip might tell the two cases apart. I did not try it.

Tests: `SlowLink.DisksStayBusyIfHalfOfTheNodesAreDistant` (77% without the fix, 85% with it), `KnownIssueSlowLink.DisksStayBusyIfAThirdOfTheNodesAreDistant`.

## The draws

| Test and difference | 0.7.0 | Now |
|---|---|---|
| `RemoteSiteKeepsEveryPromise`: `degraded` -1.000, new. The first 16 s of seeds 1-25: | Seed 22, at 8.1 s | Seed 1, at 7.1 s |
| `IsolatesInteractiveReadsWhileTheBatchSaturatesAGatewaysCpu`: -0.033 to -0.759. Seeds 1-12: | 10 break it; median -0.18, worst -0.94 | 11 break it; median -0.38, worst -3.72 |
| Campaign seed 12: `degraded` -0.354 to -0.403. Its scenario with seeds 1-4: | -0.69, -0.48, -0.66, -0.40 | -0.72, -0.32, -0.69, -0.75 |
| Campaign seed 21: `degraded` -0.003, new. Its scenario with seeds 1-4: | Seed 4, -0.001 | Seed 3, -0.005 |

**The status at the remote site** is the false report of [660](660-a-short-stall-was-reported-as-a-shortage.md), in the dip after the link slows at 5 s. Seed 1 has it with the fix too, and with late nodes switched off.
The 25 seeds ran with the second option above, without the merges for admission and quotas.

**Isolation** is the least certain of these. The p99 is about the twelfth-worst request, and the batch's start alone delays about that many. In seeds 1, 2 and 8 of the merged code, a second delay of 30-110 ms at 10.5 s adds more.
Of seeds 1-50, only those three have one above 20 ms between 10.2 and 11 s, and none has it on 0.7.0. But in 80 s of saturation (seeds 1 and 2), 0.7.0 delayed interactive reads beyond 25 ms once (40 ms), as did the merged code (28 ms).
In seed 2, no request completes for 70 ms, and then 1,111 do at once. My guess is that they share a bucket's lookup that a batch request began, and that waits for spare CPU time. I did not confirm it.
