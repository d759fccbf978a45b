# Idle connections took all descriptors, and the node aborted

**Found by** the independent check of 0.5.0's guards, on real processes with the documented limit of open files.

**How it showed.** 4,200 connections that sent nothing made a node abort at its next shard read.

**Cause.** Two. The budget of 4,096 anonymous connections ignored the process's limit. And a worker thread, which starts on
demand, asserted that it could open its eventfd.

**Fix.** Anonymous connections get at most a quarter of the limit. The worker pool retries a thread that cannot start, and a
name lookup without a thread fails its connection. The HTTP listener had the first mistake too: it closed idle connections
only at EMFILE, when the gateway could no longer connect to a node. It now does so from three quarters of the limit, which
it reads off the new descriptor's number. Closing one was not enough, because the next connection took the freed low number
unnoticed, so the new socket moves there.

**Tests.** `AnonymousBudgetTest.ConnectionsLeaveMostDescriptorsFree`, `DescriptorLimitTest` and
`HttpServerTest.IdleConnectionsLeaveDescriptorsFree`.
