# A completion applied late or twice

**Found by** the independent checks of 0.5.0's S3 clients and API, on real processes.

**How it showed.** A client lost the connection of a CompleteMultipartUpload, repeated or aborted it on another gateway, and
then wrote or deleted the key. The old multipart content came back for good. After a gateway's crash, the client's own retry
did the same, and an exclusive creation got 412 for its own object. The crashed attempt's marker also kept a deleted object's
parts, and their quota, for a day. That day was a constant, although `write_timeout` has no upper bound.

**Cause.** No step decided between completions and aborts. A completion saw the upload open, took a version for the manifest
any time later, and closed the upload in a further step.

**Fix.** The completion is a conditional write of the upload's key, which names the record that the manifest replaces. Every
attempt commits on that base, and any gateway can finish it. [s3-format.md](../docs/developers/s3-format.md#completion) has the steps.
The upload is closed only when no manifest can apply, so the collector needs neither a marker nor a time limit. Old markers
now also wait for `tombstone_epoch`.

| Option | Why it lost |
|---|---|
| A conditional manifest alone | A retry after a crash reads a new base, and applies again. |
| The base's version in the upload's key | A missing key has none, so a deleted object looks as if it had never been completed. The key holds the position and the epoch too. |
| The completion in the key's metadata | A gateway of 0.5.0 could not list uploads during a rolling upgrade. It ignores the content. |
| An abort that always wins | Only a write of the object's key stops a manifest in flight, and an abort must not change an existing object. |

**A wrong guess.** The first version passed its tests, and the model refuted it: an abort's tombstone reads a base of its own,
so the abort could succeed after the manifest had applied and been deleted. It now compares the two bases.

**Cost.** A completion makes two conditional writes and a delete, instead of two plain writes and two deletes, and writes its
manifest twice. Completions of one key take turns. An abort is a conditional write.

**Limits.** Suppose that a gateway dies between the two conditional writes.

- If the key is written before anyone finishes the completion, the retry gets `NoSuchUpload`.
- It gets the same if the key is new and nobody finishes it for `write_timeout`, because a delete's tombstone may be gone.
  A gateway's sweep finishes it after 31 to 39 minutes.
- If the key has an object, an abort finishes the completion, which needs space.

**Tests.** `InterruptedCompletionTest` and `CompletionTest` stall, disconnect or crash a completion at each of its store
operations. All 36 cases of the first failed without the fix. `ClusterCompletionTest` interrupts it on the real protocol,
with erased tombstones, and `EarlierDataTest` starts from stored bytes of earlier versions. `spec/completion.pml` catches five
planted bugs.

The test of old markers at first passed on the old collector too: setting `write_timeout` lowered the test store's epoch, so it
ignored every delete. It now fails if the marker does not wait for `tombstone_epoch`.
