# A power loss made every member scan its records

core2-2 of [2200](2200-open-bugs-after-the-checks-of-0.7.0.md), **found by** the second independent check of the storage protocol. With 150,000 objects, reads failed for 20-35 s after all nodes had been killed during writes.
`KnownIssueChangeReplay` had the same cause: a member scanned after the others had restarted during its outage.

**Cause.** A merge finds a difference of the digests through the keys that changed last. Those were only in memory.

| Option | Verdict |
|---|---|
| Refill the logs from the dirty-key queue | Not built. It is sorted by key, has every key since the last sweep, which in the failing test is all of them, and lacks deletes of keys without a local shard. |
| Store each sealed chunk of a log | Not built. The members differ in the last commits, which are in no sealed chunk. |
| Read RocksDB's log at the start | Not built. It is empty after a flush. |
| A ring for each group | Not built. The first commit of each group after a start would have to read its position. |
| One ring of 65,536 entries for the node, with an entry in the batch of each commit | Built first (b1f81c46). It needs no collection, but grew for hours on a quiet cluster, and each start read all of it. `OverwritingForAnHourGrows*` and `RestartReadsWhatChanged*` failed. |
| One queue for the node, which each sweep truncates | Chosen. It keeps the newest 16,000 entries while a member is down, and a start reads no more than those. |

The queue is only a hint: the digests still end each merge, so no rule of safety has changed. It starts at the finalization.

**Wrong guess.** My first test passed without the fix. The gateway had survived, and [repeated its last commits](../docs/developers/protocol.md#rolled-back-volumes), which made the members equal.

A review found that the first queue's start could hold the event loop for seconds: it read up to 65,536 entries, and its scan stepped over every erased one that was not compacted yet.
The newest entry now stays, and bounds the scan's range (`ChangeJournalTest.*`).

**Result.** Before, a member read 10,561 more entries for 4,000 further records. The test now allows 2,000. `test_reads_resume_after_a_power_loss_during_writes`, which allows 6.5 s on real processes, passed in its one run.

**Cost.** One more put for each commit, beside about seven; its CPU time was not measured. The queue holds the keys of up to two sweep intervals, and each sweep erases one range.

**Limit.** A member that has missed over 16,000 commits of each other member still causes scans, if all of those restart before its return.

**Tests.** `ChangeReplayTest.NoMemberScansAfterAllHaveCrashedDuringWrites` and `NoMemberScansAfterTheOthersHaveRestarted`. Both failed without the stored keys.
