# Two recoveries produce one epoch

**Found by** the independent check of 5ebfb53's operator's tools, in a random campaign, and repeated twice.

**Symptom.** etcd is restored again directly after a `recover`. The next `recover` succeeds, and the cluster stops within a second. A
third one restores service. No data was lost. With 3 s between the two, ten attempts held.

**Cause,** from logs and reading. `Recovery::get_next_version` adds a constant to the nodes' maximum, which has not changed yet. A
process that saw the first result then reports a conflict.

**Open.** No fix was tried, and there is no test. `recover` should reply only once the nodes have stored its result.
