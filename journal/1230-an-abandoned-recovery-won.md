# An abandoned recovery replaced the history that went on without it

**Found by** the independent check of 16fa6e7d, on real processes. The bug is older than that commit.

**Symptom.** etcd starts on an empty volume, the operator runs `recover`, and eleven of twelve nodes die before they store the result. With the original
etcd the cluster serves again. When the twelfth node or the other etcd volume returns, the next `recover` selects the abandoned state. A revoked key
worked again, and a new tenant became `recovered-2`. If nine nodes had been replaced meanwhile, 9 of 60 objects had old bytes, and 9 to 12 got 404.

**Cause.** A recovery starts the lineage anew, so its state contains every lower version, also those that are written after it. Nothing kept the
earlier state from writing them, although a majority of every group held the recovery's reservation.

**Fix.** A node reports its reserved epoch in every heartbeat, and a leader whose map ends below it records a rollback. The next `recover` skips the
reservation, so its state contains both the earlier and the abandoned one. Keeping in the lineage the cursors that a recovery saw lost: it changes a stored
format, and cannot tell the later versions from those of a node that was missing.

**Cost.** A field in the heartbeat. After a `recover` that failed while it reserved, even the current etcd needs another one. So does the return of a node
that alone holds a higher reservation than the recovery that succeeded without it.

**Limits.** A controller of 0.5.0 ignores the field, and a node of 0.5.0 stores no reservation.

**Tests.** `RollbackTest.RecoveryThatNoNodeHasStored*` and `CurrentStateServesAgainAfterAFailedRecovery*` fail without the fix.
