# A repeated commit starved, or undid a later write

**Found by** the independent check of [586](586-interrupted-writes-again.md), by reading the change, and shown on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| Beside a loop of `If-Match` updates, 3 of 5 plain PUTs through a gateway that was 20 ms away got 503. 0.5.0 had none. | The repetition had to name the latest conditional write, and there was always a newer one. I had assumed that one round trip beats a ballot's seven, which holds only at equal distance. | A member that refuses a commit says so in its lookups for 1 s, and conditional writes wait meanwhile. Only those that have begun can pass again. |
| A repeated commit reached three members and lost its gateway or client. A later conditional write or completion got 200, and was then replaced. | The lookup asked whether a claim was above the record's version. A conditional write's version is above the claims that it has passed, but its rank is not. | It compares with the record's base, and also follows any answer of a higher rank. |

Accepting any repetition for a second would have ended the starvation too, but a dead gateway's could then undo that second's writes.

**What remains.** If one of three such holders is silent during the lookup, the record looks abandoned, and wins later. Not shown.

**Cost.** After a plain write has failed, conditional writes of its key ask all nine members until a plain one succeeds or the
claim expires. A dead gateway's late commit delays them by 1 s.

**Tests.** `InterruptedWriteTest.SlowWriteEndsBesideAChainOfConditionalWrites`, in which 10 of 10 PUTs failed before, and
`ConditionalWriteFinishesARepeatedCommitFirst`.

**A third check** found that a delayed repetition could still undo a later write, in 3 and 4 of 4 keys. An older plain write had
replaced the conditional ones and so lowered the key's version, and the next conditional write then fell below the version that
the repetition named. A member now keeps the replaced version as a claim.
`LateRepetitionUndoesNoWriteAfterAnEarlierPutLoweredTheVersion` failed before.
