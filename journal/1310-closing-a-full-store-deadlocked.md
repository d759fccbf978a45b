# Closing a store after a full volume deadlocked

**Found by** the independent check of ec89cae5, on real processes: in 2 of 2 runs on ext4, and in neither of 2 on tmpfs.

**How it showed.** Nine nodes filled a shared volume. At least three then ignored SIGTERM, until they were killed after 25 to 30 s.
The reopening closes the store in the same way, on the event loop.

## Cause
After NoSpace, RocksDB 7.8.3 resumes by itself on a thread of its `SstFileManager`, whatever `max_bgerror_resume_count` is. That thread waited in `WaitForFlushMemTables`
while the flush thread was idle. `DBImpl::CloseHelper` waits for the recovery before it sets the flag that would end that wait. Why no flush ran was not established.

## Fix
A listener declines the recovery in `OnErrorRecoveryBegin`. `ErrorHandler::HandleKnownErrors` then neither sets `recovery_in_prog_` nor starts the thread.
A storage never accepted a write after a failed one, so it still resumes by its reopening. A failed store now also stops compacting.

## Cost
RocksDB could clear the error of a flush or compaction before a write met it. Now a later write fails, and the node reopens its storage.

## Test
`CompactionSpaceTest.FullVolumeStartsNoRecoveryThreadThatCouldBlockTheClose`. It shows that the thread is absent, not the deadlock, for which no deterministic trigger was found.
In two reruns of the case on ext4, each store failed and was reopened several times, and all nine nodes exited on SIGTERM.
