# An import drops the pending collections of tail stripes (open)

**Found by** the fault campaign. `devices` seed 700013 ended with 9 garbage shards and 9 garbage records, and no check that would collect them. No data was lost. All results are from the simulator.

## Cause
An object of two stripes was replaced, so the members of its head's group stored checks of its segment. Before any of those ended, 13 nodes got empty volumes, and the old ones were imported.
An import copies records and shards, but no checks. The later record replaces no head on the new volumes, so it creates none either.

The anchor creates a check on each member that stores it anew, but only the member with its shard 0 runs that. This member had kept its volume, and had ended its check while the object was current.

It is no regression: the test leaves the same garbage with aeda5561, and 0.7.0 creates its checks at the same two points.

## Options
None was built.

| Option | Verdict |
|---|---|
| Let every member run the check of an anchor that precedes its join | It would pass this seed, but not if the anchor's group has lost no volume. |
| Let the import send the volume's checks to the new members | Covers every import, and needs a new message. It does not cover volumes that are lost for good. |
| Check each anchor again in the audit after a scrub | Covers all cases, at one lookup per segment and scrub. But it erases stripes whose head is absent, and the last such collection lost data after late imports ([2442](2442-an-abandonment-left-stripes-without-a-head.md)). |

The loss is space, for the large objects that were replaced or deleted shortly before all members of their group lost their volumes.

## Tests
`KnownIssueImportedOverwrite.*` is the expected failure. `ImportedOverwriteTest.*` is its control, in which the collection ends first.
