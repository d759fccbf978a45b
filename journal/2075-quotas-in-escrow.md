# Quotas in escrow

Rows L4 to L9 of the known issues of 0.7.0, and the overlapping outages of J20. The design is from the independent review of that release.

## How it showed
In a partition, each side could use the remaining quota (L4, L5), and a first quota missed the last writes of unavailable groups (L6). A tenant below its quota got 507 after a delete in a group that then failed (L7),
or that only the keeper could not reach (L8), and for parts that had no dirty flag (L9).

## Cause
The gateway treated the frozen bytes as known. Entries 1550, 1621, 1780 and 1821 each added a path by which the true value might arrive, and each left another one out.

## Fix
Beside frozen groups, a refusal is always a 503, and the counted groups may hold only their share of the quota. [The manual](../docs/developers/failures.md#quotas-across-outages) has the rule.
`spec/quota_escrow.pml` fails without the share, without the total, and with a 507 beside frozen groups. For 4 s the last complete ledger still answers, so a short freeze changes nothing.

Every write that can unreference parts now follows a pending flag, also without a quota: each attempt of a completion, each takeover of one, and the expiry of an upload.
Entry 1551 found that announcements starve repeated attempts, so these flags are written beside the attempt's other steps.

That exposed a delay which only tenants with a quota had met. If three members of its group had no space for a new record, a flag's commit, and so the delete, took 2.3 s in the simulator.
Flags and entries now fail the check for record space before their commit, and the delete goes on without them (`FullGroupTest.*`).

| Deleted | It was for |
|---|---|
| The controllers' ledger, its copy in etcd, and their two handlers | Groups that return after every other process has stopped |
| The gateways' scan of all nodes, 400 calls a second at each of 600 nodes by calculation | A node that only a gateway reaches |
| A keeper's copy of a ledger that it cannot continue | A single link between two sides |
| The wait for a complete ledger before a flag's removal | A 507 beside frozen groups |

A gateway still passes its ledger to a polled node that has an older one, because it never accepts a lower version. A waiting write asks one member of its own group, which keeps both sides of a partition between nodes writable.

## Cost
- With a fraction *f* of the groups counted, a tenant gets 503 once they hold *f* of its quota. In the tests with two cells and a quota of 100 objects, the remaining cell takes 50 instead of 100. Without frozen groups nothing changes, so two failed nodes cost nothing.
- A full tenant gets 503 instead of 507 while any group is frozen.
- Tenants without a quota pay the two commits of a flag for each request that may leave parts unreferenced, free of charge.
- etcd keeps a key `usage` that 0.7.0 has written. Nothing reads it.

## What remains, and why
A side knows only that the others stay within their shares or their last known bytes. So the quota can be passed by what groups hold above their share:

- **The ledger lacks those bytes**, as when the first quota is set during the outage (`KnownIssueUnevenQuota.*`). Take that run, and one in which the tenant wrote nothing to those groups in their last 30 s and is otherwise the same.
  The gateway gets the same messages in both, and in the second the tenant may be empty. Any rule that refuses the first thus refuses an empty tenant, whenever any group is unavailable.
  Measuring every second without quotas would shorten the 30 s, for about 20 MB/s at the keeper of 80,000 groups by calculation. It was not built, because the bytes were written when no quota existed.
- **Three sides write at once.** With 80% of the quota on one of three sides, each of the others can add 20%. Dividing the remainder instead needs a ledger that all sides agree to be the last common one, which nested outages do not leave. It was not built.
