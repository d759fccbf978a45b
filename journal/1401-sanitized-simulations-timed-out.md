# Sanitized simulations timed out on a slower machine

**Found by** CI, on a commit that had passed `.ci/run` elsewhere in 1,203 s. It took 2,913 s there.

**Symptom.** All 22 tests of the fault campaign reached ctest's timeout of 600 s under the sanitizers. Every simulation that had ended had passed,
and the one trace that I compared was identical. The output suggests that `Roles/CpuShortageTest.*/Nodes` timed out too, although the summary omitted it.

**Cause.** The timeout is in real time, and three factors used up its margin:

- The campaign had grown to four simulations for each seed, so a test ran eight. The sanitizers make one eight times slower: 1.9 s and 15.5 s of CPU time.
- `.ci/run` ran two stages at once, each with one job for each core.
- The machine was slower. Altogether, a test took about five times the CPU time that it needs here.

**Fix.** Each simulation of the campaign is its own test, with the same seeds. Only one stage of tests runs at a time, and the models and linters fill the
idle cores at the lowest priority. Under the sanitizers, the timeout is 1,800 s. It checks nothing but a hang, since the simulations' limits are in virtual time, and the
same tests keep 600 s in the release build. An independent review noticed that the fuzz tests exist only under the sanitizers, so they keep 600 s there.

**Wrong guesses.** I expected options of AddressSanitizer to recover the time. The best of four, which also drops a check, saved 16%. I then expected the first two
changes to suffice. With 32 jobs on 12 cores the longest test took 427 s, and the campaign's times showed that CI had been 1.7 times slower than that.

**Test.** `MAKEFLAGS=JOBS=32 taskset -c 0-11 .ci/run` imitates a slow machine.
