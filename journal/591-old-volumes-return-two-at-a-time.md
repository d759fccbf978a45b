# Old volumes return two at a time

## Problem

Journal 200 left this open, and the independent check of 0.5.0's background work showed it on real processes. Four volumes were replaced,
clients wrote, and the four old volumes were put back at once. All were accepted, and 51 of 200 objects were unreadable. An old volume
lacks what its replacement took, so its admission is the loss of a node, and only the manual limited that to two.

## Fix

A returning store waits while two other slots of one of its groups are being rebuilt. Registrations of the same epoch count. It is admitted
when the repair ends; if that needs its replacement, the operator starts that again, and the map still accepts it.

That rule alone would never end where the repair needs the returning store: four replacements cannot rebuild older objects. If the store has
such an unfinished slot, two things change.

- Only the slots of stores that have returned count. A node stores and reports that it has returned, so a restart admits no third.
- A group does not count if nothing was written to it. Three members that have stored no commit since the store's last map prove that,
  and so does a group that cannot catch up.

## Options that lost

| Option | Why |
|---|---|
| Exit instead of waiting | The operator would have to start nodes again that a finished repair admits by itself. |
| Count only slots that were assigned after the replacement | Of four replacements declared in turn, the first two could not return first. |

## Cost and limits

- A report has two more fields. A node of 0.5.0 omits them, and counts as having stored a commit.
- With six or more replacements that took writes, two returned stores cannot finish their repair, and the third needs `returning-disk`.
- Deleting more than two replacements still destroys what only they held.

## Tests

`StoreAdmissionTest.ThirdVolumeWaits*` fail without the fix. `spec/returning_store.pml` has the limit, and catches `ADMIT_ALL`. On real
processes, two of four volumes waited, and all 200 objects were readable once their replacements were back.
