# A gateway without a leader kept an earlier quota

**Found by** the work on journals [847](847-quota-without-a-leader.md) and [945](945-quotas-after-slot-moves.md), which left it open.

**How it showed.** A quota changed while a gateway was stopped or cut off, or just before the controllers failed. The gateway applied the earlier one, or none, without a time limit.

**Cause.** Quotas reached gateways only in the leader's replies to their reports. The nodes' copy of the tenant table lacked them.

**Fix.** An update of the tenant feed can carry an attachment: the whole list of quotas, and a version of the table that had it. A reader names the version
that it has, and gets only a newer one. Nodes store it in the same entry as the table, so a command's success covers it, and gateways get it from their polls of the nodes.
Both fields are appended to messages, so processes of 0.5.0 neither ask for it nor send it. A node that is upgraded asks with version 0.
The reply to a report and the gateway's cache file no longer hold quotas.

| Option that lost | Why |
|---|---|
| A field in the deltas | Version 0.5.0 refuses trailing bytes. |
| Reserved ids in `removed` | A node of 0.5.0 drops them from its snapshots, and would lack them after its upgrade. |
| A third feed | A command would need a second acknowledgement from the nodes. |

**Cost.** Each change of a quota sends all quotas, at 12 bytes each, to every node and gateway thread. A stored entry with an attachment is unreadable for
earlier programs. `tierq recover` reads it since [1254](1254-a-recovery-dropped-the-quotas.md).

**Tests.** `QuotaTest.NewQuota*`, `.RaisedAndRemovedQuotas*` and `LeaderlessQuotaTest.QuotaThatChanged*` failed without the fix.
`LeaderlessQuotaTest.NodesStoreAQuota*` and `FeedTest.SendsTheAttachment*` check the new parts.
