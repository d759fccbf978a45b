# Short secrets could be guessed offline

## How it showed
Journal 100 noted it from reading: a program that takes a stopped process's port receives a MAC under the secret. `my-cluster-secret` met the minimum of 16 characters.

## Fix
A process refuses a cluster secret or admin token with fewer than 32 characters, or fewer than 8 distinct ones. The alternate secret keeps its minimum,
because no client sends a MAC under it, and a rotation needs it.

## What remains
No check can tell that a long secret is predictable (`KnownIssueHandshake`). I worked through these changes of the handshake and built none:

| Option | Why it does not help |
|---|---|
| A password-authenticated key exchange | A server of 0.5.0 needs the MAC in the first frame. For a rolling upgrade the client must fall back to that, and an impostor can ask for the fallback. |
| A slow key derivation | The same fallback, and it only slows the guesses. |
| The server sends the first MAC | Anyone could then ask for it. |

## Test
`RoleConfigTest.RejectsAShortOrRepetitiveClusterSecret` fails without the fix.
