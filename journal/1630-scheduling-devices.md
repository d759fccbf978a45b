# Scheduling devices

## The problem
0.6.0 scheduled only its model of a disk. With `disk.simulate = false`, I/O bypassed the scheduler. On block devices of 8 ms, a flood then
completed nothing, 22% of a reserved tenant's requests failed, and repair got under 1%. [1632](1632-measurements-on-block-devices.md) has today's figures.

## The structure
`Disk` keeps the queue, the wait estimates and the statistics. `ModeledDisk` serves it by the formula, and `DeviceDisk` on a `Device`.

The first plan made the model one more `Device`. But the model runs on a timeline of its own, so that a late timer costs no capacity, and it takes its decisions in the past.
A device cannot, so the model stayed a subclass. A saturated scenario with a node loss and a slow disk gave the same request rate before and after, to the last digit.

## When to dispatch
A completion takes a wake-up of the event loop, and the next dispatch one of a worker thread. With one I/O in flight the device idles for both.
With two, a reserved request waits for one more I/O. So the node dispatches when the predicted work in flight falls to a lead.

Twelve disks of 8 ms with 50% jitter, beside a flood. The simulator's wake-ups are free. The block devices ran on a machine with a load average of 130, one run each, and are noisy.

| Dispatch | Simulator: the reserved tenant's small reads, p50 / p99 | Block devices: the flood's reads per second (modeled: 140) |
|---|---|---|
| When the device is idle | 11 / 21 ms | 97 |
| 1 ms ahead | 12 / 23 ms | 96 |
| 40% of an I/O ahead | 14 / 25 ms | 102 |
| Always two in flight | 20 / 31 ms | 121 |

The first version led by 1 ms. That fails on a real hard disk: half of its I/Os end more than 1 ms early. With wake-ups of 0.8 ms and 50% jitter, the device was 96% busy.
**The lead is now twice the mean deviation of the service times, and at least 1 ms.** A steady device keeps the short wait, and a noisy one tends to two in flight.

The same rule finds the parallelism of flash. A service time is the time between completions, so more I/Os in flight shorten it, which admits more.
It does not find the parallelism of a device whose latency exceeds about 2 ms, such as a slow network volume. That stays at two.

The event loop batches its passes for up to half an I/O time, which would have been measured as service. A disk suspends that while an I/O of over 250 µs is in flight.

## What the scheduler is told
The scheduler wants one slice's time before it chooses the next, which is now before that slice ends. It gets the prediction, and the error is added to the class's later slices.

The first version gave it nominal costs. It takes its speed from the last request, so after a write of seven times its price it cut its queue to 8, while writes may queue up to 64.
Writes then locked out the reads. A closed loop whose reads are refused sends mostly writes, and the flood's goodput was 19 requests/s. **Costs are now in proportion to the predicted times**, which alone gave 79.
The guess had been that the gateways' window was at fault. It needed no change.

A disk that became 50 times slower gave repair 1% in the checker. Two slow I/Os were in flight, the scheduler heard of neither's length, and the statistics showed a slice only at its end.
After an I/O that takes four times its prediction, the next now waits for an idle device and is charged as measured.

## A device that hangs
The first version only raised the wait estimates, and a read that needed the hung disk ran into its deadline. Its reads now fail after 1 s, and the disk after 10 s.

Clearing the failure in the running process would have recreated a group's first member as up to date, although it has missed writes. So the node registers again, as after a restart.
That costs its other disks a moment. A device that hangs every few seconds is not held down.
