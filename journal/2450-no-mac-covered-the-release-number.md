# No MAC covered the release number (J18)

**Found by** the design of the release numbers in 0.7.0, which recorded it as a limit. A relay could raise the number of a process of 0.7.0, so that it would not block the finalization, and would be served after it.

## Fix
An earlier release cannot verify a MAC over new fields. So the MACs cover both numbers exactly if both are at least 8. If a relay raises one, its receiver covers the numbers and its sender does not, and the handshake fails.
That needs no further field or MAC, which was the other option.

A relay can still lower both numbers. The two ends then take each other for earlier releases, and refuse each other after the finalization, which a relay achieves anyway by dropping the connection. It can also pass 0.6.0 off as 0.7.0.

The other parts of J18 are unchanged: rate limits for connections and failed signatures, plain etcd on loopback, and revocation lists.

## Test
`HandshakeTest.ARelayCannotRaiseTheReleaseNumber`. The commands of 0.7.0 and of this release also passed the handshake with each other's clusters.
