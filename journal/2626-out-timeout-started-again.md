# `out_timeout` started again (J33)

**Found by** the `realistic` campaign, in seed 100636 ([1800](1800-the-floors-debt-on-slow-disks.md)). Two nodes died during a pause of the controllers, and a third paused for 5 s. Their repair started over 10 s late.

## Cause

Three silent nodes are a mass failure. Its last nodes got a whole `out_timeout` from its end, however short it had been. And a leader's pause counted toward `out_timeout` only for nodes that had failed before it, and not in a mass failure.

## Fix

- The last nodes get as long again as they have been silent, up to `out_timeout`. So a mass failure that ends within half of `out_timeout` postpones nothing, and a long one behaves as before.
- A leader's pauses count for every node that is not heard afterwards, up to a quarter of `out_timeout`. Counting them whole would start the repair of a node that restarts just as a long pause ends.

Asking the nodes when they last heard the dead one would be exact, but it needs a new report. Not built.

**Cost:** a node that fails during a leader's pause can be out after 45 s instead of 60. The last node of a power loss of 20 s is out after 60 s instead of 80.

## What remains

After a pause of over 15 s, repair is still late by the rest. The other seeds of 1800 have other causes, and were not touched.

## Tests

`MassFailureTest.*`. Seed 100636 now keeps `repair_floor`.
