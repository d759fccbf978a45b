# A listing pays for every node, and steps over few tombstones

## Price
A page's price was capped at the write of a stripe, so 600 nodes cost 31 units with the reference disk and 10 with hard disks,
for 71 times the CPU time of 12 nodes ([351](351-listings.md)). The cap turned out to be needless. The limit's bucket can go into debt,
and the claims charge at most one whole window for a reply, so a tenant completes at most limit × 10 s plus the larger of its
allowance and one page. 600 nodes now cost 50 units, and a unit buys at most 1.4 times the CPU time that it buys at 12, by that
entry's figures. `ListingTest.APageThatCostsMoreThanAStripeIsServedAtTheLimit` has a page above the allowance.

The entries are still free. A page of 1,000 keys takes the CPU time of about 200 small GETs, and only the gateway's fair turns and its one
listing per tenant bound that. Charging it would make a page cost several stripes on any cluster, after the work is done.

## The cost of a page did not fall
12 real nodes, 200,000 keys, 8 pinned cores of a loaded machine, two alternating runs. Four fifths of the time is at the nodes, mostly in reading
5,000 records, each from another group's range.

| Change | CPU time of 1,000 keys, ms |
|---|---|
| None | 66, 59 |
| Three steps instead of eleven, and records that a listing reads do not enter the cache | 78, 76. The gateway saves 3 ms, and the nodes lose their hits. Not kept. |
| Records in the key index | Not built. Every overwrite would write the index too, on nine members. |

Kept: a node no longer walks all its groups in each call to name those in which it cannot vote. That was 3.5% of the profile.

## After deleting all keys
A tombstone leaves the index when its notice arrives, and notices waited for up to 500 ms. A listing thus stepped over half a second of
deletes. Beyond 4,096 entries a notice dropped the rest, so with fast deletes the cost grew with the bucket. A notice now leaves
at 128 entries. Real processes, load average 90-130, alternating runs of `benchmarks/s3/compare.sh`, `max-keys=1` directly after the last delete:

| Deleted keys | 0.4.0, ms | Now, ms |
|---|---|---|
| 10,000 | 118, 114 | 44, 35 |
| 60,000 | 126, 217 | 26, 53 |
