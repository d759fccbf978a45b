# `advertise` accepted addresses that nobody can connect to

## How it showed
The independent check of 0.5.0's operator's tools saw `config check` pass `advertise = "0.0.0.0:7001"`, and a port of 0.
It also followed deployment.md as root, which made a secret that the user `tierq` could not read.

## Cause
Only `listen` was checked for a wildcard. The manual's first step lacked a `chown`.

## Fix
The config file is refused, with the key and the reason, and the step has the `chown`. Any other wrong address is still
accepted: see [676](676-tests-of-known-issues.md).

## Test
`RoleConfigTest.RejectsInvalidValues` has the three forms, and fails without the fix. The manual's step has no test.
