# Revocation lists were ignored, and the rest of J17 and J18

**Found by** the survey of known bugs. OpenSSL loads a revocation list from a CA file without an error, but applies it only with a flag, so a revoked certificate stayed valid.

## Fix
The flag is always set. OpenSSL would then refuse every certificate whose authority has no list, or an expired one, so the verification tolerates those errors. An expired list still revokes what it names.
[2520](2520-two-regressions-of-this-streams-fixes.md) replaced the flag. No setting was added. The lists are read at the start, like the certificates.

**Test.** `RevocationListTest.RefusesARevokedCertificate` fails without the flag, for a current and for an expired list. It ran on internal connections; those to etcd use the same context, and were not tested with a list.

## What is not a fault of the code
| Part | Why it stays |
|---|---|
| No rate limit on connections and failed signatures | Keys are random and too long to guess. Unauthenticated connections share one budget of memory and descriptors, and their steps go first for at most a quarter of a pass ([270](270-scheduling-a-gateway.md)). A limit by address would be a new setting: behind a proxy all clients share one, so no default is right. It was not built. |
| A plain etcd on loopback | The listener is etcd's, and the operator has configured it. Its users can also rewrite or delete the state, so encrypting the values closes nothing ([093](093-closing-etcd.md)). The controller can only refuse to start. A local cluster uses certificates. |
| `public-read` opens all objects | That is the documented way to publish, and objects have no ACLs. Opening only the listing would make every published site private (`KnownIssuePublicBucket.*`). |
| One origin for all public objects | A browser's origin is the scheme, host and port, and the documented URL has the tenant in its path. A `sandbox` policy would also take a page's own storage and requests from it. Host names for each tenant are a feature. |
