# An abandoned record blocked conditional writes while two members were down

**Found by** an independent check of [the fence](720-a-fence-against-late-commits.md), on real processes.

**How it showed.** Conditional writes and completions of one key got 503 until the two members returned.

**Cause.** A third member held an interrupted PUT that a conditional write had passed. The silent members might hold its repetition, and three holders let it take
effect. A holder drops such a record by registering again, but never did so while one of its groups lacked two members.

**Fix.** It does so if the key has a later fence, which shows that a conditional write needs it. Seven members suffice to catch up, however many of them restart.
Storing the passed ballot in the record, as entry 720 suggested, would have changed the format and every count of holders.

**Cost.** The blocked write waits a few seconds for the holder's next merges. While the holder registers and catches up, its groups that lack two members delay their commits. That needs a leading controller.

**Tests.** `AbandonedRecordTest`, which replaces an expected failure and failed before.
