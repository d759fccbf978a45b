# An import revived collected parts (operator-11)

**Found by** the independent check of the operator's tools, on real processes. A client had repeated a part of each upload, and the gateway had deleted the replaced attempts. The import of an old volume into the healthy cluster
first failed, and then added 16 deleted records. The health became `critical`, because one volume has too few of their shards.

## Cause
An import adds a part that looks deleted if an object needs it ([1610](1610-late-holders-and-late-imports.md)). It took every key of an upload for needed if the object had that upload's id, but an object needs only the attempts in its manifest.

## Fix
The import reads the manifest, and keeps its attempt ids for the other parts of that object. If the manifest is unreadable, the part counts as failed, and the command asks for a repetition.
Taking such a part for needed would spare that repetition, but a timeout would then cause this bug again.

## Cost
One read for each multipart object of which the cluster lacks a part. If the manifest's shards are lost too, its parts are added only by the pass after the one that has imported those shards.

## Tests
`PartImportTest.*`.
