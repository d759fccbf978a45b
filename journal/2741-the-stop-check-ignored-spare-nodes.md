# The stop check ignored nodes without slots

**Found by** the control of operations-9, which gave no verdict. Ten healthy nodes ran, one of which had no slots, and `ok-to-stop 0 1` refused although writes would have worked.

**Cause.** [The protection campaign](2025-the-protection-campaign.md) had shown that no gateway calls a node without slots, so none reports a cut link to it. The check then stopped counting such nodes, and became stricter than the writer.

| Option | Result |
|---|---|
| Count them again | Not built. It brings back the 503s after a passed check. |
| The leader calls the node during the check | Not built. It tests the wrong link. |
| **Each gateway thread calls each node without slots once per report** | Chosen. The existing reports of failing nodes then cover it. |

A drained node is still not called or counted, since it is about to be removed. Nor does a node without slots count before an upgrade is finalized, because gateways of 0.7.0 do not call it.

**Cost.** One call per second and gateway thread to each such node, and none if all nodes have slots. As for any node, the check learns of a cut link only after some seconds.

**Tests.** `DiskProtectionTest.StopCheckCountsANodeWithoutSlotsWhileTheGatewayReachesIt`. It failed with the new check and without the calls. operations-9 and its control hold.
