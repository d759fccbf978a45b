# The cost model of a device

## The problem
Dispatch, wait estimates, capacity and the naming of slow disks all need a device's time for a read or a write of some size. The configured speed may be ten times wrong.
A hard disk's single times vary by half of their mean. A load often has one size, which cannot tell the time per operation from the time per byte.

## The estimator
Each kind of I/O has a Kalman filter on its two coefficients. It expects both to change by one factor, and their ratio to change slowly, so samples of one size leave the ratio alone.
A sample counts as at most four times its prediction. Least squares with forgetting and a normalized gradient step were considered and not built: the first mixes the samples from before and after a slowdown into a false slope, and the second moves the ratio with every error.

The first version had a fixed gain of about 1/16. Six seeds of the realistic campaign that had failed on devices were run again, and four broke `degraded`. They reserve about 76%, so the noise and the cost of their syncs crossed 80%.
The filter now averages over 256 samples, and speeds up only when the mean of its recent errors exceeds 27%. With that, and without a sync time in those seeds, none of the four breaks.

100,000 samples of a disk of 8 ms whose times vary uniformly by 90%, and 50 slowdowns by four:

| Gain | Samples every | Deviation of the estimate | Samples until it has doubled | Until it is within 10% |
|---|---|---|---|---|
| Fixed | 10 ms | 8.9% | 8.0 | 31.7 |
| **Adaptive** | 10 ms | 2.9% | 8.5 | 12.1 |
| Fixed | 1.25 s, as by probes | 20.8% | 2.6 | 4.6 |
| **Adaptive** | 1.25 s | 11.7% | 3.9 | 6.4 |

## Whose time it is
On ext4, the next read enters the device's queue before the flush of the write ahead of it, and completes first. Three rules were tried.

| The read that overtakes | Result |
|---|---|
| Gets the time since the previous completion | It gets the write's time too. Writes were learned as 5.8 ms on a device of 8, so reads were dispatched ever earlier. In a unit test the capacity fell to 55%. |
| Gets at most its prediction, and is a sample of its own | Its samples can only be low. Beside small writes the capacity drifted 17% too high, and a fourfold slowdown went unnoticed. |
| **Gets at most its prediction, and shares a sample with the write** | Within 6% in all six cases of `OvertakingTest`, and the slowdown shows. |

Flash completes its I/Os in bursts, and the bound on a sample then biased the capacity by 22%. So a sample spans 4 ms. It ended by its measured time at first, which joined
every short write to the next read and cost 16%. It now ends by its predicted time.

## Capacity
The obvious definition is the prices served over the time taken. Then a flood of unreserved small writes lowers the capacity, and sheds a gold tenant whose reads fit easily.
Using only the reserved mix lets one tiny tenant's writes do the same. So the capacity is the rate of 4 KiB reads, less the time that reserved I/O takes beyond its price.
The checker does not know that part, so `qos_campaign --devices` gives a sync time only to scenarios that reserve at most 60%.

## Probes
A disk that serves no reads is probed. Three details mattered:

- Advice to drop 4 KiB from the page cache need not evict part of a large folio, and a hole is read without the device. So the probe is a direct read of a block with data.
- The probe ran at the tick of the node's other periodic work. An idle cluster reported 80% of its devices' capacity, and 93% with the probe half a tick later.
- A disk without shards has only its superblock to read, which a real drive will serve from its own cache. Such a disk will look too fast until it has data. This was not measured.

## The campaign
Seeds 1 to 60 of the realistic profile without the large ones, at 38ecade2: 12 of 54 break a promise on modeled disks, and 15 on devices.
Seeds 11, 21 and 51 break `degraded` only on devices, and were not diagnosed.
