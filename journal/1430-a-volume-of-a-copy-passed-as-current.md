# A volume from a copy of the cluster passed as current

**Found by** the independent check of [1350](1350-an-unreserved-recovery-won.md). Two variants were found by reading, during this fix.

**Symptom.** A recovery is rehearsed on a copy of the cluster, and a node of the original later gets the copy's volume. On real processes, a tenant
got the objects of the copy's tenant with the same id for 28 to 30 of 30 keys, in each of these cases:

1. The original has had a recovery of its own, and `recover` is run with the volume.
2. The same, but the volume starts after `recover --allow-missing-nodes`.
3. The original has had no recovery, and the node has not started in it since the copy was made. A snapshot of a running node has that effect too.

**Cause.** The admission asked whether a store lists its node's last process only if its epoch was below that process's registration. Epochs of two
histories are not comparable. In the third case the store does list that process, which made the mark of 1350 ineffective.

**Fix.** A store that lacks the process is an older copy at any epoch, so it gets new tenures and its records are dropped. A current store has the
id whatever history it has followed, because the id is durable before the registration. The epoch still decides where there is no list: for storage
that only 0.5.0 has served on, and for a process that has registered before.

For the third case, `recover` erases the process id from the map if a majority of every group shows that the store's recovery was made elsewhere: it has
gone on without it, or has reserved another at nearly the same epoch. It does so for at most two stores, so a wrong verdict is a fault that a group tolerates.

**Rejected.** Extending the mark in `recover` alone: it misses a volume that starts later. Erasing the id for every unreserved recovery: if seven
volumes are restored to before a real one, the two current ones lose their records. A test showed that.

**What failed.** The first version read every list as complete, and this entry called the result a needless rebuild after several lost registrations. An independent
check showed an outage on real processes. Four nodes start alone once under 0.5.0 and once under 0.6.0, etcd is lost, and `recover --allow-missing-nodes` runs
without them. Their lists began after the recovered map's process, so two dropped their records, two waited, and with one more node down reads got 503. The same
followed 70 starts without a leader, which displaced that process from the 64 ids. An older defect had that cause too: such starts displaced a process that
was killed between its registration and storing that map.

**Second fix.** A list that is trimmed, or begun from a map of 0.5.0, ends with a checkpoint: the epoch from which it covers the store's registrations. For an earlier
registration the epoch decides, as before. Checkpoints are 64 ids apart, so a store with many starts keeps the first fix; a mere flag would have ended it for
those and for every upgraded store. Starts that store no registration no longer displace earlier ids. Of their own, the first and last 64 stay.

**Cost.** A list has up to about 500 entries instead of 64, and heartbeats carry it until the registration. Those of a store that 0.6.0 created are unchanged for 64 starts.

**Open.** The volume still passes if it lists the node's last process and no `recover` has such evidence: it starts after the original's recoveries,
the copy was ahead before its recovery, or there are three such volumes. At the admission it looks like a node that alone stored an interrupted recovery, whose records may be needed.
From reading, it also passes if it is declared as returning, if only 0.5.0 has served on it, or if its list begins at a higher epoch than the node's last registration.

A current volume is still an older copy if its unstored registration lies between two runs of 64 starts that stored none (`KnownIssueCurrentVolume.*`). Listing a process only once it
has found a leader would narrow that, but a refusing leader needs heartbeats too, so it was not built. From reading, a list that began on storage without a map, as of 0.3.0, has no checkpoint.

**Tests.** Four `CopiedClusterTest.VolumeOfTheCopyIsRepaired*` fail without the fix. `CurrentVolumeTest.*` cover the real recoveries that resemble the case, and four of them fail without the second fix.
`KnownIssueCopiedCluster.Volume*` shows the open issue. On real processes, the three cases now return none of the copy's 300 objects.
The cases of the independent check end with no older copy and every object readable.
