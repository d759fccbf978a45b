# A write count in each registration (J6)

[2518](2518-proofs-for-clocks-copies-and-old-releases.md) left one case without an attempt: an original that has taken writes since it was copied, but has stored no epoch. 3df5b580 builds its proposal, and is reverted. All results are from the simulator.

## The attempt
The map stored the write count with which each node had last started. A volume from before that start with a higher count has writes that its successor never had, so `recover` reported several histories.

That refused the recovery if the copy had started once. I expected false alarms from snapshots that start several times while they wait, but four starts raised none.

## Why it is not enough
Once the copy had taken writes and started again, its stored count was the higher one, and the recovery took its history as before.

A list of the counts since `tombstone_epoch` should close that, and was not built. I reverted the partial version too, because it changes the stored map, and I had not run the tests of upgrades and of the map's size with it. So this case is open, not impossible.

## Test
`KnownIssueCopiedMajority.RecoveryIsRefused*` is its new expected failure.
