# The parts of a deleted or replaced object count against the quota

**Found by** the independent check of 89bd61c8, on real processes. It stays open. [Journal 1255](1255-quotas-lagged-after-the-loss-of-the-leader.md) fixed the other issue that was listed here.

**How it shows.** After the delete of its only multipart object, a tenant got 507 for 62 s. After a replacement, for all 180 s of the run.

**Cause.** A node counts each part's record, and cannot tell whether a manifest in another group still names it. The parts stay for the GETs in progress:
one minute after a delete, and at least 30 minutes after a replacement.

**A second trigger,** from the independent check of 0.6.0's operator tools: a client repeats UploadPart. With one object of 11 MiB and a quota of 20 MiB, PUTs got 507
70 s after the completion. By reading, every attempt's record counts, and only a sweep, every half hour, collects the replaced ones. It has no test of its own.

**Attempt.** The gateway thread that deletes a multipart object took its size as a credit until the collection was due, up to one quota in all. Meanwhile it measured
the tenant itself, and subtracted the credit. One run of each case on real processes, with two gateways and a quota of 8 MiB:

| Case | Without the credit | With it |
|---|---|---|
| Delete 8 MiB, and write through the same gateway | 507 for 61.5 s | 200 at once, but 507 from 60.6 to 61.6 s, when the credit ended |
| Write through the other gateway | 507 for 61.5 s | 507 for 61.6 s |
| Upload and delete 6 MiB every 4 s | 507 after the second delete | 507 after the third |
| Replace 3 MiB every 4 s | 507 after the third upload | The same: a write does not learn which manifest it has replaced |

That covers the case of the test, but leaves the bug and makes gateways disagree, so it was dropped.

**No fix removes every refusal.** A tenant that replaces an object at *R* bytes/s holds *R* × 30 minutes of parts, whatever its quota: 180 GB at 100 MB/s.
Either these are unbounded by the quota, or they are erased while a GET may need them, or some write is refused. An allowance only moves the refusal, as the third row shows.

| Other option, by reading | Why not |
|---|---|
| Count the manifest instead of its parts | Open uploads would count nothing for 7 days. |
| Collect earlier at the quota | It ends GETs in progress. A reader opens only its current and next part, so no node knows that it needs the later ones. |
| Mark each part as unreferenced | Up to 10,000 writes at the tenant's rate exceed the lag of 3 s, and parts are immutable. |
| Store a bounded credit in the nodes, which the collector lowers part by part | It would fix the first two rows, and is the next thing to try. It needs a new kind of record, a change of the counters that members of mixed versions compare, and the replaced manifest from each write. It was not built, for lack of time. |

**Test.** `test_a_deleted_multipart_object_frees_its_quota` is expected to fail.
