# The release checks of 0.7.0

The checks ran on 18ef1356, and some again on 92cac971. Other programs kept the load average at 60-170 on 32 cores, so no timing here is a measurement of tierq.
No check lost an acknowledged write within the fault model. The fault campaign found one new wrong answer: a 507 below the quota.

## Soaks
The soak of `audit.py` uploads nothing in parts, and the sweeps' interval is a constant of 30 minutes. A part is erased by the second sweep that sees it, so the
stock soak cannot show one. The second run therefore used a patched program: sweeps every 30 s, replaced parts kept for 90 s, and a log line for each erasure.
In the second and third runs, 1% of the operations were on 40 objects of two or three parts. All ran on real processes, with 12 nodes and modeled disks.

| Program | Minutes | Requests | Acknowledged writes | Multipart bodies read | Broken checks |
|---|---|---|---|---|---|
| 18ef1356 | 40 | 543,556 | 271,933 | 0 | `reservation` |
| 18ef1356, patched | 30 | 388,324 | 191,513 | 850 | `reservation`, `answered`, `no_unexcused_failure` |
| 92cac971 | 12 | 187,927 | 93,496 | 473 | `reservation`, `bounded_resources` |

No write was lost, every key was linearizable, and every body exact. The patched gateways logged 660 sweeps of a tenant. Those made 1,366 erasures, of 4,254 keys and 7.9 GB,
and the collectors 38. The stored bytes stayed bounded.

- `reservation`: the worst windows had 88.8%, 86.1% and 97.8% of what was owed, each for the tenant whose limit equals its reservation, a known issue. The other reserved tenant
  was up to 5.4% short in the first two runs. Those two independent clusters had their worst windows within 6 s of each other, which points to the machine. It was not repeated on an idle one.
- Two requests got a closed connection from a gateway without a fault. Both clients had last used that many connections 20 s before, which is `s3.client_timeout`.
  That fits `KnownIssueHttpServer.AnswersARequest*`, but no packets were recorded.
- The third run's stored bytes grew, as they must while replaced parts stay for 30 minutes. Its gateway's open files grew from 64 to 73; the long runs stayed at about 72.

## The fault campaign
Contiguous seeds from 900001: 2,000 each of `racks`, `forks`, `volumes` and `quotas`, and 100 of each of the other 14 parts. Seeds up to about 900069 ran on 18ef1356, and the rest on 92cac971.
Four of the 9,400 runs failed. Four failures of [1720](1720-three-holes-in-the-lease-and-the-secrets.md) were diagnosed too.

| Seeds | Cause | Test |
|---|---|---|
| `quotas` 900360, 900452, 901227 | **507 at 58 of 79, 91 of 122 and 59 of 84 objects.** A partition between nodes leaves the keeper fewer than five members of some groups, so it freezes them. The gateways reach all nodes, and a delete needs no ledger, so deletes there succeed and free nothing. In 901227, 12 of 13 frozen groups were counted again, and the last one inherited their missed deletes. | `KnownIssueFrozenDeletes.*` |
| `racks` 900243 | A race in the checker. It requested the status at 3.060 s, and compared it with a write that was acknowledged at 3.287 s. The gateway reached only five nodes outside the rack, so no placement was better. The checker is unchanged. | None |
| `forks` 587, 1564 | The leader first refuses the copy's volume, because every group serves without it. It derives that from the current reports, which the restart of the other nodes resets. It had not recorded the epoch: in 1564 the node was out, and `renew_term` looks only for nodes that are down; in 587 the groups had only just begun to serve. The next heartbeat then counts as evidence of a rollback. | `KnownIssueCopiedVolume.*` |
| `zones` 543 | A PUT's deadline of 3 ms passed between its two rounds, which left the record unconfirmed on seven members. One of them stopped 2 s later, just as they were due to finish the commit. A read needs seven then. | `KnownIssueZone.AKeyIsReadable*` |
| `partitions` 485 | A group lost six members while a seventh had not caught up, so it has two survivors and is not salvaged. A node that missed the recovery joins only after a majority of every group has confirmed it, which needs those very nodes. After `group abandon` they joined within 3 s, and the run passed. | `KnownIssueMissedRecovery.*` |

None is fixed. For `quotas`, my first guess was a double count by temporary members, which appeared just before one refusal; the ledger's log refuted it. A 503 instead of the 507 would need the
gateway to report its deletes in frozen groups. For `forks`, remembering the verdict for the term takes three lines. But the same lapse stops a leader whose nodes have gone over to a leader on a
copy of etcd, and `spec/recovery.pml` should settle that case first.

## Upgrades
All passed on both commits.

| From | Check |
|---|---|
| 4806fed6 | The script of `make test-upgrade`: rolling upgrade under load, return, finalization, restore of the backup. It read 256 objects back after 2,974 overwrites, and 344 after 4,073. |
| 0.3.0, 0.5.0 and 0.6.0 | The five tests `Upgrade.*`. They start on archived cluster directories that those versions wrote, read and list every object, and then read without three nodes. 4521adb and 28ccf17 themselves were not built. |
| d0be6a75, 45055c95 | Each program wrote 1,349 objects, 216 deleted keys, open and aborted uploads, a quota and a backup. All was read back in place, after a recovery from that backup, and with two nodes rebuilt and three stopped. |

## The regression cases of 0.5.0
These are the 138 scripts of the classes `safety`, `interfaces` and `availability`, adapted for generated secrets, on 18ef1356. **In the first run, 115 held.** Eleven of the other 23 also fail on 0.6.0, for
reasons of their own. The remaining twelve:

| Cases | Cause | Afterwards |
|---|---|---|
| `disks-2`, `disks-6`, `api-15` | They expect the shards in `*.values`, and no subdirectories. | Hold when adapted. `disks-2` now fails the disks, and its data survives two more losses. |
| `register-6` | It uses `drain` for `declare-lost`. | Holds when adapted. |
| `lifecycle-11`, `disks-8` | Their volume of 1 GB gets no slots beside large ones, or is filled by 28 nodes' `reserved_space`. | Hold with a large sparse volume. |
| `storage-8`, `storage-10` | They wait for a healthy status, which names their one modeled disk as slow beside devices, "at 100% speed" of the model. | Hold when that warning is accepted. |
| `guards-6` | A p99 of 1,031 ms against a bound of 1 s, with 270 ms before the trigger. | 262 ms, with 15 ms before it. |
| `scheduler-3` | Repair took 32 s instead of 10 s. | Under that load it failed 2 of 6 runs, and 0.6.0 3 of 5. Twelve simulated seeds took 9.3-11.4 s. |
| `register-1`, `register-7` | Their disks are now scheduled as devices, and a lack of CPU time counts as slowness. So bursts got 503, or the status stayed at `warning`. | Both hold unchanged on tmpfs. |

The last row is worse than 0.6.0 on an overloaded machine: that version passed `register-7` there, and refused fewer requests. `register-1` can also lose small objects on both versions.
It replaces a disk once the backlog has not changed for 8 s, under a `critical` status, while repair is still passing over 4,200 lost keys. It holds if it waits for repair, which reached the small objects after 15 s.

Some cases held only because their trigger missed: they damaged or evicted `*.values`, or their faulty node had 2% of the slots. `disks-1a`, `-1b`, `-3`, `-4a`, `-4b`, `-5`, `-10`, `-11`, `-13`,
`lifecycle-12`, `storage-7a`, `-7b` and `K30` hold with those corrected. In one of nine such runs, `disks-3` got one 503 in 3,000 reads, whose message was not recorded.

## Two tests that missed their mutants
Without the gateway's read barrier, all of `LastWriteTest` passed, because the replay of a single write precedes its lookup. One test now reads 40 keys at once. Without `kReplayDelay`
they passed too, because the wait after a power loss hid the race, so one test now kills the nodes instead. Each mutant fails its test at both formats.
