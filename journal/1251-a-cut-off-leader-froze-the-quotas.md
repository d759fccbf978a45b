# A leader that was cut off from the nodes froze the quotas

**Found by** the independent check of 89bd61c8, on real processes.

**How it showed.** The leader lost its links to the nodes and went on leading. One tenant stored nine times its quota in 40 s. Another deleted everything and still got 507.

**Cause.** With neither a measurement nor an estimate, the leader sent its last list of full tenants, and each reply made it current again at the gateway.

**Fix.** It then sends no list, so the gateways measure. That needs [journal 1250](1250-quotas-were-measured-only-at-up-nodes.md), because such a leader marks all nodes down.

**Cost,** by reading. If those nodes run 0.5.0, a new gateway cannot measure either, and tenants with a quota get 503 until the leader reaches them.

**Not changed.** The last list applies until the leader's measurement and then the gateway's copy expire: about 12 s in a small cluster. The leader does not step down.

**Test.** `QuotaTest.FollowsWritesAndDeletesWhileTheLeader*` failed without the fix, also with that of journal 1250.
