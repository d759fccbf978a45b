# A gateway without controllers chose an expired epoch

**Found by** the independent check of 0.5.0's protocol, on real processes.

**How it showed.** Once a gateway had been cut off from the controllers for `write_timeout`, a PUT of 7 bytes waited 8 s and
failed with "the write took longer than write_timeout".

**Cause.** The version took its epoch from the gateway's map. Lookups compare only the group epoch, so nothing refreshed the
map until the members refused the commit, and the retries kept the version.

**Fix.** Members report their map epoch, and [claim](575-interrupted-write-outranks-later-ones.md) versions with at least
that epoch. Fetching the map on a newer reply was the other option; it comes too late for the write that notices.

**Cost.** 4 bytes per reply, and a second round for the writes during which a new map spreads.

**Test.** `StaleGatewayTest`, with a plain and a conditional write. Both failed without the fix.
