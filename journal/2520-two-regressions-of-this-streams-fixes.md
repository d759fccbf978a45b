# Two regressions of the fixes of 2503 and 2513

**Found by** the tester of the fixes (fixsafe-1, fixsafe-2 and fixsafe-3).

## Revocation lists: fixed
With `X509_V_FLAG_CRL_CHECK` ([2503](2503-revocation-lists-were-ignored.md)), OpenSSL picks one list by the issuer's name. If two authorities had one name, the list of one failed the signature check for
every certificate of the other, and nothing connected. A current list also hid an expired one that named more certificates.

The flag is gone. The verification callback refuses a certificate if any list with its issuer's name and signature names it.

**Tests.** `TlsTest.IgnoresTheRevocationListOfAnotherAuthorityWithTheSameName` and `TlsTest.AppliesAnExpiredRevocationListBesideACurrentOne` fail with the flag. Both variants of the tester's script hold on real processes.

## A saturated link in one of three racks: open
Since [2513](2513-a-late-node-lost-a-racks-protection.md), a write waits for a late node that a rack's protection needs, and only its deadline bounds that wait. With 9 nodes in 3 racks, one link of 10 Mbit/s and
200 writers of 1 MB, the tester measured a median of 25-28 s, and 2-30% of the PUTs got 503. Before, none of 4,738 failed and the median was 0.07 s, but the writes did not survive the loss of a rack.
The status stays `healthy`, so it does not name the node to stop. A fourth node in the rack, a paused node and a cut link are not affected.

It was found after the last time for new fixes, and no fix was attempted. It is a known issue without a test.
