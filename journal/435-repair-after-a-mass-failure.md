# A mass failure and an earlier loss

A node died, all nodes paused for 5 s some 17 s later, and its repair started 22 s late (simulator, seed 29). Every silent node's
`out_timeout` restarts during a mass failure, so that the last to return are not rebuilt. Repeated pauses could thus postpone the repair of an
unrelated loss until `mass_failure_timeout`.

A node that had been down for a whole down timeout before is now left out of that (312cb65). Stopping its clock during the mass failure was
rejected: the repair would still be late. A node that dies *during* a mass failure still is, because nothing tells it from one that returns last.
