# Urgent repair wasted reads beside restarting nodes

All figures are from the simulator.

**Problem.** `double-dip.toml` on 14 nodes began to break `repair_floor`. One node is lost for good, and others restart every few seconds. The disks gave repair 16% of their time, but only 91% of that I/O restored data.

**Cause.** A slot is urgent if its group lacks another shard, and its disk then ran 8 workers instead of 3. A member that was down for one second counted too. The waste follows the number of workers, presumably
because each restart fails the reads in progress.

| Variant | Useful part of repair I/O, four seeds | Margin of `repair_floor` |
|---|---|---|
| 8 workers for every urgent slot | 90-91% | -0.026, -0.018, +0.005, -0.016 |
| No urgency | 96-97% | +0.049 to +0.064 |
| Urgent weights at the sources, 3 workers | 95-97% | +0.044 to +0.061 |
| 8 workers only while another rebuild of the group waits (chosen) | 95-97% | +0.044 to +0.061 |

The additional workers exist so that the slots of a group can be rebuilt one after the other without idle sources. They keep that use, and `RepairOrderTest` still passes.
A larger margin of the floor would have hidden the waste, at the tenants' cost. Restarts during the repair of two lost nodes can still cause it; that was not measured.

## A test that counted the wrong backlog

`FieldFailure.RepairAvoidsASourceThatBecomesSlow` required an empty repair backlog from 15 s on, and failed. Its repair had ended at 11.1 s. The later backlog was three single shards of new writes, at the node of the
slow disk, which writers may skip. The test now requires that the repair ends by 15 s, and that no other node has a backlog afterwards.
