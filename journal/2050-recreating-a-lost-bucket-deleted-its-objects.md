# Recreating a lost bucket deleted all its objects (operator-1)

**Found by** the independent check of the operator's tools, on real processes. After `group abandon` a bucket was missing, and the tenant created it again, as the manual says.
That request deleted every object of the bucket, also those in a cell without any fault. No import brought them back.

## Cause
The name had been used before, and the survivors had only that earlier bucket's tombstone. A bucket whose record follows a tombstone takes every older object for an orphan, because the name was empty when that tombstone was written.
But the tombstone proves that only for the time up to itself. It says nothing about a bucket that came after it and was lost.

## Options
| Option | Verdict |
|---|---|
| Store the deleted bucket's creation time in its successor | It names one earlier bucket, and an orphan can be of any. Stored buckets lack it, and creation times come from different wall clocks. |
| Distrust evidence across an abandonment (chosen) | The map has that epoch since 2049. |

The same mistake was in three more places, which now use `predates_abandonment`: a `d` key whose removal was lost, the abort of the uploads that a new bucket finds, and a writer that deletes its own version when it sees a tombstone.

## Cost
An unacknowledged write to a deleted bucket can appear in the next bucket of that name, if it is from before the abandonment of that bucket's group.

## Test
`RecreatedBucketTest.CreateBucketAfterAnAbandonmentRestoresTheObjectsAndUploads`.
