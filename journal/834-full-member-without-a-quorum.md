# A full member rebuilt no copy while three others were down

## How it showed
The independent check of [551](551-copies-on-spare-members-hidden-by-a-move.md) found it; [554](554-open-locations-of-rebuilt-copies.md) has the symptom.

## Cause
The copy's location was committed first, which needs seven members.

## Fix
If that commit fails, the copy is written anyway, and the key stays in repair until its location is committed. Each such copy waits 2 s
for the commit, so several full members can choose the same node. My first test took those extra copies for a failure.

## Test
`FullMemberTest.CopiesAreRebuiltWhileThreeMembersAreDown*`. Its first version failed without the fix, but for another reason too, and
the present one was run only with it.
