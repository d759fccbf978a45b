# Three missing members revived an interrupted write

Cases core-1 and leads-2 (losses), core-8 and leads-7 (outages). The independent checks of the storage protocol and of its leads found them on real processes.

**How it showed.** A gateway crashed when its PUT was on two members. A conditional PUT of the key was acknowledged and read. Then a zone was lost, or two nodes just as a temporary member gave
its slot back. After the repair, GET returned the interrupted PUT. While the nodes were only down, the joining member never voted, so the whole group took no write.

**Cause.** A merge abandoned a record only if five sources lacked it. Six sources with two holders have four. If others might still answer, the merge failed; otherwise it took the record, which then had three holders.
A special rule counted a moving slot's member as the fifth, but only for a complete migration source.

| Option | Result |
|---|---|
| A flag "the source had caught up" for that special rule | Not built: it covers leads-2, but not a zone. |
| Abstain for the disputed key, and vote for the others | Not built. As a source of later merges, the member still has or lacks the record, so the abstention would have to be durable and in every merge reply. |
| Count what the proof needs | Chosen. The special rule is gone. |

**Fix.** An acknowledged or read record has had seven holders. So three sources that lack it are a proof, once two restarted ones are left out as possibly rolled back; five was that number with both rollbacks assumed.
Every read quorum of sources has three such sources beside two holders, so one interrupted write no longer fails a merge. A merge still waits for all responsive members before it relies on fewer than five.
With fewer sources than a read quorum, a later confirmed write wins. A read ignores the record under the same count.

**My wrong guesses.**
- I assumed that a read needs seven holders. Five suffice if they await no confirmation, and a member forgot that at a restart, or never knew it of a record that it had merged. A merge now marks an unconfirmed record that some
  sources lack, which also makes the member finish it within seconds. The model's `READ_FROM_FIVE` shows the stale read otherwise.
- I assumed that the conditional write was on seven members. The new model failed with six missing: a holder of the interrupted write answered its commit as if it had stored it, so it could be on five. Such a holder now refuses (`HOLDER_VOTES`).

**What remains.** Both follow from the code; I have no run of either.
- A restarted member whose sources all have the record does not mark it. That takes six holders. If five of them restart and a client reads the unanswered write, and exactly four of them are then missing while the other three members
  have not merged since, the write is dropped although it was read. No acknowledged write is affected.
- A merge still waits for silent members if two interrupted writes of one key have different holders, or if the record is outdated and the sources have restarted without voting since. The alternative is to take a record whose shards may be gone.

**Tests.** `DisputedRecordTest.*`, `InterruptedWriteTest.FencedRecordDoesNotKeepAReplacementFromVoting` and `RestartedHolderStillAwaitsItsConfirmation`, `spec/abandoned_write.pml`, and the campaign's part `interruptions`.

**Cost.** No format or message changes. A conditional write beside two holders needs all seven other members until the holders have dropped the record. A node of 0.7.0 keeps the old rule.
