# Open: a missing ninth shard, and the price of a superseded PUT

**Found by** the comparison of the manual with the promises. Both now have an expected failure.

| Bug | Cause | Why it is open | Test |
|---|---|---|---|
| A stripe keeps eight shards while only eight nodes have space. | Its shards must be on distinct nodes. | A second shard on one node would not let it survive another loss of a node. | `KnownIssueNinthShard`, which does not cover the slow disk |
| A PUT of several stripes is read and written again. | Its version is chosen at its start and names its pieces, so a later write outranks it. | Acknowledging it as overwritten would order it before its own last byte. A rank apart from the version changes the stored record. Not tried. | `KnownIssueSupersededPut` |
