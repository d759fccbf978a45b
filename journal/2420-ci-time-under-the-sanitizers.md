# The time that CI takes under the sanitizers

**Problem.** `.ci/run` took 37 minutes on a new 32-core machine, against a budget of 35. The sanitized tests were 1,404 s of that, with every core busy.
The suites that they cover take about 4,200 s in the release build, so the sanitizers cost a factor of about ten.

All figures are CPU time on a machine with a load average of 45-90. The same program varied by up to a factor of two there, so shares of a profile decided where times could not.

## The pointer checks prevented inlining
A fifth of the samples of `fault_campaign --part outages` were in Abseil's B-tree, in accessors that the release build inlines. Each pointer check of UndefinedBehaviorSanitizer
is a call with arguments, which the inliner counts against the function. Every call that remains then allocates a frame on AddressSanitizer's fake stack.
That is also why turning `detect_stack_use_after_return` off had seemed to be the best option: it saved 38% of one seed, but it drops a check.

The table has 100,000 operations on a `KeyValueTable` and 200,000 on a `SimFile`, one run each.

| Flags | Table, ms | File, ms | Decision |
|---|---|---|---|
| The release build | 63 | 68 | |
| AddressSanitizer alone | 265 | 245 | |
| Both sanitizers, `-O1` | 800, 980 | 1,448, 2,139 | Before |
| `-O2` | 615 | 1,659 | |
| No pointer checks in `/usr/include` | 1,016 | 1,843 | No gain, and it drops checks |
| No `vptr` check, `-O2` | 701 | 1,642 | The same |
| `-O2 -mllvm -inline-threshold=1000` | 390 | 295 | Compiles for 40% longer |
| Every check but `vptr` traps | 328 | 394 | Loses the messages of overflows |
| **`alignment`, `null`, `object-size` and `pointer-overflow` trap** | **352** | **416** | Chosen |

A trap is the same check, without its message. With `handle_sigill=1` the report has the stack, although the compiler merges the traps of one function, so its top frame can lack a line.
A planted misaligned load, null reference, pointer overflow, leak, use after free, wrong dynamic type and signed overflow each still ended a small program with a report.

| Seed 3 of the fault campaign, sanitized | Before, s | After, s |
|---|---|---|
| `volumes`, two pairs | 5.7, 5.2 | 5.1, 4.3 |
| `outages`, with the change of the disk inspector below | 22.5 | 12.3 |

With the traps in place, neither `-O2` nor a threshold of 500 in the 18 busiest files changed the profile: instrumented code kept 55-60% of the samples.

## The other changes
| Change | Gain |
|---|---|
| Three frames for each allocation instead of 30 | Unwinding and the stack depot fell from 11% of the samples to 3% with two frames, and to 6% with three. |
| Precompiled headers in the sanitizer build | Not measured again; [1837](1837-ci-time-again.md) found 29% of the compilation. The release build has none, so it still finds a missing include. |
| The longest sanitized tests start first, by the release build's durations | Not measured. The longest takes 96 s in the release build, so a late start was a tail of many minutes. |
| `DiskInspector::find_shards` scans a log's tail once per disk, not once per shard index; the campaign links mimalloc | Together, in the release build: `outages` 1.50 to 1.16 s, `reboots` 3.78 to 3.30 s, with the same traces. |

CTest splits a line of its durations at spaces, and the name of a parameterized test had its value, such as `1-byte object <00>`. Some of the longest tests would have started last.
Their names now end with the index, as in GoogleTest.

## What gained nothing
- **A quarantine of 8 or 16 MB** cut the kernel's share from 8% to 2%, but the allocator's rose from 15% to 25%. It also shortens the time in which a use after free is found.
- **A precompiled header for clang-tidy** took 20.2 s instead of 23.7 for six files, and more than before for the two smallest.
- **The models** spend 1-2.5 s of each of 295 configurations in `gcc -O2`. `-O1` would save about 8 s on 32 cores.
- **Cheaper cluster set-up.** `start_cluster` is 6% of a sample of `node_test`, and 14% of one of `health_test`.
- **mimalloc in `node_test`** would save up to 15% in the release build, but `OverwritingForAnHourGrowsNeitherTheStoreNorMemory` reads glibc's counters, and would then assert nothing.

**What remains.** The profiles are flat. Under the sanitizers, their allocator has 15-19% of the samples, the checked `memcpy` and its like 10%, page faults 6-10%, and no function of tierq has 2%.
