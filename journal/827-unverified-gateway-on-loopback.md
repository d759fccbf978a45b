# The load generator did not verify a gateway on loopback

## How it showed
It was a known issue. A program that took a stopped gateway's port received the requests of `tierq load`.

## Cause
The generator has the cluster secret, whose proof would make the gateway trust the connection and exempt it from the tenants'
budgets. So it used the secret only where it needed encryption.

## Fix
It always proves the secret, and names an access key that asks for public access only. That costs a round trip for each connection,
and the generator needs gateways of its own release.

## Left as they are
A weak secret can still be guessed offline from the one MAC that an impostor receives. If the server sent the first MAC, anyone could
ask for it. Only a password-authenticated key exchange avoids both, and OpenSSL 3 has none that is not deprecated.

Without `admin_token_file` the cluster secret still administers. Requiring the file would stop controllers whose config follows the
manual of 0.5.0, and a holder of that secret can erase every object through the nodes anyway.

## Test
`HandshakeTest.AnonymousClientSends*` fails without the fix. `.AnonymousClientGetsNoClusterAccess` checks the grant.
