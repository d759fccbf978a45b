# The losses, wrong answers and holes at the release of 0.8.0

This continues the table of [2519](2519-the-state-of-the-known-losses-and-holes.md), after the verdicts of [2663](2663-the-check-of-the-proofs.md). Entries that are not listed here did not change. No independent check has read the arguments of these entries.

| Id | Fixed since | Still open | Its attempt |
|---|---|---|---|
| L1 | A returning node keeps unconfirmed new keys and tail stripes | Expired records, and unconfirmed overwrites | Failed for expired records: [2724](2724-records-that-only-an-import-may-add.md). None for overwrites. |
| L2 | Snapshots of different ages in one group | The evidence of readers, late holders, other groups and shards | Failed, but none for shards: [2725](2725-four-cases-of-a-rollback-with-evidence.md) |
| L3 | A backward jump of all clocks, and two wrong racks: [2701](2701-a-backward-jump-of-all-clocks.md) | An error that the clocks share from the gateway's start | The proof was accepted for this case |
| L4, L5 | Three sides: [2700](2700-three-sides-divide-the-remainder.md) | | |
| J1 | A recovery that knows of the restore: [2721](2721-a-recovery-without-a-later-backup.md), [2723](2723-a-restore-undid-the-finalization.md) | A restore that nothing shows and nobody declares, or without any finalized state | The proof was accepted for a restore without a recovery |
| J5 | | All | Failed again: [2727](2727-tombstones-that-an-abandoned-group-keeps.md) |
| J6 | | An original without an epoch of its own | Worked until the copy restarts: [2729](2729-a-write-count-in-each-registration.md). A fix may exist. |
| J7 | The PUT: [2702](2702-votes-revoke-the-lease-on-a-bucket.md) | A listing, an ACL or CORS rules of 250 ms earlier | None |
| J10 | | All | Worked, but stopped reads without a leader: [2726](2726-reads-that-a-controller-confirms.md) |
| J12 | | All | Failed: [2705](2705-a-copy-with-the-date-of-its-source.md) |
| J13 | | An empty bucket's deletion, and earlier snapshots | Failed: [2706](2706-an-import-of-a-buckets-deletion.md) |
| J20 | A gateway that keeps running: [2704](2704-a-manifest-is-checked-every-three-seconds.md) | One that stops | Failed |
| operator-10 | The health: [2722](2722-orphaned-stripes-kept-the-health-critical.md) | The space stays used | |
| fixops-6 | Revoked keys: [2720](2720-a-restore-to-before-a-recovery-revived-keys.md) | | |

J9 has only its earlier failed attempt. J14 in mixed clusters, and the rest of J17 and J18, have none.
