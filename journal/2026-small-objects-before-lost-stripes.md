# Repair examined thousands of lost stripes before the last copies of small objects

**Case:** J4, or `register-1`. **Found by** the release checks of 0.7.0 ([1855](1855-release-checks-of-0.7.0.md)).

**How it showed.** Five of nine disks were replaced, which destroyed 4,200 stripes. Repair needed up to 15 s to find each of them lost, and the backlog did not change meanwhile. An operator who
took that for the end, and replaced another disk, destroyed the small objects that had one copy left.

**Cause.** A member repairs in the order of the keys.

| Option | Result |
|---|---|
| Leave examined keys out of the backlog | Not built. The figure would move, but the small objects would wait as long. |
| A second list for small objects | Not built. It needs its own bound, and those beyond it would wait as before. |
| Postpone the old stripes unexamined, until no small object is missing | Chosen. The postponement and its second inventory existed already. |

It applies to a member's first pass in a group that lacks more than three slots. Stripes that were written since the member joined do not wait, and a small object that keeps failing ends the wait.

**Test.** `LostObjectTest.SmallObjectsAreRestoredBeforeTheLostStripesAreExamined`: 5 s after the loss, 22 of 200 small objects were whole without the fix, and all are with it (simulator, 2 ms per message).

**Cost.** One more scan of such a group's records. A stripe that substitutes or migration sources can still restore waits for the small objects.
