# Ballots on slow nodes preempted each other until all had failed

**Found by** the independent check of 0.5.0's register, on real processes.

**How it showed.** Dozens of gateway threads wrote one key conditionally on slow nodes, and got 503.

**Cause.** A preempted writer began its next ballot within 50 ms, whereas a ballot took over a second.

**Fix.** It waits 2 to 4 times as long as its ballot took, at most 4 s, and again whenever the promise has changed meanwhile. It keeps
reading the key, with pauses of four times a read's duration, so that hundreds of waiting writers do not saturate the members.

Its retries last 8 s from the end of such a wait, within its deadline.

My first version only doubled the wait, and the test still failed. The second also made an overtaken writer wait before the ballot that decides its
outcome. New writers never stop changing the promise then, and the script of [504](504-overtaken-conditional-write.md) got a 503 again.

**Cost.** If the preempting writer crashes, the others wait that long.

**Test.** `ContendedWriteTest`, which was an expected failure.
