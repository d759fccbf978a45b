# A second finalization, for the fixes of 0.8.0

## The problem
Several fixes of this release store a value or need an answer that 0.7.0 does not know. 0.7.0 had one switch, `is_upgrade_finalized`, which every cluster that it has finalized already has on.
Its checks of releases also knew only "this one" and "an earlier one".

## Options
| Option | Verdict |
|---|---|
| Let each fix probe its peers | Each would need its own fallback for good, and none would stop a return to 0.7.0 after it has stored something. |
| Move the old switch to the new format, and delete the paths of format 3 | It would end the rolling upgrade from 0.6.0. A cluster that 0.6.0 once recovered cannot pass through 0.7.0 without an outage (operations-2), so it needs the direct path. |
| A new format beside the old switch (chosen) | `has_format4` keeps the old meaning, and `is_upgrade_finalized` is format 6. Number 5 is taken by a node's storage. |

`get_min_release_number` derives the oldest accepted release from a format, for servers and clients alike.

## What was easy to miss
- A leader of 0.7.0 answers `upgrade finalize` with success, because its own format is final. The command therefore reads the status afterwards, in which only this release sets `knows_format6`.
- 0.6.0 could not follow a finalized log because the encoding had changed. 0.7.0 can read format 6, so one of its controllers could have won an election, and led a cluster that refuses it. The head in etcd now gets format 2.
  A state without groups keeps format 1, since it may stand in for the lost etcd of a cluster that is not finalized.

## Tests
`FinalizationTest.AClusterOfFormat4AcceptsRelease7UntilItIsFinalized`, and `make test-upgrade`, which runs against 0.6.0 and 0.7.0. I had first dropped 0.6.0 and the replacement of the secrets from it, which the independent check judged weaker.

2098 has two holes in the first version of this change.
