# Tenant files and node maintenance

## `tenant apply`
One `tenant add` takes 42 ms (real processes, one run), so a script would need two minutes for 3,000 tenants and could stop
halfway. The controller already took a batch as one log entry. `apply` lists the tenants, and sends those that differ in
one batch: 0.14 s for 3,000 and 1.1 s for 30,000 (docs/operators/cli.md). The expected bottlenecks, toml++ on 30,000 tables and
etcd's JSON gateway, needed no work: a run that changes nothing takes 0.38 s, and committing adds 0.55 s to a dry run.

| Question | Decision |
|---|---|
| TOML or CSV | TOML. Its reader already names the line, key and value, and CSV brings separators and decimal commas. |
| Does an omitted key keep its value? | No, it returns to the default. Otherwise deleting `limit` from the file would do nothing. |
| Remove tenants that the file lacks? | No, and there is no flag for it. Removal loses the objects, and a truncated file is valid TOML. |

A percentage is converted once, at the measured capacity, so applying the same file during an outage lowers such rates.
With no node up it used to become 0 without a word, in `tenant add` too. That is now an error.

## `node maintenance`
| Option | Verdict |
|---|---|
| A flag that never expires | A node that dies in a forgotten maintenance is never repaired. |
| An expiry time | Needs a wall clock that successive leaders agree on. |
| A longer `out_timeout` for that node | Chosen. Followers already track when a node went down, so it survives a failover, and forgetting `--end` only delays a repair by a bounded time. |

The natural home was `NodeInfo`, but that is inside every stored map, and the codec has no optional fields. The table is
instead a last `std::optional` field of the log's entries and snapshots. An absent optional is one zero byte, so a 0.1.0
value decodes after appending one.
