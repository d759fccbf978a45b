# A part and a completion that names its predecessor both succeed

[1200](1200-part-accepted-after-its-upload.md) recorded it as a limit.

**Found by** reading the code, and repeated on real processes.

**Symptom.** An UploadPart replaces part 1 with other content, while a completion names the earlier ETag of part 1. Both get 200, and the
object has the earlier content. With the completion started 0 to 10 ms after the part, that happened in 208 of 300 races; the other 92
completions got `InvalidPart`.

**Why it is a wrong answer.** If the part comes first, the completion must get `InvalidPart`; otherwise the part must get `NoSuchUpload`.
The object always has exactly the content that its completion names. A 200 is right for a part with the same content, such as a retry,
and for one whose number the completion omits: either can count as coming first.

**Cause.** The completion lists the parts and then writes the upload's key. The part commits in between or later, and finds the upload
still open.

**Fix.** Only a part that replaces another needs an order. The first round of its pointer's write already yields the earlier pointer. If
there is one, the part [writes the upload's key](../docs/developers/s3-format.md#parts) before its response, or finishes a completion that it finds
there. A completion had kept its listing across conflicts; it now lists again if the key has changed.

An attempt whose request ended before its pointer can be listed and completed too. A completion that names one first stores its number in
the upload's key, and lists again. Each part reads that key's record anyway, and its size shows whether there is more than an age.

The expirer restarted its observation at each new version of the key, so repeated parts would have kept an upload open for ever. It now
restarts it only if the stored age has changed.

| Option, judged on paper | Why it lost |
|---|---|
| The part fails if the upload's key has a completion | It misses a part between the listing and that write. |
| The completion lists again after that write | A request that takes over must list too, and cannot withdraw the completion while an earlier attempt may commit. |
| Every part writes the upload's key | The parts of one upload conflict with each other. |
| Every completion writes the key before its listing | Each completion pays a conditional write, and each new part makes it start again. |
| No write if the earlier pointer has the same content | That attempt may have replaced other content, and failed before its write of the key. |

**On real processes** (12 nodes, a busy machine, one run each), both requests got 200 in 575 of 600 races before the fix, and in none of 600
after it: 471 parts got `NoSuchUpload`, and 129 completions `InvalidPart`.

**Cost.** A first attempt and a completion without a race make the same operations as before. A repeated part makes one more lookup and a
conditional write, which needs 7 members of the upload's group: the median for 3 bytes was 54 and 110 ms in two runs, against 21 and 47 ms
for a first attempt. A part with the same content now also gets `NoSuchUpload` once a completion is stored.
The content of an upload's key has a second form, which 0.5.0 does not read.

**What remains.** An attempt is visible from its commit on, before it is ordered. So ListParts can show it, or a completion be refused
because of it, while a completion that listed earlier succeeds with the replaced one. The part then does not get 200, unless it overlapped the
first attempt and missed its pointer; their responses alone are consistent with the reverse order. To close this, listings would have to
write the upload's key; that was not built. Gateways of 0.5.0 order nothing.

**Tests.** Seven of `ReplacedPartTest` and both of `ClusterCompletionTest.Either*` failed without the fix. `spec/completion.pml` has a part,
and three more planted bugs. `KnownIssueUploadPart.IsNotListed*` shows what remains.

## The fix let repeated parts starve a completion

**Found by** an independent check of the fix on real processes.

**Symptom.** One sequential client repeats a part, even one that the completion omits. With 2,000 parts the completion got 503 after 22 to
32 s; it had taken 0.5 s before the fix. With a limit of 30 to 60 and 1 to 3 such clients, 6 of 12 completions failed.

**Cause.** Each repeat wrote the upload's key, so a completion needed a whole listing without one, and gave up after 64 conflicts. The
first measurement, six completions in 0.14 to 3.3 s beside 24 such clients, had a short listing and no limit, and was misread as a mere delay.

**Fix.** The watched part numbers became [watched parts](../docs/developers/s3-format.md#parts), with their digests. After its first conflict a
completion adds all of its parts to them, directly after it has read the key, and then lists again. While there are watched parts, every
completion must be among them before it lists. So a part that they omit, or have with the same content, contradicts no completion, and does
not write the key. Any other part writes it as before, and the next listing refuses the completion.

| Option, judged on paper | Why it lost |
|---|---|
| A part waits for a bounded time if a completion has marked the key | No time suits every listing and limit, and a dead completion delays parts. |
| The key records the replaced numbers, and the completion reads only those again | Each repeat still writes the key, between the completion's read and its write. |
| Watch numbers only | Repeats of a named part with the same content still starve the completion. |

**On real processes** (a busy machine, one run each), the completions of 2,000 parts took 0.4 and 0.6 s, and all 12 with a limit succeeded,
in 0.9 to 2.4 s. The histories of 1,099 uploads with racing parts, copies, completions and aborts, 431 of them with gateway faults, had no violation.

**Cost.** Nothing without a race. After a conflict, a completion makes one more conditional write, of about the manifest's size, and each part
reads that until the key's next write. That write can itself lose to a repeated part, but no listing precedes it.

**A lead that was no regression.** Removing a completion resets the upload's age, so that a full cluster accepts the write, and a part can now
do that. It needs a stored completion that cannot apply, which a sweep or the next completion would remove in the same way. So it happens at
most once per attempt of a completion, as before, and parts alone cannot keep an upload open.

**Tests.** Both of `RepeatedPartTest.DoesNotStarve*` failed without the fix. The other two of that suite fail if a part ignores other watched
content, and the second also if a completion ignores the watched parts. `spec/completion.pml` has the watched parts of another completion, and one
more planted bug.
