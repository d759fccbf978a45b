# A replaced proposal was acknowledged

## The problem
Seed 24 of the new `fault_campaign --part devices` acknowledged two conditional writes on one base. The devices only supplied the timing.

1. Write A stores its shards. Five nodes then restart with empty disks, so A is outdated and its shards are gone.
2. A's ballot decides A. Its writer starts to restore the shards, which takes a second.
3. Write B finds A's proposal, cannot restore it, and replaces it. That is allowed, because seven fenced members lack A. B commits, and so does C on top of B.
4. The volumes return, A's writer finds its shards, and sends its commit in the group epoch of its ballot.
5. Every member has C, which outranks A. A member checks its fence only for a record that it would store, so all of them vote, and A is acknowledged.

The vote for a superseded record is right for a plain write, and for a proposal that was decided for good. A replaced proposal is neither.
`spec/conditional_write.pml` replaces a proposal only once it has expired, and then no member takes its commit, so the model could not find this.

## Options
| Option | Verdict |
|---|---|
| A member refuses a superseded record below its fence | Fences are not durable, and a plain commit above one erases it. A member that has forgotten its fence votes again. |
| A member says that its record is later, and the writer then reads the history | It costs a read in every race with a plain write, and members of 0.6.0 do not say it. |
| **The writer reads the history after the commit, if its record is outdated** | Chosen. Only an outdated proposal can be replaced, and a commit's group epoch is no earlier than that of the replacement. The read happens only just after a group has changed. |

`ConditionalWriteTest.AReplacedProposalConflictsAlthoughMembersAnswerItsLateCommit` stalls a writer at step 2, and fails without the change.

## The history must be decided
An independent reading showed that the first fix was incomplete. If a plain write overtakes both while B is still trying to restore A, then A reads a history that has A, and succeeds.
B's higher ballot is still open, replaces A afterwards, and succeeds too: 14 of 17 pause offsets in `ReplacedProposalTest`. The writer of an outdated record now reads the key. Unless it finds
its own record, it takes the path of every overtaken write, whose ballot preempts B. That removed a second way to read the history.

`spec/conditional_write.pml` now has the replacement (`REPLACE`), with both earlier versions as planted bugs. The model would have shown the gap at once.
