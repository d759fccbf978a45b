# A PUT was acknowledged although its disks had been replaced

**Case:** volumes-4. **Found by** the independent check of the volumes of 0.7.0.

**How it showed.** Nine nodes had one disk each. Four disks failed and were replaced with `tierq disk replace` during a slow PUT. The PUT got 200, and its GET 503 for good.

**Cause.** A writer detects a loss by the node's boot epoch and the disk's store id. The only working disk of a node keeps its store id, so that it keeps its records, and the command did not restart the node.

| Option | Result |
|---|---|
| The writer also compares `replacement_tag` | Not enough. A completion does not know the tags from the time of its parts, and the voters have only epochs too. |
| The controller raises the boot epoch | Not built. The validation of volumes and `rollout` take that epoch for a new process. |
| The node registers again | Chosen. It has no other disk that this could interrupt, and gateways of 0.7.0 notice it too. |

**Elsewhere.** A disk with a new store id answered a writer's probe as working before the map had that id, for example while no controller ran. It now counts as failed until then.

**Tests.** `ReplacedHolderTest.*/0` and `AReplacedDiskIsReportedAsFailedUntilTheMapHasItsStoreId` fail without the fix.

**Cost.** One registration of the node for such a replacement. `TheChangeNeedsNoRestart/0` had asserted that there is none, and now asserts that there is one. Its other three cases are unchanged.
