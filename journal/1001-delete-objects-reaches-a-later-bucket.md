# DeleteObjects reaches a later bucket

**Found by** the independent check of 5ebfb53, by reading the code and then on real processes.

**Symptom.** A batch of 1,000 keys at a limit of 50 takes 20 s. Meanwhile the bucket is deleted and created again, and a PUT of one of the
keys gets 200. The batch then deletes it. A body that is 3 s late does the same without a limit. The history is linearizable, but a
request must not act on a later bucket.

**Cause.** `delete_objects` checked the bucket once, before the body, and the deletions ignored the bucket's creation time. DeleteObject
did the same before its wait for admission. A copy onto itself looked its bucket up anew after a conflict.

**Fix.** A delete checks the bucket's creation time between its version lookup and its commit (`RequestContext::delete_precondition`).
A plain write to a later bucket starts after that check, so it sees the delete's claim and outranks it. A conditional one sets a fence,
and the delete repeats the check before it passes that. No pause between a check and the commit matters. A copy keeps its first bucket.

**Rejected.** A check before each key only narrows the window. A delete that is conditional on the object's version needs a ballot, which
writes two further records and can lose to other writers.

**Cost.** One more lookup of the bucket if its lease of 250 ms has ended, free for the tenant. DeleteObjects needs the bucket's group
throughout. No format or message changes.

**Tests.** `DelayedRequestTest.Delete*` and `.ACopyOntoItself*` fail without the checks. `PausedDeleteTest` resumes a delete at every
20 µs of a conditional PUT to the next bucket, and fails without the second check. On real processes, a DeleteObjects with a late body
got 200 and deleted the key before the fix. It now gets `NoSuchBucket`, and the key stays.
