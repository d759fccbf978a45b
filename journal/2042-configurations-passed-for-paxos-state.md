# Configurations of buckets `a*` and `p*` passed for Paxos state (access-1, access-2)

**Found by** the independent check of access control. An import skipped the ACL of the bucket `photos`, which so stayed public. Its configurations were also acknowledged without the confirmation round, and got 503 after three failures.

## Cause
A configuration's key is `c`, the bucket, its creation time and a kind. Promises start with `cp` and proposals with `ca`, and `is_consensus_key` tested only that.

## Options
| Option | Verdict |
|---|---|
| Move the configurations to another prefix | A key's hash selects its group, so this is a copy between groups, racing with writes and with gateways that have not seen the switch. Old volumes would still need the old rule at an import. |
| Move the Paxos state at the finalization | Two gateways with different maps would run two instances for one position, and both could acknowledge a conditional write. |
| Test the key's whole syntax | My first idea, and wrong: the proposal of the lifecycle key of `images` is `cacimages/TIME/l`, which is also the key of the rules of `acimages`. Every lifecycle pass writes such keys. |
| Test the record too (chosen) | Paxos state is always a tombstone without a position, and a proposal has metadata. A configuration exists, or is a tombstone without metadata. |

One case stays ambiguous: an empty tombstone under a key of the configurations' syntax is a deleted configuration or a promise. It is treated as an ordinary record.
For a promise that only adds a confirmation round, and lets an import raise it, which is always safe. Importing a proposal would not be, and those are never ambiguous.

The stored prefixes therefore still overlap. `KeyKind` lists the first bytes, so that a new kind takes a free one.

## What remains
The two kinds can share a whole key, if a tenant writes the object `TIME/a` conditionally in the bucket `sts`, and TIME is the creation time in nanoseconds of its own bucket `posts`. S3 shows that time only in milliseconds.

## Cost
None in format. A conditional write of a lifecycle cursor, or of an object named like `2030/a`, has one more round. Configurations that 0.7.0 acknowledged without a confirmation got it by a notice afterwards, so they need no repair.

## Tests
`ConfigurationKeyTest.*` draws 1,331 bucket names from the characters that any prefix has.
