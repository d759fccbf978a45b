# The campaign by cause

All figures are from the simulator, on modeled disks, with one run of each seed.

## The count

Of 261 small `realistic` seeds among 110001-110289, 51 broke a promise at d8f497d1, and 45 after the changes of 2620-2627. The aim was 8%, and it is missed by far. None breaks `saved`, `limit` or `answered`.
Seeds with a tenant more than ten requests short went from 15 to 12. Eight seeds now hold, and two newly break: 110064 (`repair_floor`, by 3%) and 110238 (`weight`). Neither is traced.

The changes were developed on this range, and no fresh one was run. Nor were the large seeds, which take 1-4 minutes each. Of five that ran before the changes, four broke `reservation`.

## The 51 seeds

The numbers omit the leading 110. "By the scenario" means that no attempts were read.

| Cause | Seeds | Now hold | Largest miss left, requests |
|---|---|---|---|
| Requests expire at the end of a burst ([2620](2620-requests-expired-at-the-end-of-a-burst.md)) | 045, 057, 086, 089, 104, 134, 173, 213, 253 | 4 | 8 |
| Queue space ([2621](2621-the-queue-bound-was-divided-equally.md)) | 044, 061, 237, 242 | 3 | 301 |
| Lost feedback ([2625](2625-a-lossy-sequencer-was-never-left.md)) | 049, 158 | 0 | 148 |
| Empty disks ([2627](2627-empty-disks-in-the-capacity.md)) | 042, 145, 192, 248, 255, 278 | 0 | 262 |
| A limit equal to the reservation, mostly with a burst of 100 ms | 031, 033, 039, 179, 214 | 0 | 3 |
| Links of 10-80 ms to some nodes, by the scenario | 063, 087, 101, 123, 182, 283 | 0 | 389 |
| Goodput after a pause, mostly with hot keys or a repair | 011, 013, 177, 206, 233 | 0 | 13 |
| A released request is refused after 200 ms without limit share, although its timeout is 10 s | 116 | 0 | 2 |
| The checker may be wrong | 025, 076, 256, 286 | 0 | 387 |
| Not traced | 019, 032, 091, 114, 167, 189, 211, 257, 277 | 1 | 157 |

No cause has more than a fifth of the seeds, which is why fixing the largest gains so little. Seeds near a bound also change sides with any change of the messages: 089, 253 and 277 each held in some intermediate version.

## Where the checker may be wrong

No checker was changed, and these seeds count as broken.

- 025: `weight` compares tenants that were at their limits for 6 s of the period. It skips them only if a whole window reaches 95% of the limit.
- 076: silver is said to lack service while bronze gets some, in a gap of gold's demand. Silver's limit kept it from taking more.
- 256: requests that a client sent during its own partition time out after the excuse has ended. The same failure is excused if the client retries.
- 286: the disks slow down fourfold within the second in which goodput is measured, and the checker takes the capacity at its start.
