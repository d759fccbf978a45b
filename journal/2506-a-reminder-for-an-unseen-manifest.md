# The checks of a manifest ended with its gateway (J20)

**Found by** the fix of [2070](2070-a-manifest-that-its-replacer-never-saw.md). A slow plain write can replace a manifest that it never saw. If the completion's gateway had stopped by then, the parts counted for the quota until a sweep, for up to 75 minutes.

The trigger is narrower than it was listed. The completion's fence makes the plain write read the key again, so that second read must precede the manifest's commit, and the write's own commit must then take over 0.5 s.

## Options
| Option | Verdict |
|---|---|
| The late writer lists the key's uploads | It is exact, but asks every node whenever a plain and a conditional write meet. |
| A slow late writer starts a sweep | Under overload, every gateway thread would sweep the tenant. |
| Members raise the fence when they store the manifest | It would also refuse the write-back of a plain write that has passed the fence, and so block reads. |
| **A reminder: a flag that the ledger does not count** | The nodes already offer such keys to other gateways. Only the gateway changes. |

## Cost
Two more commits for each completion, free of charge, from the finalization on.

## What remains
The 507 lasts until the next check, whose intervals double, or about 80 s if the gateway has stopped (`KnownIssueUnseenManifest.*`).

**Test.** `CollectionTest.PartsStopCountingIfTheGatewayStops*` was an expected failure.
