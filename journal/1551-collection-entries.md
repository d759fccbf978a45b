# Collection entries

## Problem

Unreferenced parts counted against the quota until they were deleted ([1253](1253-open-issues-of-quotas.md)), and a gateway's restart
forgot to delete them ([1332](1332-a-restart-forgets-collections.md)).

## Options

Only the last one was built.

| Option | Why it lost, on paper |
|---|---|
| Count manifests and pointers instead of parts | Deletes become atomic, but every completion counts twice until its pointers are gone. Near a quota, uploads are more common than deletes. |
| Nodes note each replaced manifest, as they do for pieces | They would have to decode S3 values, and it covers neither aborts nor repeated parts. |
| Entries that gateways find by listing | A listing asks every node, for each of 3,000 tenants. |
| **An entry for each upload, which nodes subtract and offer to gateways** | Chosen. [The manual](../docs/developers/s3-format.md#collection) has the steps. |

## Results

| Figure | 0.6.0 | Now |
|---|---|---|
| `fault_campaign --part parts` (simulator, 0.2 s a seed) | All 200 from seed 10001 fail, 151 also with uncollected parts | 0 of 2,000 from seed 20001 fail |
| From the delete of a multipart object to the next 200 | 62.0 s | 1.0 s |
| The same if the gateway is killed directly after it | Not run; up to 75 minutes | 11.1 s |
| Latency of that delete | 2 ms | 9-19 ms |

The last three rows are from 11 real nodes on a busy machine: two runs of 0.6.0, and three of each case now.

## What failed

| Attempt | Result | Change |
|---|---|---|
| Every attempt of a completion announces the upload that it replaces | Of 400 concurrent completions of one key, 159 ended within 10 s. | Only the first attempt announces, and writers share an entry. All 400 end in time. |
| A step stores its own delay | A completion's late step replaced a delete's minute by 30, in 12 of 120 seeds. | It keeps the shorter one. |
| A step removes an entry without garbage | It removed the announcement of a write in progress, and 4 of 2,000 seeds kept counting the parts. | An announcement stays until the nodes offer it. A request that takes over a completion names its uploads again. The two were not measured apart. |

## What remains

- The size comes from a listing, so parts keep counting while any group is unavailable (`KnownIssueCollection.*`). The manifest's size would need no listing, but a slow writer
  could then subtract parts that are long gone.
- A part counts again between the lowering of its entry and its deletion: some milliseconds, or about 45 s if the gateway stops there. The other order would let a tenant pass its quota.
- No quota bounds the garbage of closed uploads, only its 30 minutes at the tenant's write rate. An open upload lasts for days, so its replaced attempts are free only up to four times its size.
- A sweep still has to find a part whose gateway stops between its commit and its pointer, if its upload is closed by then. The same holds for a write that applies more than 5 s after its announcement, if its gateway has stopped.
