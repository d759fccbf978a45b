# The time that CI takes

## Problem

clang-tidy 19 matches every check against every included header, and each file includes Abseil, spdlog and often
GoogleTest. With whole check families on, the checks took about 43 s on `tests/rpc/rpc_test.cpp`, which parses in 4 s,
and there were 200 files.

## Options

| Option | Result |
|---|---|
| Profile with `--enable-check-profile`, and drop the costly checks for constructs that we do not use | 27 checks dropped. `sim_cluster.cpp` went from about 32 s of checks to 16 s in total. Chosen. |
| One unity file per module | 47 units instead of 203, for the compilers too. Four modules failed on file-local constants with equal names, such as `kRetryDelay`. Not chosen yet, since it makes such names module-wide. It is the next step for 2 cores. |
| A compiler cache, or linting only changed files | Not tried. A CI machine starts empty, and a header change affects most files. |
