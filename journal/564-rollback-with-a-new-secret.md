# A new cluster secret hid a rollback

## How it showed
The independent check of 0.5.0's operator tools restored etcd and replaced the secret in one stop. The revoked key got 200, and `recover` found nothing to do.

## Cause
A node that could not decrypt its table reported version 0, which every history contains, and then overwrote its copy.

## Fix
The node stores the table's cursor unencrypted in the same write, reports it, and replaces its copy only by one as new. If no readable table has what
the nodes have seen, `recover` fails and names the ways out: the earlier secret, a newer backup, or `--replace-keys`. Replacing the keys by default
would lock every client out where the earlier secret is at hand.

## Cost
One key of 40 bytes per node. A store of 0.5.0 has none until its node has served once.

## Tests
`RollbackTest.NodesThatCannotReadTheirTableDetectARollback` fails without the fix. `ReplacedKeysEndTheRecoveryOfAnUnreadableTable` covers the flag.
