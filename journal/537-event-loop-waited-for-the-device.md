# The event loop waited for a slow device

## Problem
The independent check of 0.5.0's disks gave one node a device that took 0.2 s per I/O. Its event loop was blocked in 73% of the samples, and
it was marked down 9 times in 30 s.

## Cause
The loop reads a value itself only if that cannot block, and both tests for it were wrong. `cachestat` counts pages that are still being
read, for which `sendfile` then waits. And a read with `RWF_NOWAIT` starts readahead, which waits while the device's queue is full. The reads
of RocksDB's tables relied on that flag too.

## Fix
`PageCacheProbe` asks `mincore`, which counts only pages that are up to date, before each such read. Segments are read with
`POSIX_FADV_RANDOM`, so no page carries the mark that starts the next readahead.

The first version mapped the range for each question. That took 5 µs of CPU time, against 0.3 to 0.6 µs for `cachestat`, so the mapping now
lives as long as the file's descriptor.

## Cost
One `mincore` for a cached value under 32 KiB, and for a table block that is not in the block cache. Neighbouring values are no longer read ahead.

## Test
`LargeValuesTest.CallingThreadSubmitsNoIoForAnUncachedValueOrTable` fails without the fix, for a value and for a table. No test has a read in flight,
since that takes a slow device; the check's script, which has one, now passes.
