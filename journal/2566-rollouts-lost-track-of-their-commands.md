# Rollouts lost track of their commands and of their maintenance (operations-11)

**Found by** the independent checks of the operator's tools. Three finds had one kind of cause: the rollout's state did not say what might still stop a node.

| Symptom | Cause | Fix |
|---|---|---|
| A resumed rollout stopped two nodes beside one whose earlier command still ran, and all writes failed. | It ended the maintenance of every node that was up. | The state lists a command before it starts. Its node stays in maintenance until it has restarted, and a resumed rollout first waits for it. |
| `--resume` exited with 0, and skipped a node that a failed command had left down. | Only nodes that are up got a command. | The state lists failed commands, and those are repeated for a node that is down, unless it is drained. |
| Two rollouts stopped four nodes. | One relied on the other's maintenance, which the other then ended. | A maintenance has an owner, and each rollout starts and ends its own. |

## Options
- Repeating every interrupted command is simplest, but one that has succeeded has left its machine rebooting, so the repetition fails. An outer shell therefore records the exit code with the node's `boot_epoch`.
- One rollout at a time, enforced by the leader, needs no stored field. But a new leader would not know the holder, and an operator's maintenance can end at any time too.

The owner is a field that 0.7.0 skips. With a leader of that release, or the format of 0.6.0, a rollout has no owner id, and relies on an existing maintenance as before.

## Tests
`RolloutTest.KeepsANodeInMaintenance*`, `RepeatsAFailedCommand*` and `KeepsItsMaintenance*`, and with real processes `test_maintenance.py`.
