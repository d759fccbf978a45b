# A short stall was reported as a shortage

Found by running `remote-site.toml` with different network jitter. In 3 of 20 runs the status was `degraded` for lack of network,
although every window had its reservation.

The controller judges the last 3 s. Behind the lossy link, a tenant got 77-89% of its reserved rate in such a span, and far more
before and after.

While a cause is present, the controller now keeps each tenant's service above its reserved rate, up to 1 s of that rate. A dip is
no shortage while that surplus lasts and the tenant has reached its rate in one of the last three reports. The second condition
bounds the delay for a lasting shortage, however mild. The cost: after a surplus, a shortage may be reported up to 3 s after it
began, plus the reports' delay. A window of 10 s would have exceeded the 5 s that `degraded` allows.

Test: `FieldFailure.StatusStaysOkOnASlowNetworkThroughAStallThatEarlierServiceCovers`.
