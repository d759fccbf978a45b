# Open: any node can administer a cluster without an admin token, and a weak secret can be guessed

Journals 93 and 100 noted both from reading. Both need a configuration that the manual advises against: its steps and a local cluster
create a token and a random secret.

## The attempt
Commit 7c0dd99 required `admin_token_file`, and refused secrets with fewer than 32 characters. It was undone. It only refused
configurations that the manual of 0.5.0 allows, so such a cluster would have stopped in the middle of its upgrade, and a long
secret can be as predictable as a short one.

## Options that lost on paper
| Option | Why |
|---|---|
| Derive a token from the secret | A node can derive it too. |
| Accept the secret only on loopback | Nodes may share a controller's machine. |
| A password-authenticated key exchange, or a slow key derivation | A server of 0.5.0 needs the MAC in the first frame. For a rolling upgrade the client must fall back to that, and an impostor can ask for the fallback. |
| The server sends the first MAC | Anyone could then ask for it. |

## Tests
`KnownIssueControlPlane.SecretOfANode*` and `KnownIssueHandshake.SilentServer*` are expected to fail.
