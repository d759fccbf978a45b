# The independent check after the scheduler's rework

**Problem.** The manual quoted [runs](365-check-under-saturation.md) from before 0.4.0. These repeat the unchanged check,
once each, on real processes with real bytes. Each had 4 cores, shared with other work, at a load average of 35-75.

| Commit | Schedule | Requests | Broken |
|---|---|---|---|
| 4750254 | `full` | 38,231 | none |
| 4750254 | `operator` | 46,913 | none |
| 4750254 | `scarce-cpu` | 121,967 | `reservation` (99.0% of owed), `weight` (a factor of 3.2), `isolation` (p99 up to 304 ms against 21), `overload` (74% after a pause), `degraded` |
| Shortly before 4750254 | `slow-disks` | 146,457 | `isolation` in 385 of 443 windows, `shedding` |
| 0ff45bb | `slow-disks` | 152,808 | `isolation` in 438 of 446 (up to 148 ms against 51), `shedding`, `reservation` (97.7%, where the limit equals it) |
| 0.4.0, at the same time | `slow-disks` | 150,778 | `isolation` in 455 of 458 (up to 136 ms against 53), `shedding`, `reservation` (98.2%), `weight` |

No run lost a write or returned a wrong result.

- I took `isolation` on slow disks for a regression, since it had held on an idle machine. 0.4.0 breaks it as often beside
  the same load, so these runs cannot show one. It needs a run on an idle machine.
- The shedding order is still broken: silver lacked 929 units in a window in which earlier classes got 1,635.
- In `scarce-cpu` the status now says `degraded`, as it may when CPU time is scarce. The check knows only disk time, so it
  counts that as broken. It was left unchanged. The status names gold as shed for a part of that time.
