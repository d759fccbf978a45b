# A starting gateway served a revoked key

**Found by** the independent check of 0.6.0's tools for operators, on real processes.

**Symptom.** A controller is cut off from etcd, and `rotate-keys` succeeds. A gateway then starts while it reaches only that controller.
For about 50 ms, the revoked key read and wrote the tenant's objects, and the current key got 403.

**Cause.** A gateway counted its first tenant table as confirmed, on the assumption that a controller's table is current. A follower
serves what it has last read from etcd, of any age.

**Fix.** The first table counts as confirmed only if it comes from a leader, and only as of the search that found that leader. Any other needs the
confirmation of a majority of one group, like every later one.

**What failed.** The first version required that of a leader's table too. Its extra round of messages at the start shifted every simulation, and eight of
the scheduling tests failed, which pass only by a narrow margin.

**Wrong guess.** The first version of the test passed without the fix. It cut the follower off 0.1 s after the cluster's start, presumably before
it had read the log, and such a follower serves nothing.

**Cost,** by reading. Without a leader, a request in the first 250 ms after a gateway has its table waits for one round trip to the nodes, and an unknown key gets 503 instead of 403
until then.

**Open,** by reading. A leader on a restored etcd has an old table until it detects the rollback. A gateway that starts then trusts it until its first poll of a node.

**Test.** `GatewayStartTest.RefusesAKeyThatAnOutdatedControllerStillLists` fails without the fix. On real processes, no request with the revoked key
succeeded in five starts.
