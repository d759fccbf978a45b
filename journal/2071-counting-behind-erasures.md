# Deleted parts counted while other parts were erased

Cases s3-4 and access-6, found by the independent checks of S3 clients and of access control.

## How it showed
A tenant with a limit had aborted eight large uploads. A minute later it deleted its only object, and got 507 for over 60 s. There was no fault.

## Cause
All steps of a tenant's collector shared eight slots, and an erasure keeps its slot for two priced deletes per part. The step that subtracts the bytes waited behind them, and so did the nodes' offers.

The same mistake had a second form. That step paid for a listing and for the lookup of a missing key, so it needed more of the tenant's limit than the delete that had caused it. Many deletes thus built a backlog without any erasure.

## Fix
Each kind of step has its own queue. An offered entry moves to the erasures' queue once its phase is known, and the nine members' offers of one version are joined.
The first step is free of charge if all of the upload's parts are unreferenced. That happens once per upload, after priced requests that cost more. The step for an open upload stays priced, because one small part can cause a listing of 10,000.

Releasing the slot after each batch was the other suggestion. It was not built: the first step would still wait for a round of all erasures, at the tenant's rate.

## Tests
`CollectionTest.DeletedPartsStopCountingBesideSlowErasures`, and the workloads `erase_backlog` and `delete_many_objects` of `fault_campaign --part quota-races`.

## Cost
One unpriced listing for each deleted, replaced or aborted upload.
