# A stored proposal was committed by a much later request

Cases leads-4 and leads-6 (losses). The independent check of the leads found them on real processes.

**How it showed.** A gateway crashed during a lifecycle pass. Long after the rules were deleted, a change of tags deleted 37 to 53 objects. After a crash during DeleteBucket, a later CreateBucket erased configurations that had been acknowledged in between.

**Cause.** The crash left an accepted proposal, which no read sees. Paxos makes the key's next conditional write commit it, for up to `write_timeout`. A configuration's write also left the bucket's deletion mark.

| Option | Result |
|---|---|
| A writer replaces another's proposal once seven fenced members lack it | Not built. Every conditional record becomes subject to fences, every writer must read the key again after its commit, and contending writers stop helping each other. 0.7.0 would not follow the rule. |
| The members keep their proposals in memory, and finish them | Not built. A power loss stops the gateway and the members together. |
| A restarted member scans its proposals | Not built. It cannot tell the pending ones from those of the last hours without a lookup each. |
| A durable reminder, erased by the writer's notice | Chosen. |

**Fix.** `PendingProposals` stores a reminder in the batch of each proposal. Without a notice after 2 to 4 s, by slot, the member commits the proposal with an ordinary ballot. To the protocol it is one more writer that has nothing of its own to propose,
which `spec/conditional_write.pml` covers. The write of a configuration now removes a deletion mark first, which closes those seconds for buckets.

**Tests.** `PendingProposalTest.*`, `RequestOrderTest.AConfigurationEndsAnInterruptedDeletionOfItsBucket`, and the campaign's part `interruptions`.
Two tests of `AcknowledgementTest` need a proposal that stays pending, and now erase its reminders first. The expected failure `ADistantWriterSucceedsWhileSlotsMove` has become an ordinary test: 60 of 60 such writes succeeded.

**Cost.** Each conditional write adds a small put and an erasure on nine nodes, and an entry in nine batched notices. It needs no further sync or round trip. A gateway of 0.7.0 sends no such notice, so during the upgrade each of its conditional writes
costs up to nine lookups. 0.7.0 ignores the new `N` key. A proposal from before the upgrade has no reminder, and expires after `write_timeout`. An interrupted conditional write now usually takes effect, where it used to stay invisible.
