# The time that CI takes, again

**Problem.** `.ci/run` took 1,876 s on a new 32-core machine, against a budget of 1,800 s. On another one, the tests took 280 s, and then the sanitizers 1,128 s beside
1,337 s of linters. That second phase saturates the cores, so only less CPU time shortens it. The first leaves cores idle while tests wait for real processes and downloads.

The figures are CPU seconds for every 80th of the 803 source files, one run each, at a load average of 30-45.

| Step | CPU time for 10 files | Decision |
|---|---|---|
| Parsing alone | 49 s | |
| clang-tidy | 173 s | |
| **clang-tidy with a plugin that skips the declarations of system headers** | **56 s** | Chosen. It saves about 9,400 s, or 290 s on 32 cores. |
| The sanitizer build | 92 s | |
| The same with a precompiled header of the libraries | 65 s | Not chosen. It saves 70 s on 32 cores, but hides missing includes, and needs one header for each set of definitions. It is the next step. |
| The same without debug information | 88 s | Not chosen. The reports would lose their line numbers. |

clang-tidy 19 matches its checks against Abseil, GoogleTest and the standard library in every file, and discards what it finds there. The plugin narrows the
traversal to the project's own declarations, headers included. It costs two more packages, of 71 MB, and 10 s of compilation.
All linters on 821 files then took 3,960 s of CPU time. The savings in wall-clock time are extrapolated, not measured.

**It drops no check.** With the disabled checks, three more families and a wrong naming rule turned on, four files gave 4,991 diagnostics of 31 checks. They were
identical with and without the plugin. By construction, a check that compares our declarations with those of a library no longer sees the latter:
`bugprone-forward-declaration-namespace` misses a forward declaration of a library's class in the wrong namespace.

The sanitizer build now also runs in the background of the first phase, where it has the idle cores. Starting the longest tests first was not tried, because the linters fill the cores at the end.

## `make test-fast`
It should take under two minutes. Its tests took 1,377 s of CPU time at a load average of 50, one experimental test included, which needs about 12 cores.
The suites `node`, `health`, `bench` and `share` were four fifths of that, and now run only in `make test`. The other 1,438 tests take 270 s of CPU time, and 63 s with five jobs.
By that figure, two cores need slightly more than two minutes; that was not run.

## The fuzzer had lost its instrumentation
Its copy of the parsers was chosen by file patterns, and the move of the sources had left five of them without a match, and most S3 files outside theirs. Nothing failed: the targets ran, but without coverage
feedback from those parsers. A pattern without a match is now an error.
