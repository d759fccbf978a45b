# DeleteObjects reaches a later bucket

**Found by** the independent check of 5ebfb53, by reading the code and then on real processes.

**Symptom.** A batch of 1,000 keys at a limit of 50 takes 20 s. Meanwhile the bucket is deleted and created again, and a PUT of one of the
keys gets 200. The batch then deletes it. A body that is 3 s late does the same without a limit. The history is linearizable, but a
request must not act on a later bucket.

**Cause.** `delete_objects` checks the bucket once, before the body, and the deletions ignore the bucket's creation time.
`store_part` has the same shape: it reads the upload only before the body, so a part that ends after an abort or a completion gets 200.

**Open.** No fix was tried. Checking the bucket before each key would only narrow the window: the deletion itself must be conditional.
