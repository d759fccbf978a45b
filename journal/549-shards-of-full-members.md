# Nothing rebuilt the copies that substitutes kept for full members

## Problem
Entry 211 left this open, and the independent check of 0.5.0's data lifecycle showed it. With 4 of 9 nodes full, three disk
replacements, one at a time, destroyed 10 of 1,000 small objects. Before them the status was `critical`, "too few shards to read",
while every object was readable.

## Cause
Only a member restores its slot's shards, and a full one did nothing. The status added up the members that lack any shard,
although substitutes had them.

## Fix
A full member now examines its missing keys. If no node has its shard, it rebuilds it onto the substitute that the record
names, or for a small object onto one of the five members without a copy. Readers ask those five when they find no other copy, so
the record stays immutable. The keys are then [postponed](548-lost-objects-stop-repair.md). A stripe needs no such rule: any
node that could be a new substitute can take the slot.

The member reports the worst stripe that it has seen, and the status counts such members together as that stripe. Slow members
added up in the same way. One that lacks only shards of writes since the last change of a node, none of them suspect, now counts
with the others as one shard, which is what an acknowledgement allows.

## What failed
A full member began to examine keys while it was still copying its records. That made the copy run at full speed and read nine
times as much, which two tests of the copy noticed. It now waits until it votes, and 2 s more, in which the controller can move the slot.

## Cost
Each pass asks up to 24 disks about each small object that the member lacks. A read of a small object without a reachable
copy takes a second round.

## Left
After a change of a node, the status adds up the members that lack older shards until each has had them all, so it can still
overstate what one stripe lacks. It counts an empty disk's capacity at once.

## Tests
`FullMemberTest.CopiesOfAnEmptiedSubstituteAreRebuilt`, `StatusCountsTheCopiesOnSubstitutes` and `MissingCountTest` fail without the fix.
