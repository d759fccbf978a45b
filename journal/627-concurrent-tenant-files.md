# Two `tenant apply` commands left a mix of both files

## How it showed
In the second independent check of 0.5.0's operator's tools, 6 to 12 of 20 concurrent pairs ended in policies that matched neither file.

## Cause
The command sent only the tenants that differed from its earlier listing.

## Fix
It sends all of the file's tenants, and the leader leaves the unchanged ones out of its log entry. A guard by the table's version would need retries.
Repeating a command that failed for lack of nodes now also waits for them, where it would have found nothing to do.

## Cost
A file without changes takes a commit, and its request has the size of the file.

## Test
`CliTest.ConcurrentTenantFilesAreNotMixed` runs 20 pairs of real commands. It failed without the fix, but depends on a race to do so.
