# A stored batch of deletes outlived its rules (stale-expiry-batch)

**Found by** the independent check of the operator's tools, as a regression of [2443](2443-deletes-outlived-their-rules.md). A gateway stopped during a lifecycle pass before the finalization, and the tenant deleted the rule through a gateway of 0.7.0.
At any later time, storing an unrelated rule deleted 16 objects.

## Cause
A gateway of 0.7.0 changes the rules without finishing their batch. The next change finished it, and could not tell under which rules it was stored.

## Options
| Option | Verdict |
|---|---|
| Store no batch before the finalization | Tried first. It ends this loss, but up to 16 deletes then follow a changed rule again, also if every gateway is upgraded. |
| Finish only the batch of the replaced rules, always | After a change that failed with its rules stored, the retry would drop the batch of a paused pass, whose deletes would follow the success. |
| **The same, but only for entries from before the finalization** | Later entries keep the rule of 2443. |

Such an entry names the version of the tenant's write of the rules. A pass finishes it only under those rules, and a change only if it has just replaced them.

## The first version missed a restore (restored-expiry-batch)
The same check then showed the loss without 0.7.0. Snapshots from during a pass brought back its batch. The recovery disabled the rule, and the tenant's new rules finished the batch, which deleted 16 restored objects.
I had taken the old release for the only way to revoke rules without finishing their batch. Every entry now names its rules, and is void once `is_configuration_in_effect` fails for them, which covers an abandonment too.
`StalledPassTest.NothingFollowsRulesThatARecovery*` fails without that.

## What remains
Before the finalization, the retry of a failed change does not wait for the deletes of a paused pass, like any change through 0.7.0.

## Tests
`UnfinalizedLifecycleTest.NothingFollowsRules*` fails without the fix, and `.NothingExpiresAfter*` with the first option. On real processes, the check's script holds after a return to 0.7.0, in a mixed cluster, and as its control.
