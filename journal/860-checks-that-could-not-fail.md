# 860. Checks that could not fail

A review of 0.5.0's checkers against the promises found four that accepted plainly broken runs. Each now has hand-built records in
`tests/bench/check` that it rejects.

| Check | Before | Now |
|---|---|---|
| Service with one or two nodes down | Held if one request succeeded | Every failed attempt breaks `saved`, listings and large objects too. Only an expiry with another cause is excused. |
| Queue bounds | Judged only in a run with a pause | Judged in every run |
| Corrupt shards | Not judged | A backlog after a detection gets the floor, and no live node lacks a shard at the end. Without writes, moves and losses, every corrupt shard must be detected, and a rebuild must follow. |
| A status for CPU time or the network | Could flap | May return after `ok` only for a new fault or a new shortfall |

**Wrong guess.** My first version excused an expiry only under congestion or with a short timeout. It broke `saved` in all five runs of
`sold-out.toml` and in seeds 13 and 24 of the campaign, each time for a saturating tenant that has objects of several stripes. Such a request waits for its tenant's
rate at every stripe, and `reservation` judges it stripe by stripe. It may now expire, but not fail earlier.

**Not chosen.** Counting every expiry would report a collapsed baseline's overload as a broken `saved`. Asking the nodes which injected
corruptions remain would cover runs with writes too, but changes a message between processes.

No simulated test failed under the stricter checks. `docs/promises.md` lists the slack that remains.

CI's runs on real processes waive all checks of rates. `make test-rates` waives none.
