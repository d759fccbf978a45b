# The repair deadline, and the floor in short windows

## The deadline

The share that a deadline needs depends on object sizes, slices and the disks involved. The leader models none of that:
it scales the share by the ratio of the time needed to the time left, and sends it in its heartbeat replies. A map epoch
per change was rejected as too heavy for a value that changes every second. Without a leader the last share stays.

The share ranks below reservations at a disk, so a stale one cannot break them.

With 71% reserved and saturated, a share of 25.5% first delivered 18.9% (simulator, 22 disks). The guess was that
promoted spare requests took the rest, but letting repair pass them gave 19.0%, and was removed. The cause was the
bucket: it could hold one slice above its threshold, and overflowed in every long run of reserved requests. It is now
four times as deep while repair waits, and the same run passes 20%.

## The floor

The floor's bucket was 60 ms deep, and its rate made up for one depth in 10 s. The promise covers the time in which
repair waits, which can be much shorter. In a brownout, idle gaps emptied the bucket, the disk then saturated, and its
last seconds of repair got 13.2-14.5% in four seeds of four. The depth is now 6 ms, which the same rate makes up for in
1 s, and those disks got 15.9%.

Repair is forced sooner, which has a price. Stripe-read p99 in ms during repair, in the cluster model:

| Case | 60 ms | 6 ms |
|---|---|---|
| 62% load | 4.4 | 4.4 |
| 80% load | 4.7 | 5.3 |
| 62% load, `hdd` | 29 | 38 |

The promise has no tolerance, so it comes first.
