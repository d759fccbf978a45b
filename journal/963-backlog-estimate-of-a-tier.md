# A tier's backlog estimate omitted background work

A known issue of `tierq::qos`, left from the independent check of 0.5.0's interfaces. `estimate_backlog` promises an upper estimate, and gave
40 ms where 124 ms were served first: a background class within its rate passes spare requests, also after waiting for its limit tag.

The estimate now counts the requests that wait for a limit tag, and what the background buckets can pay for until the tenants' backlog ends.
The store chooses among disks, where an upper bound would mislead, so it keeps the earlier figure as `estimate_reserved_backlog`.

Test: `DiskContractTest.BacklogEstimateOfATier*`.
