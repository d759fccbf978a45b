# Old snapshots were admitted after a loss of etcd

This is fixed in part.

## How it showed
An independent check of the operator's tools restored snapshots of seven of twelve volumes, lost etcd, and ran `tierq recover`. All seven were admitted, although a group's
third must wait. In my repetition, 187 of 200 overwritten objects were current and 13 got 503. None was stale, and the status was `critical`.

## Cause
Only etcd had the nodes' write counts (journal 740). Writes while no controller led were missed for the same reason.

## Fix
A node sends its durable count to its witnesses, the other members of its first group, which store it. A leader that has not heard the node's last process makes a starting node ask them, and
takes a higher count of the node's last process as proof of an older copy. A crash loses no durable count, so it causes no refusal. No request waits for a witness, and 0.5.0
ignores the messages.

On real processes, I restored snapshots of four of nine volumes, after writes without a leader and after the loss of etcd. Before, all four were admitted and none of 40
overwritten objects could be read. Now two wait, and with their current volumes all 40 are current.

## What failed
The first attempt sent a count every 250 ms at all times. That costs each writing node four syncs per second for what the leader already knows. It also changed the course of every
simulation: two listed failures of the scheduling tests went away, two margins fell, and one scenario and one test of charges failed anew. I did not trace those.
Now the count goes out at that rate only while no controller answers, and otherwise once a minute. A paused node at first took its own pause for the loss of the leader.

The second attempt asked the witnesses at every start. Two scheduling tests with restarts then failed, `SequencerOutage` and `DoubleDipSize`. I did not trace those either.

## What remains
| A snapshot passes if | Why |
|---|---|
| It lacks only the last 250 ms, or 3 s without a leader. | No write waits for a witness. Counts in the commits might close this. |
| It lacks only the last minute, and etcd and the nodes failed together. | That is the interval of the rounds. |
| The node wrote while it was cut off from a leader that still leads. | That leader has heard the process, so it asks for no witness. This has no test. |
| No controller knows of the writes, and no witness that does answers. | If seven members have snapshots and two are down, every running process has the state of a history without those writes, in which the cluster must serve. |

## Tests
`WitnessTest.ThirdCopy*` fail without the fix. `PowerLossWithoutALeaderLeavesNoStoreOutdated` guards against a false refusal. `KnownIssueAdmission.SnapshotFromAfterTheLastHeartbeat*`
and `KnownIssueWitness.*` show what remains.
