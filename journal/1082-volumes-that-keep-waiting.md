# Volumes that keep waiting

## Six mistaken declarations
This is open (`KnownIssueAdmission.SixVolumes*`). The replacements had finished their repair, so no old volume counts as needed, and the proof that nothing was written is not
consulted. Two volumes are admitted and four wait. Those four nodes are down meanwhile, so the two have three sources and never catch up.

Admitting every volume on that proof would be unsafe: one that lacked shards when it was replaced would displace the replacement that has rebuilt them. A volume would
also have to show that it was complete in the same slot. A volume cannot show that. A node does not know of a write that was acknowledged without it just before it stopped, nor of
damage that no scrub has found, and failing disks are the usual reason for a replacement. It would take a comparison of every shard with the replacements, which are stopped by then. So the
wait stays, by reasoning; no code was tried. The file `returning-disk` overrides the wait.

## Four replacements that were deleted
The case of journal 591 still leaves 38 of 200 objects unreadable. It deletes four replacements before it starts the old volumes, so objects that had shards on all four are lost
before any admission. That exceeds the two losses that a write survives. Waiting is right there: the controllers cannot know that the replacements are gone, and if they are
kept, starting them again restores every object (`StoreAdmissionTest.ThirdVolumeWaits*`).
