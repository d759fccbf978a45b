# Replaced attempts of an open upload kept counting

Cases access-7 and access-8, found by the independent check of access control.

## How it showed
A part of 16 MiB that was replaced by one of 6 MiB counted as 16. Two concurrent first attempts of a part both counted. Either gave 507 below the quota until the upload was closed, without a fault.

## Cause
The collector counted each part's largest attempt, so that its result would hold whichever attempt a completion used. And an UploadPart scheduled the collector only if it found a pointer.
Concurrent attempts find none, and neither does the retry of a request that ended between its part and its pointer. Sweeps skipped open uploads.

## Fix
The attempt that the pointer names counts. If a completion uses another one, the UploadPart that replaced it schedules a new count anyway.
An abort's credit had to follow: with the largest attempt, it and the entry could subtract the same bytes.

An attempt now claims a version of its pointer before its own commit. The pointer's write claims a second one, so a counter above two shows another attempt, whether that is running, cancelled or crashed.
Claims are only in the nodes' memory, so sweeps also count open uploads.

**Wrong first attempt.** The steps from the part's commit to its pointer were made uncancellable. `ClosedConnectionTest.UploadPartDoesNotReplaceALaterAttempt` failed: the pointer of a client that had gone replaced that of its retry. It would not have covered a crash either.

## Tests
`CollectionTest.APartThatASmallerOneReplacesStopsCounting`, `CollectionTest.ConcurrentFirstAttemptsOfAPartCountOnce`, `CollectionCrashTest.ARepeatedPartCountsOnceWheneverItsFirstAttemptEnds`, and `fault_campaign --part quota-races`.

## Cost
One more lookup before the commit of each part, free of charge.
