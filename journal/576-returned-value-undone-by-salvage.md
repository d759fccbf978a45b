# A value that a read had returned was undone by a salvage

**Found by** the review of 0.4.0 ([212](212-losses-and-leaks-in-the-limits.md)), and shown on real processes by the independent check of 0.5.0's protocol.

**How it showed.** A PUT reached five members and failed. A GET returned its value. Those five disks were then declared
empty, and the key had its old value again.

**Cause.** A read needs 5 equal records, but a salvage serves from any 3 survivors, which is right only for a record that 7 hold.

**Options.** Reads from 7 members cost 40% more lookups, and would end all reads with three nodes down. Writing back to 7
"where they answer" leaves exactly the failing case. A reader has to know whether 7 hold the record, and only its writer does.

**Fix.** A member marks a new record as unconfirmed. The writer's batched notice confirms it once 7 have voted. A read or
listing that meets the mark needs 7 holders, or 5 without the mark. A member that gets no confirmation in 2 s finishes the
commit itself, which also ends most interrupted writes within seconds instead of a sweep.

The marks are in memory, so a restart or 64 MiB of them clears them. A member that catches up merges from the others,
which spreads the record unless the group is split at that time too.

**Cost.** Every write is named in a notice to its nine members. A read within 0.5 s of a write asks 7 members, in two steps.
With three or four members down, a key whose last write failed is unreadable until 7 are up; it used to return that write.

**Test.** `InterruptedWriteTest.NoReadReturnsItFromMembersThatASalvageCanLose`, for HEAD and for a listing.
`AcknowledgedWriteIsFoundWithFourMembersDown` bounds the cost.
