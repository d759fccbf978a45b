# A node aborted if it could not start a thread (review-5)

**Found by** the review of outside assumptions. Under `RLIMIT_NPROC`, PUTs ended a node with SIGABRT.

## Cause
Workers end after 500 ms without work, so a node keeps starting them. `WorkerThread::try_create` handled a lack of descriptors, but Asio throws if `pthread_create` fails.

## Fix
It returns null for that too, and the pool's timer tries again. The threads that a process starts only once still end it, at its start.

## Test
`ThreadLimitTest.WorkerPoolRunsAJobOnceAThreadCanStart`.
