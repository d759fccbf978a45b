# The check of a head that stayed current never ended

Seed 22 of the fault campaign did not converge once another change had shifted its timing: one check of a segment remained, and looked its head up every `sweep_interval`.

A member adds the check when it replaces a head, and kept it for as long as the head was current, since the replacement might still spread. If the replacement was
dropped as abandoned, or the node left the group, that never happened.

The check now also ends if the head is current and the node holds no replacement of it. The members that have the head add their own checks when they replace it.
No object data was affected.

Test: `SegmentCheckTest.EndsWhenTheReplacementOfTheHeadIsDropped` fails without the fix.
