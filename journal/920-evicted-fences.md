# After an eviction of fences, a late commit replaced an acknowledged conditional write

**Found by** an independent check of [the fence](720-a-fence-against-late-commits.md), by reading the code. Shown in the simulator.

**How it showed.** A member had evicted its fences, which takes about 200,000 conditionally written keys within `write_timeout`. It refused a PUT,
whose gateway repeated the commit and stopped. A conditional write that started afterwards got 200, and the delayed repetition replaced it.
With two members down, a conditional write also could not finish an interrupted PUT, and got 503.

**Cause.** The highest evicted ballot stands in for the fence of every key, but only the ballots of one key are ordered in time. The PUT presented another
key's ballot as proof that it overlapped every lower one, including those that were yet to start.

**Fix.** The member marks such a refusal, and the writer raises its key's promise to that ballot before it repeats the commit. A conditional writer's next
ballot is above every fence that it has seen. Promises and proposals are no longer subject to fences, which never protected them.

| Option | Why it lost |
|---|---|
| Send the evicted ballot in a field of its own | It would pass a fence that another member evicts later. |
| Register again instead of evicting | Under a steady load of conditional writes, all nodes would restart every few minutes. |

**Cost.** One more commit for a PUT that a member refuses because of an eviction.

**Tests.** `EvictedFenceTest`; both failed before. The first passed wrongly at first: conditional writes wait 1 s after a refusal, so the repetition must take longer
than that. `spec/fence.pml` now has evictions, and catches the old rule as `REPEAT_ABOVE_PROMISE`.
