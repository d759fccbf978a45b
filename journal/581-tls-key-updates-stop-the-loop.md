# TLS key updates stopped a gateway's thread

**Found by** the independent check of 0.5.0's guards, by reading the code.

**How it showed.** One connection without a credential sent 12 MiB of KeyUpdate records, and all tenants waited 7 s.

**Cause.** `SSL_read` does not return while records without application data keep arriving.

**Fix.** `TlsRecordGuard` counts records against the reads that return data. A peer may send 64 more, and then one per 16
reads; beyond that its connection closes. The internal connections use it too, since with certificates they also speak TLS
before any proof. Clearing `SSL_MODE_AUTO_RETRY` would return after each KeyUpdate, but would let the flood go on for ever,
without a timeout, and only covers handshake messages. With the fix, the slowest read beside the flood took 0.02 s.

**Tests.** `TlsGuardTest` and `TlsStreamTest.RefusesAFloodOfKeyUpdates`.
