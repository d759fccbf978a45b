# An empty value counted as lost data

**Found by** the independent check of 9c186ad's operator's tools, in a campaign of salvages.

**Symptom.** After a salvage the status stayed `critical` beside "0 objects", and `node remove` never succeeded. Nothing could be deleted to end it.

**Cause.** A bucket is an empty object, with four copies like any small one. Repair needed one of them, although the record determines them.

**Fix.** A member that finds no copy of an empty value writes its own. That covers empty objects and open uploads too.

**Test.** `SalvageTest.EmptyObjectsAreRestoredWithoutAnyCopy` lacks 48 shards without the fix. Its first version wrote through
`RegisterClient`, which gave it no empty objects, and so failed for another reason.
