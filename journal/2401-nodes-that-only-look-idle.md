# The slowest nodes got the most slots of a repair

**How it showed.** On 600 nodes, some nodes restored 100-240 MB where the mean was 16 or 31 MB. At 63,000 requests/s, the ten nodes of one slow machine restored 28-153 MB each, and were the last.

**Cause.** A large cluster has six disks for each lost slot, and the planner takes those that tenants use least ([140](140-tail-of-a-repair.md)). Gateways avoid a node with a slow machine or link, so all its disks qualify.

| Option | Verdict |
|---|---|
| Equal numbers of slots for all nodes | Not built. The disks that are no source are the best targets, and all those of the lost node's rack are such. Slow nodes would also keep their share. |
| Count no disk as faster than the median | Not built. It loses the choice of a node's coldest disk. |
| **A node that is idler than the median by some factor counts as slower by that factor** (d8794a71) | Chosen. It only breaks ties, so a new, empty node still gets its slots. |

**Gain.** In the planner's test, five such nodes of 200 got 60 slots before, and get fewer than 10. In the simulator, with a tenth of the nodes behind a lossy link of 60 ms, the last slot took 25.2 s instead of 25.9 s, which is noise:
a link that is slow but not saturated does not bound a target. The gain on saturated links was not measured by itself.

**Test.** `PlacementTest.DoesNotRepairOntoNodesThatTenantsAvoid`.
