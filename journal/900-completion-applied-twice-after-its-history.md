# A repeated completion undid a later write

**Found by** the model of [700](700-interrupted-completion-lost-its-parts.md), for a history that has expired. An independent check suspected, by reading the code,
that conditional writes overflow it sooner. I reproduced that in the simulator, with 40 of them.

**How it showed.** A gateway died after the commit of a manifest. A client read the object, and a PUT that had started earlier replaced it.
The repeated completion then got 200, and the key had the upload's object again.

**Cause.** Whether a manifest had applied was inferred from a history that holds 32 writes and expires, and from the members' memory.

**Fix.** Only the upload's key decides. Whoever is about to show a manifest [closes its upload first](../docs/developers/s3-format.md#completion). So an upload
that is still open was never seen completed, and can safely be completed or aborted. The question to the members, the search of the history
and the close by the replacing writer are gone.

| Option | Why it lost |
|---|---|
| Durable memory on the members | It is lost with a disk, and would have to move with a slot. |
| 503 while the outcome is unknown | After a member's loss it stays unknown. |
| A second write that marks the manifest as final | Readers would pay nothing, but concurrent conditional writes would get conflicts, and it would look like a later completion. |

**Cost,** counted from the code. A gateway thread's first read of a multipart object makes one more lookup, or two once the upload's tombstone is erased. So does
each such entry of a listing, and a common prefix whose key had a conditional write makes one. They need a quorum of the upload's group. A thread uses up to 1 MB
more memory, and a node up to 1.5 MB less. Replacing a multipart object no longer costs a priced lookup.

**On real processes** (12 nodes on a busy machine, one run each), the first listing of 1,000 multipart objects took 85 ms instead of 24, and later ones
21-28 instead of 18-28. 200 completions of one key took 0.5 s in both. I then killed a gateway during 473 completions, replaced each key and repeated the completion.
All 23 whose object a HEAD had found got `NoSuchUpload`. All 212 with a 404 got 200, against 212 of 213 before. In 2 of the 238 without a HEAD, ListParts succeeded
and the retry then got `NoSuchUpload`. I infer that the dead gateway had committed the manifest and proposed the close, which the retry finished.

**What remains.** A gateway of 0.5.0 does not verify. The history had covered its reads for `write_timeout`, so a rolling upgrade now keeps
that version's bug until the last gateway is new. `KnownIssueManifest` shows it.

**Tests.** `DelayedCompletionTest.ARetryAfter*`, `ReplacedManifestTest.*Overflowed`, both of `ManifestExposureTest` and
`ManifestVerifierTest.AReadFails*` failed without the fix. `spec/completion.pml` has a reader and three new planted bugs, and no longer has an assumption
about the history. Three planted bugs concerned the removed evidence.
