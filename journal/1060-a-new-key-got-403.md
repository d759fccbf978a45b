# A new key got 403 from a gateway that was cut off

**Found by** the independent check of [the fix for revoked keys](906-revoked-key-after-a-partition.md), on real processes.

**How it showed.** A gateway was cut off during `rotate-keys`. A request with the new key got `403 InvalidAccessKeyId`.

**Cause.** Only requests with a known key asked whether the tenant table was current.

**Fix.** An unknown key is invalid only if the nodes have confirmed the table within the last second. Otherwise the request gets 503 at once,
or `kUnavailable` in the native protocol. It does not wait, since no tenant's share would bound such requests.

**Cost,** by reading. A key that is invalid also gets 503 while the table is unconfirmed: in a partition, just after a pause, and at times behind a slow link to the nodes.

The native handshake had [the same mistake](1240-a-handshake-called-a-new-key-wrong.md).

**Tests.** `UnknownKeyTest.*` and `PolicyChangeTest.GatewayThatMissedANewKey*`, which failed without the fix.
