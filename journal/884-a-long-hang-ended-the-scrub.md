# A long hang of a device ended the scrub

**Found by** the independent check of the core. A device hung for 345 s during a scrub. After its return, 31 of 200 corrupt shards had
been found, the status was `healthy`, and the next pass was a week away.

**Cause.** The scrub goes on when a read is late, which is right: that read still ends, and marks its shard. With 256 such reads outstanding, the
disk refused further ones with the same status, so that repair would choose another source. The scrub took these refusals for reads,
and ran through the rest of its catalog.

**Fix.** The disk tells the scrub that it is busy, so the scrub waits. Repeating every late read lost: on a device that is always late, the
pass would never leave its first shard.

**Test.** `BackgroundTest.ScrubReadsEveryShardAfter*` left 239 of 400 corrupt shards without the fix.
