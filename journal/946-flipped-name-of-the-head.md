# A flipped bit in the name of `head` split etcd's members

An independent check of the operator's tools flipped a bit in the key's name on one of three members. In three of six runs the cluster then stopped for a rollback.

That member returned the head's previous revision beside the current checksum. The controller took any checksum of another revision for a leftover from before a write by 0.5.0, and claimed the old head.

Only an older checksum can be such a leftover. A newer one, or one without a head, now counts as damage, and the controller reads another member.

Test: `ReplicatedLogTest.HeadWhoseLastRevisionIsLost*` fails without the fix.
