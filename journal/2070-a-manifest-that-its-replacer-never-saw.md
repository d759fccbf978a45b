# A manifest that its replacer never saw

Cases s3-3 and access-5, found by the independent checks of S3 clients and of access control.

## How it showed
A DELETE or PUT ran beside the CompleteMultipartUpload of its key, without any fault. In 7-18% of such rounds the upload's parts kept counting, and an empty tenant got 507 until a sweep, 35 minutes later.

## Cause
A plain write names the upload of the record that it has read. Its version is fixed at that read, and outranks every conditional write on the same base. If the manifest commits in between, the write replaces a record that it never saw.
The second read after a refusal by a fence does not help: the fence precedes the manifest's commit, so that read can miss it too.

## Options
Only the last was built.

| Option | Judgment |
|---|---|
| Members return the record that a commit replaces | Not enough alone. A member that gets the plain write first never stores the manifest, and the completion still succeeds. |
| Nodes note each replaced manifest | The same gap, and they would have to decode S3 values. |
| The completion looks for a higher claim | A claim from before the manifest's version is not higher, but still outranks it. The claims of failed writes stay for an hour. |
| **The completion's gateway reads the key again** | It depends on no detail of the storage protocol. |

## Fix
`UploadCollector::watch_manifest` reads the key 0.5, 1, 2, and up to 64 s after each attempt to commit a manifest. That covers both store timeouts of a plain write. A manifest that is gone gets the first step of a collection, unless its entry has that already.
A pending flag precedes the manifest's commit and stays until the first read, so another gateway takes over if this one stops. `spec/unseen_manifest.pml` fails without the reads, and with a single one.

A cancelled request had a similar gap: its coroutine ended before it had scheduled its announced upload. The scheduling is now in a destructor.

## Tests
`UnseenManifestTest.*`, and `fault_campaign --part quota-races`.

## Cost
Eight lookups for each completion, over a minute, and a flag's write and removal. All are free of charge, and the write runs beside the completion's other steps.

## What remains
The reads after the first are only in the gateway's memory. If a plain write takes over 0.5 s from its lookup to its commit, and the completion's gateway stops before its next read, a sweep still has to find the parts (`KnownIssueUnseenManifest.*`).
Keeping the flag for the whole minute would close that, but a full tenant would then get 503 for a minute after each completion.
