# A write timed out beside two hung devices (open)

**Found by** the fault campaign, in `devices` seed 700092, the only such failure among the seeds from 700001 to it.

Devices of two nodes hang, 0.8 s apart. Then a write fails after its 4 s with "the shard writes did not finish by the deadline". The campaign requires every request of that round to succeed.
The check of the history finds no loss and no wrong answer.

The cause is not traced, and no fix was tried. With aeda5561, the same seed fails alike for another key.

`test_writes_succeed_beside_two_hung_devices` is the expected failure.
