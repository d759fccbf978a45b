# The state of the losses, wrong answers and holes of 0.7.0

The L rows are those of the known issues at abdb1ea4, and the J entries those of the survey of its known bugs. A proof counts as *checked* only where an independent check has accepted it.
That check came later, and rejected some of these proofs: [2663](2663-the-check-of-the-proofs.md) has its verdicts.
The table shows the state at that time. [2791](2791-the-losses-at-the-release.md) has what changed before the release.

| Id | Bug | State | Evidence | Expected failure |
|---|---|---|---|---|
| L1 | A returning node erases the last record | Fixed for confirmed records, and for unconfirmed ones of one stripe. Attempt failed for expired ones; an argument for manifests and large objects. | [2054](2054-returning-nodes-erased-last-copies.md), [2448](2448-unconfirmed-writes-on-returning-nodes.md), [2512](2512-unconfirmed-conditional-puts.md) | `KnownIssueErasedRecord` |
| L2 | Stale reads despite evidence of a rollback | Attempt failed for two of six cases. The other four were not attempted. | [2449](2449-attempts-at-rollbacks-with-evidence.md) | `KnownIssueRollbackEvidence` |
| L3 | A wrong clock expires objects early | Fixed. Proof for an error that all clocks share. | [2120](2120-one-wall-clock-could-expire-objects.md), [2447](2447-a-gateway-shared-its-racks-wrong-clock.md), [2501](2501-a-doubtful-clock-delays-expiry.md) | `KnownIssueCommonClockError` |
| L4, L5 | A quota is exceeded in a partition | Fixed for two sides. Attempt failed, and proof, for three. | [2075](2075-quotas-in-escrow.md), [2505](2505-three-sides-of-a-quota.md) | `KnownIssueUnevenQuota` |
| L6 | A first quota misses writes | Fixed | [2075](2075-quotas-in-escrow.md), [2504](2504-a-first-quota-missed-30-seconds.md) |  |
| L7-L9 | 507 below the quota in an outage | Fixed | [2075](2075-quotas-in-escrow.md) |  |
| J1 | Revoked configurations return | Fixed for an abandonment and with a later backup. Proof without one. | [2049](2049-revoked-configurations-returned.md), [2444](2444-revoked-configurations-after-a-restore.md), [2518](2518-proofs-for-clocks-copies-and-old-releases.md) | `KnownIssueRestoredBucket` |
| J2 | Two sides serve as clusters | Proof, checked | [2055](2055-what-no-import-or-restore-can-decide.md) | None: the simulator runs one process for each node |
| J3, J44 | Too few shards under `healthy` | Fixed | [2021](2021-domains-that-the-status-did-not-name.md) |  |
| J4 | Small objects are repaired last | Fixed | [2026](2026-small-objects-before-lost-stripes.md) |  |
| J5 | A late import restores no new key | Fixed within `write_timeout` of an abandonment. Attempt failed, and proof, beyond it. | [2057](2057-old-keys-of-an-abandoned-group.md), [2055](2055-what-no-import-or-restore-can-decide.md), [2517](2517-four-attempts-that-failed.md) | `KnownIssueAbandonedKey` |
| J6 | A copy's history replaces the original's | Refused once the original has an epoch of its own. Proof for an idle one. Open without an attempt for one that has run without an epoch. | [2055](2055-what-no-import-or-restore-can-decide.md), [2518](2518-proofs-for-clocks-copies-and-old-releases.md) | `KnownIssueCopiedMajority` |
| J7 | A PUT to a deleted bucket, with stopped clocks | Attempt reverted: it works, but bounds a bucket's writes by one group, and broke a reservation. | [2517](2517-four-attempts-that-failed.md) | `KnownIssueFrozenCluster` |
| J8 | A clock ahead, and deletes after their rules | Fixed | [2120](2120-one-wall-clock-could-expire-objects.md), [2443](2443-deletes-outlived-their-rules.md), [2501](2501-a-doubtful-clock-delays-expiry.md) |  |
| J9 | A gateway repeats its writes after a restore | Attempt failed. The proof was refuted. | [2449](2449-attempts-at-rollbacks-with-evidence.md) | `KnownIssueReplayedWrite` |
| J10 | Stale reads with stopped or cloned clocks | Proof | [2518](2518-proofs-for-clocks-copies-and-old-releases.md) | `KnownIssueFrozenMembers` |
| J11 | Stale reads without evidence | Proof, checked for two silent members | [2055](2055-what-no-import-or-restore-can-decide.md), [2518](2518-proofs-for-clocks-copies-and-old-releases.md) | None: the campaign `volumes` excuses these reads |
| J12 | A sync between buckets keeps a stale copy | Proof that it excludes the promise to syncs from files | [2500](2500-one-date-cannot-serve-syncs-and-validators.md) | `KnownIssueObjectDate` |
| J13 | An import's deletions, and `--latest` on a snapshot | Fixed for aborts, and for snapshots of the last process. Attempts failed for buckets and for earlier snapshots. | [2510](2510-an-import-left-aborted-uploads-open.md), [2511](2511-a-known-snapshot-restored-a-slot.md), [2517](2517-four-attempts-that-failed.md) | `KnownIssueImport` |
| J14 | Processes of 0.6.0 | Proof for a cluster whose data path is all of that release | [2518](2518-proofs-for-clocks-copies-and-old-releases.md) | None |
| J15 | SigV2 parameters | Removal fixed. Attempt failed, and proof, for addition. | [2502](2502-a-sigv2-parameter-could-be-removed.md), [2097](2097-two-holes-that-no-gateway-can-close.md), [2517](2517-four-attempts-that-failed.md) | `KnownIssueSignatureV2` |
| J16 | An anonymous response after a change of the ACL | Proof, checked | [2097](2097-two-holes-that-no-gateway-can-close.md) | None |
| J17 | Public buckets | The private ACL is fixed. Object ACLs and origins are features, and were not attempted. | [2094](2094-acls-that-published-too-much.md), [2516](2516-a-private-acl-without-the-class.md), [2503](2503-revocation-lists-were-ignored.md) | `KnownIssuePublicBucket` |
| J18 | Defaults | The release number and revocation lists are fixed. A rate limit by address is a feature, and a plain etcd is the operator's; neither was attempted. | [2450](2450-no-mac-covered-the-release-number.md), [2503](2503-revocation-lists-were-ignored.md) | None |
| J19 | `healthy` beside unread damage | Proof. The scrub reads the device. | [2023](2023-the-scrub-reads-the-device.md), [2509](2509-the-scrub-read-cached-shards-of-the-index.md), [2518](2518-proofs-for-clocks-copies-and-old-releases.md) | `KnownIssueUnreadDamage` |
| J20 | 507 after a gateway stops | Fixed, but for about 80 s after a race with a completion | [2072](2072-parts-that-count-again.md), [2075](2075-quotas-in-escrow.md), [2506](2506-a-reminder-for-an-unseen-manifest.md) | `KnownIssueUnseenManifest` |
| J42 | Wrong statuses | The state and the racks are fixed. Attempts failed for the two forecasts. | [2507](2507-the-state-was-ok-beside-slowed-disks.md), [2508](2508-no-rack-was-named-after-a-loss.md) | `KnownIssueLateRepair` |

The stripes that an abandonment leaves without a head (operator-10) have no such number. They are still open, after the attempt of [2442](2442-an-abandonment-left-stripes-without-a-head.md) that lost data.
A safe collection needs a proof that no import can restore the head. A stripe's key has the checksum of its head's key, so the head's group could tell whether it has an earlier record with that checksum. A part would need the same for its manifest, which it does not name once its own head is lost.

Later entries supersede these rows: [2721](2721-a-recovery-without-a-later-backup.md) for J1, [2722](2722-orphaned-stripes-kept-the-health-critical.md) for operator-10, [2724](2724-records-that-only-an-import-may-add.md) for L1,
[2725](2725-four-cases-of-a-rollback-with-evidence.md) for L2, [2726](2726-reads-that-a-controller-confirms.md) for J10, [2727](2727-tombstones-that-an-abandoned-group-keeps.md) for J5 and [2729](2729-a-write-count-in-each-registration.md) for J6.
