# Eight holes in the fixes of the upgrade, the recovery and the ACLs (fixops-1 to fixops-8)

**Found by** the independent check of those fixes, on real processes. Three were new, and five were variants that the fixes had missed.

| Id | What it showed | Cause | Fix | Test |
|---|---|---|---|---|
| 1, new | Signed uploads with the ACL `private` to 200 buckets got `SlowDown`. | 2094 used the lookups for browsers, of which a tenant has 64 in 250 ms. | The check is unbounded, like that of the bucket, which an admission follows too. | `BrowserTest.SignedUploadsWithAnAcl*` |
| 2 | `recover` erased a restored tenant if one node had a later table, such as a node that was added after the snapshots. | 2044 argued with a majority, but compared with the highest version of any member. | It keeps the tenants of the lowest version that a majority of every group has not passed. | `NewerBackupTest.KeepsATenantWhose*` |
| 3 | After an abandonment, a deleted bucket's ACL and rules applied to its private successor. | The bucket's record returned to the earlier creation time, which selects keys in intact groups. | The abandonment of the bucket's group counts too. | `BrowserTest.TheAbandonmentOf*` |
| 4 | `bucket-owner-full-control` was accepted in a public bucket. | The check named one of three ACLs without public access. | It covers every ACL. | `BrowserTest.AnObjectRefuses*` |
| 5, new | `upgrade finalize` reported a refusal, but a leader of 0.7.0 had finalized format 4. | It asked for the leader's release only afterwards. | It asks before too. | None in the suite, which has no leader of 0.7.0; rerun on real processes |
| 6, new | A controller of 0.7.0 led a finalized cluster if the leader died within 200 ms. | The head got its format at the next renewal. | The entry's own transaction sets it, also that of a recovery. | `FinalizationTest.AClusterOfFormat4*` |
| 7 | CreateBucket with `public-read` published a lost bucket's objects. | A new record was taken for an empty bucket. | After an abandonment of its group, it is listed first. | `BrowserTest.TheAbandonmentOf*` |
| 8 | `--prefix= --read-only` created a key that could write. | CLI11 gives `--prefix=` the next argument. | That form is refused before the parsing. | `CliTest.RefusesEmptyValues*` |

For 2, "a majority has the removal" would have been wrong. With `--allow-missing-nodes`, only three of five answering members may have an acknowledged removal, and its tenant would have returned with its keys.
Only a majority that *lacks* it proves that it was never acknowledged, or is being undone.

## Left open
An abandonment before the finalization sets no epoch, so 2049 and 2050 do not cover it. A node that reopens its index still aborts if it cannot start that index's thread (by reading).
