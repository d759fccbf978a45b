# Zones and temporary members

## The problem
A commit needs 7 of a group's 9 members, and each of three zones has 3. So the loss of a zone failed every write until `mass_failure_timeout`, and
then rebuilt a third of all data. Any three nodes did the same to the groups that they shared. There was also no label above `rack`.

## Placement
A zone is a second level of the deficit of [1600](1600-failure-domains.md), so the writer, the check before an acknowledgement, repair and collection needed no change.

| Question | Options | Choice |
|---|---|---|
| Members per zone | The lowest feasible number, as for racks; always three | Three. With the lowest, the first node of a fifth zone would have to hold a slot of every group. |
| Two zones, or one | Count them; ignore them | Ignore them in the deficit. It could never reach zero, which turns the rules off for the racks too. The leader stores that decision in the map, because a writer cannot count 600 nodes for each stripe. |
| One rack name in two zones | Two racks; one rack; an error | An error. As two racks, a rack would be split while its nodes get their zone labels one by one. As one, the common `rack-1` of each zone would be unprotectable. |

## Writing through the outage
| Option | Verdict |
|---|---|
| Commit on 6 members while a zone is down | Not built. Two more losses leave 4 holders, and every rule that counts on 7 would need a second case. The model's `SIX_VOTES_SUFFICE` shows the first. |
| A tenth member that only votes | Not built. Quorums, fences and merges would all have to know it. |
| Replace a member, and let the new one cast the seventh vote while it joins, as in a move | Not built, although it would resume writes in constant time. In a move the source can stand in for the joining member. Here the source is down, so two more losses leave 4 members that can answer, and the write is unreadable until the zone returns. `VOTES_BEFORE_CATCHING_UP` shows that. |
| **Replace a member, let it catch up as usual, defer its rebuild, and give the slot back** | Chosen. The register protocol does not change: it is one flag of a migration source, and the rest is planning. |

The price is that the records are copied twice, and that writes wait for the first copy.

Two details were found by reading the planner. A temporary slot has to count for the absent disk, or rebalancing fills that disk with other slots as soon as it
returns. And its migration source must stay listed although an empty group is complete at once, or the slot would never return.

The wait before an appointment was first 3.5 s. A pause of 5 s then started both copies, just when the waiting requests need the nodes. It is now 4.5 s.

## Results
`benchmarks/data_scale/zone_outage.py`, on 15 real processes with modeled disks, while the machine's load average was 50 to 95. Three runs each:

| Records in the cluster | First and last of 64 PUTs succeed after | Shards rebuilt meanwhile | Whole after the zone's restart |
|---|---|---|---|
| 10,000 | 5.4-6.5, 5.4-6.4, 5.3-6.3 s | 0 | 2.4, 2.4, 2.6 s |
| 1 million | 7.8-10.7, 8.4-12.5, 8.8-13.6 s | 0 | 8.3, 9.0, 11.2 s |

With the wait of 3.5 s, the first row was 4.4-5.4 s. The target of 10 s is met with few records, and missed with a million. The bound is the copy: a ninth of all stored copies of records, or 100,000 for each
remaining node in 5 to 8 s here. With 300 million records per node it would be 50 million each, which is tens of minutes. Only a vote that does not wait for the copy removes that bound. To be safe, it needs
the same rule as the known issue below: a merge and a read from four synced members.

On 18 real processes in three zones, 610 S3 requests that began 8 s after the kill or the pause of a zone all succeeded, and so did those after three nodes in nine racks. Of the requests that began after 2 s, with a
timeout of 2 s, the first 150 PUTs failed.

## What the campaign found
Seed 4 of `fault_campaign --part zones` took no write during its outage. Two members of a group had restarted within a second, before the temporary member had caught up. A merge
treats two restarted volumes as possibly rolled back, which left four sources beside three silent members. That rule is older than this work, and the group then refuses reads too.
It is `KnownIssueZone`, and the campaign now waives its requirement of a write in exactly that state. Four synced members do include a holder of every record that seven have stored, so
a merge could go on unless it has to decide that a record is abandoned or deleted. That needs a change of `catch_up.pml` and `rollback.pml` first.

The model's first version never ended: a loop inside `atomic` could choose the same node for ever, and spin stores no state there.
