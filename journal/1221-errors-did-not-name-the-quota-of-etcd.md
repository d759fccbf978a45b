# Errors did not name etcd's space quota

**Found** as a limit of the fix in journal 745.

**Symptom.** With more live data in etcd than its quota allows, every command said "the controller is not the leader", and advised checking the addresses and etcd's majority.
Only the controller's log named the quota.

**Cause.** The log kept no record of why its write had failed.

**Fix.** A controller whose write was refused for space says so in that error and in `/readyz`, until the head changes.

**Limit.** If only one large change does not fit, each attempt ends a term, and the command reports the error of its last attempt. That can be a new leader's, such as too few confirming nodes.

**Test.** `EtcdSpaceTest` fails without the fix.
