# A completion succeeded after its abort

## How it showed
The independent check of [700](700-interrupted-completion-lost-its-parts.md) paused a gateway during completions, overwrote the keys and
aborted the uploads elsewhere, and killed one node. 7 and 5 of 160 uploads got 204 for the abort and then 200 for the completion. With a
retry instead of the abort, the resumed gateway closed the reopened upload, and its parts were lost.

## Cause
A commit also succeeds behind a later write. The request then asked the members to prove that its manifest was never stored, and took
any other result for "applied". The abort had got that proof while all nine were up. After the kill, nobody could get it again.

## Fix
The answer has three values. A request that finds its upload changed counts as applied only if a member says that it has stored the manifest,
which excludes the other proof. Otherwise it reads the upload again. If every member that stored it has restarted, a completion that
applied and was overwritten now gets `NoSuchUpload`.

## Test
`OvertakenCompletionTest.NorAfterTheLossOfAMember*` fails without the fix.
