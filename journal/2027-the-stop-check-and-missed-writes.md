# The stop check did not know of writes that two members had missed

**Case:** operator-6. **Found by** the second independent check of the operator's tools of 0.7.0.

**How it showed.** A gateway could not reach two nodes for some seconds, and was then restarted. The status was `healthy`, and `ok-to-stop` passed for two nodes in each of two cells. After their stop, 8 of 400 objects were unreadable.

**Cause.** The check allows for one missing shard that no member has reported. Here two members lacked theirs, and the substitute was a third stopped node. Only the voters knew, and they sent their merge requests after the stop.

| Option | Result |
|---|---|
| Report the marks, and count those slots as incomplete | Not built. A mark lasts until the next sweep, so any substitute would block a rollout for minutes. |
| Send the request at once if two members lack their shards | Not built. Saturated disks cause such writes all the time. |
| The leader has the voters send their requests before it judges | Chosen. It costs nothing until someone asks. |

The leader's request is a `RequireMerge` with a new flag and no entries, which a node of 0.7.0 answers without an effect. The check then counts no uncertain slot as having its shards.

**Test.** `MissedCommitStopTest.ObjectsStayReadableAfterAPassedStopCheck` fails without the fix.

**Cost.** Each `ok-to-stop` and `maintenance` calls every node, and waits up to 0.7 s longer. It may be refused for the moment in which the members fetch the shards that they have just learned of.
