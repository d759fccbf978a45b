# The scheduler's checks of 0.7.0

## Campaigns
Simulator, modeled disks, c781a760, fresh contiguous seeds. The `realistic` run was to have 300 seeds, but a large one had not ended, so the count stops before it. 0.6.0 did not run on these seeds.

| Profile | Seeds | Break a promise | `reservation` | `degraded` | `weight` | `overload` | `repair_floor` | `isolation` | `saved`, `limit`, `answered` |
|---|---|---|---|---|---|---|---|---|---|
| `realistic` | 110001-110289 | 68, or 24% | 38 | 17 | 12 | 12 | 3 | 1 | 0 |
| `stress` | 50001-50300 | 102, or 34% | 67 | 33 | 18 | 6 | 5 | 3 | 0 |

On other seeds, 0.6.0 had 23% and 31%. So this release's changes to the scheduler closed single causes and did not lower the share, whose goal was a quarter of 0.6.0's. [1700](1700-realistic-seeds-again.md) lists the patterns that remain.

## Real processes
One run each of d5059cbd on a new machine of 32 cores, with modeled disks.

| Command | Result | Steal, s |
|---|---|---|
| `make demo`, from a fresh checkout | 312 s with the build. tierq broke no promise, with a p99 of 16.6 ms during repair against 49-178 ms for the baselines. | 11 |
| `make test-rates` | **Failed** 2 of 19 checks. `isolation`: the p99 reached 74 ms, and the bound is 45. `degraded`: the status gave a capacity of 2,395 where 2,196 was expected. Neither is traced. | 57 |
| `node-loss.toml`, with the program from the package | Every exercised promise held. The p99 during repair was 49 ms, and 124 requests failed. | 142 |
