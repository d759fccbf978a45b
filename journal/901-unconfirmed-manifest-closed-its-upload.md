# A PUT closed an upload whose manifest had not applied

**Found by** an independent check, by reading the code. I reproduced it in the simulator.

**How it showed.** A dying gateway's commit of a manifest reached one member. GET answered `NoSuchKey`. After a PUT of the key, the repeated
completion got `NoSuchUpload`, so the parts were garbage.

**Cause.** A write closed the upload of the manifest that it had replaced. It took that from its first round, which yields the highest
record of any member, confirmed or not.

**Fix.** Writes close no upload. Reads [do](900-completion-applied-twice-after-its-history.md), and they use only confirmed records.

**Test.** `ClusterCompletionTest.APutThatSees*`, which failed without the fix.
