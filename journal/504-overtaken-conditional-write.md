# A conditional write that a plain one overtook did not learn its outcome

## How it showed
A weak point since conditional writes were added. The independent check of 0.5.0's register showed it without any fault:
beside 20 plain PUTs per second, over 100 `If-Match` PUTs in 10 s got 503. A retry could then get 412 for its own write.

## Cause
A preempted writer looked for itself among the bases of later proposals. A record that a plain write replaces is nobody's base.

## Fix
The history also names each proposal that is replaced. A writer that finds itself there, or as the proposal, has succeeded its
base, and counts as applied directly before the plain write. If the history reaches back to its base without it, it has a conflict.
The history must be decided first, by one more ballot or by the commit of a later conditional write.

| Option | Why it lost |
|---|---|
| Always answer with a conflict | Another proposer may have committed the write, and a read returned it. |
| Read the history without deciding it | Two writers can succeed one base. The model catches it as `SKIP_OUTCOME_BALLOT`. |
| Always run the ballot | My first version. Under contention one write was preempted for 8 s. |

## Cost
The history grows from 32 to 64 entries. Programs of 0.5.0 ignore the new entries, and a history without them gives 503 as before.
That is also the answer after 32 later proposals, and for some losers among the first conditional writes of a missing key.

## Test
`EveryWriteLearnsItsOutcomeAlthoughPlainOnesOvertakeIt` had 501 unknown outcomes without the fix, and has none with it. On a
network without jitter it passed either way. `spec/conditional_write.pml` has two more planted bugs.
