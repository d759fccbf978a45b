# Every request failed at a round trip above 500 ms

**Found by** a test of congested links, in the simulator.

**Cause.** A lookup, a commit, a search for shards and an exchange of maps each gave up after 500 ms, and discarded the late replies. While the retry budget
had credit, the next attempt had the same timeout.

**Fix.** A process keeps the time to the first reply of its last lookup. From 200 ms on, those timeouts and that of a silent node are at least three times as long.
An attempt without a reply counts with its whole duration, if five of its members are responsive. Doubling every timeout instead would delay
the recovery from a partition, and waste the first attempt of each step.

**Still open.** Above 1.5 s, the keepalive replaces every connection before its first reply (`KnownIssueSlowLink`). At 1.2 s, one of ten PUTs missed the deadline
of 10 s of its commit, with one node down and another just restarted.

**Cost.** While even the fastest member answers that late, a dead node is avoided later.

**Tests.** `SlowLinkTest`, which failed before at 550 and 800 ms.
