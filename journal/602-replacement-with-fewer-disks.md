# A replacement with fewer disks

The independent check of the admission and recovery fixes replaced six volumes by ones with fewer disks, and put the old ones back. All six were admitted at
once, past the limit of journal 591. The map keeps the store id of a missing disk, as it does for a failed one, and one matching id made the old volume count as the current one.

The id of a failed disk no longer identifies a store, except that of the first disk, which every store has. Erasing the missing disk's id from the map
lost: maps that are already stored have it.

Test: `OtherMachineTest.ThirdVolumeWaitsAfterReplacementsWithFewerDisks`. Without the fix, 4 of 4 volumes serve at once. On real
processes, two or three of six were admitted: a third that had been refused followed 0.2 s later, as it may once its groups are repaired.
