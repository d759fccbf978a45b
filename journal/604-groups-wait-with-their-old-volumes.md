# Groups wait with their old volumes

The independent check of the admission and recovery fixes put four old volumes back during a stop of the whole cluster. Two were admitted and two waited, and
74 to 120 of 120 older objects gave no reply, although seven nodes had their shards.

Such a group has five restarted members, two that join, and two that are down. Five restarted sources are too few while two may have been rolled back, until
the silent members are lost (docs/developers/protocol.md, "Catching up"). On real processes, 97 of 120 reads failed 15 s after the start, and 30 of 30 succeeded once
the waiting nodes were out. Starting them with their replacements, as the manual says, also ends it.

This is not fixed. Marking a waiting node out at once would end it sooner, but would move the slots of every node that waits for a few seconds of repair. Counting
the admitted volumes as sources would let records count that lack the replacements' writes.

Test: `KnownIssueAdmission.OlderObjectsAreReadableWhileVolumesWaitAfterAFullStop` expects the failure, and then the reads after `out_timeout`.
