# Added keys

## Problem
A tenant had one key. Every backup client could delete every backup, and a rotation was an outage: the old key got 403 a second later.

## Design
The tenant table holds up to 100 more keys per tenant, each with an immutable scope. They follow a `Format4Marker`, so they travel with the
table to etcd, the nodes and the backups, and revocation needs no new protocol. The leader refuses any delta that needs the new encoding before the finalization.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where to authorize | One table from handler to permission, beside the authenticator. A handler without a row is refused to every restricted key. | A column of the routes: a default value would classify a new route silently. |
| Who draws the access key | The command draws a nonce, from which the leader derives it. | The leader: a repeated request is answered with the current tenant, whose last key may be another command's, with another scope. |
| A request that a gateway accepted with an unconfirmed table | It is compared by its own key. | A hash of all of the tenant's keys, as before: the removal of one key would fail the requests of the others. |
| `rotate-keys` | It replaces the primary key, and prints how many others stay. | Revoking all would make it an outage again. |
| `recover --replace-keys` | It drops the added keys. | The table may be older than a revocation, and new secrets for the old scopes would be known to nobody. |
| ListBuckets with a bucket's key | 403 | A filtered list would be a second kind of authorization for one operation. |
| The native protocol with a bucket's key | Refused | Native objects are in no bucket. |

An empty `--bucket` or `--prefix` is an error, because an unset shell variable would otherwise give a key without the restriction.

## Checks
`key_scope_test.cpp` sends every operation with seven kinds of key, inside and outside the prefix. It includes a copy's source in the query, a virtual host, a
repeated `prefix`, a foreign continuation token and another key's upload id. `tenant_test.py` uses boto3 and the aws CLI, with presigned URLs of both signature versions.
The fault campaigns draw no added keys. The tests of revocation cover a paused and a cut-off gateway, and those of recovery a lost etcd and a backup.

## Cost
[1771](1771-traffic-classes.md#cost) has it. About a quarter of that is the copy of the scope into each request's identity.
