# The copy of the records flooded a slow link

core2-1 of [2200](2200-open-bugs-after-the-checks-of-0.7.0.md), **found by** the second independent check of the storage protocol. Behind links of 40 Mbit/s, writes did not resume after the loss of a zone, and the nodes received 19 times the records' size.

**Cause.** A joining member asked one more source for the same page every 40 ms, and gave all of them up after a second. The rounds of a merge and the replay of a log had the same fixed timeout.

**Fix.** All four kinds of call go through `PageCalls`. It keeps waiting while a source responds and the group's links have recently carried a frame slowly. A dead or paused source on a fast link is still replaced after 40 ms.

| In the simulator: 6 MB of records, links of 8 Mbit/s | Bytes sent | The copies end |
|---|---|---|
| Before | 138 MB in 22 s | No |
| Wait for a page in transit | 18.7 MB | Yes |
| Also start with a page of 64 records, and keep that size on slow links | Under 12 MB | Yes |

Waiting alone still tripled the traffic, probably because a first page of 1 MiB queues behind others before any byte of it shows that the link is slow.

| Rejected option | Reason |
|---|---|
| Ask another source only if the first is silent | A source whose index device hangs answers pings, and would cost each eighth page a second. |
| Adapt the page to the time of the last one | A long round trip would shrink the pages, although it needs large ones. |

**Cost.** One slow member makes a group's copy use small pages, and so eight times the round trips, for up to 4 s after its last slow frame.

**Tests.** `LinkCapacityTest.JoiningMembersOnSlowLinksCopyEachRecordAboutOnce`, which failed before, and `test_writes_resume_behind_slow_links` on real processes.
