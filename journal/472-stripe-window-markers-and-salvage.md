# The window of an S3 transfer, markers on a full cluster, and salvage

## A large GET through S3 missed its reservation
`large-objects.toml` through S3 was 0.4% short. Its one tenant needs five stripes in flight, and S3 had three where the native
protocol has eight. The window now grows from three to eight, by one per finished stripe. Eight from the start would take memory for
short objects, and would queue half a minute of work for a tenant with a small limit. Simulator, scaled objects: the median GET takes 229 ms instead
of 496 ms, `reservation` holds for seeds 1 to 3, and repair takes 0.5 s in each.

## A full cluster could not free a multipart upload
A full cluster refuses the manifest of a completion. The completion then left its marker, which protects the parts for 24 hours,
so aborting the upload freed nothing. The marker now goes if no commit was sent. A collection that fails for a transient reason
is also repeated after a minute, where it used to wait for two sweeps.

12 real nodes on a tmpfs of 2.2 GB: after the delete of a multipart object and the abort of such an upload, the used space fell from 1,956 MiB
to 134 MiB between 120 and 150 s. The empty cluster had 122 MiB. A gateway that restarts within a minute of the delete still leaves the
parts to the sweeps, for about an hour.

## Five empty disks left groups unavailable
The slots of the first emptied disks move to other nodes. A group caught up from fewer than five sources only if every earlier holder was
drained, or emptied in place, and a moved slot's earlier holder is neither. No command helped.

| Option | Outcome |
|---|---|
| Mark a backfill's source as emptied | Changes the stored map, and misses a slot that was rebalancing. |
| Accept a source that is not lost | Not monotonic: a returning store could resume its tenure after its replacement has voted. |
| Accept every slot that has a backfill | Chosen. |

The earlier holder of a moved slot can never become a source, so waiting for it gains nothing. The operator's consent remains: the
planner leaves five sources, so fewer arise only from draining or declaring disks. `spec/catch_up.pml` and `spec/returning_store.pml` already
check the rule in this form. Seeds 1 to 450 of the fault campaign pass. On 12 real nodes, all 300 keys were listed, written and read
within 10 s of the fifth declaration.
