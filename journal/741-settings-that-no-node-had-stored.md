# Settings and node changes succeeded although no node had stored them

## How it showed
Journal 566 and 625 left two cases of the independent checks open. A setting that was changed while no node ran was lost without a report when etcd was restored.
And of two leaders on copies of one etcd, the one without nodes acknowledged settings and node changes. A third case showed in the new test: a setting that had
succeeded just before a power loss was lost unnoticed too.

## Cause
These commands succeeded at the commit in etcd. Only the nodes' copies reveal a restoration, and only they decide between two histories.

## Fix
Each such change is an epoch of the map, and nodes report the epoch that is durable. The command succeeds once the holders of a majority of all slots have it. Two such
majorities share a node, as do one and the majorities of all groups that tenant changes and a recovery need. A node stores one history.

| Option that lost | Why |
|---|---|
| A majority of every group, as for tenants | One unavailable group would fail every command. |
| A majority of the nodes | It need not meet a majority of every group. |
| A version of the tenant table as the witness | A leader must not advance the table before its state is confirmed. |

My first version had no exception, and `SalvageTest` showed that six lost nodes of nine could then not be drained with success. A leader cannot tell nodes that are lost from nodes
that follow another leader, so no rule is both exclusive and available there. The drain of a node that is down needs all nodes that are up, and at least one. It can still lose
to another history, but those nodes then reveal it.

## Cost
A command waits for one round of heartbeats, up to 300 ms. With half of the slots down it fails after its timeout, and says that the change applies.

## Tests
`SettingDurabilityTest` and `CopiedEtcdTest.LeaderWithoutNodesAcknowledgesNoChange` fail without the fix. Three tests in `rollback_test.cpp` change nodes without a majority as their set-up, and now
expect that failure.
