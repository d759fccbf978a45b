# A removed class renumbered the others (record-9, record-10)

**Found by** the check of a client's record against every promise. After `tierq tenant class remove` of an unused, earlier class, a running download with a limit
of 20 completed 1,355 units in a window, or fell under a sibling's limit.

## Cause

A class's index was its position among the definitions. Requests, queues, the sequencer's accounts, CPU accounts and usage counters all hold that index.

## Options

- **Renumber everything at the change.** Gateways, sequencers and the leader learn of it at different times, so the reports in between would be wrong.
- **An index in each `TrafficClass`.** Every place that builds a class from a file or a scenario would have to assign one.
- **A mask of vacant indexes in the policy.** Zero is the old meaning, so stored tables need no migration. Chosen.

## Fix

`TenantPolicy::remove_class` marks the index as vacant, and `find_or_add_class` reuses one only when all four have been used, because requests of the removed class may
still run. `tierq tenant apply` compares policies without their indexes; before, a file with the classes in another order counted as a change at every run.
The leader stores no mask until the upgrade is finalized, because 0.7.0 would number the classes differently from its neighbours.

**Left:** a class that reuses an index continues the leader's counters of the removed one.

## Tests

`ClassIsolationTest.ADownloadKeepsItsLimit*` sent 24 stripes in 5 s without the fix, at a limit of 2 per second. `ClassIndex.*` draws 2,000 changes.
`KeyAndClassTest.RefusesABadClassWithTheCause` had asserted the renumbering, and now asserts that the index stays. record-9 completes 210 units against a bound of 220.
