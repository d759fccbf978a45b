# Current stores waited during an upgrade

The independent check of journal 740 crashed nodes of 0.5.0 between their registration and their storing it, under a new controller. Their stores counted as older copies, and seven of nine waited for good.
A store of 0.5.0 lists no processes, so such a process leaves no trace in it.

At its node's address, a store without a write count is no longer judged by the last process. A copy from before the upgrade is still recognized once the upgraded node has reported a write.

Test: `MembershipTest.OldNodeThatCrashedBeforeItStoredItsRegistrationIsCurrent` fails without the fix.
