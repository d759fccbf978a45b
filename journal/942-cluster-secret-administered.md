# Any node could administer the cluster by default

## How it showed
Journal 93 noted it from reading, and journal 827 left it for compatibility.

## Cause
A controller without `admin_token_file` took the cluster secret for the token, and only warned.

## Fix
The key is required, and no code falls back to the secret. A token that equals the alternate secret is refused too; only the primary one was compared.
Deriving a token from the secret lost, because a node can derive it too. Accepting the secret on loopback lost, because nodes may share a controller's machine.

## Cost
Controllers and `tierq load` need the file. The manual's steps and a local cluster already created it.

## Tests
`AccessTest.NobodyAdministersIfNoTokenIsSet` and `RoleConfigTest.ControllerNeedsAStrongAdminToken*` fail without the fix.
