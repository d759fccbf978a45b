# Tests for the known issues that had none

42 rows of the known issues named no test. One was fixed meanwhile, and 35 now have an expected failure, for at least one of their triggers. A *control* leaves the trigger out, and must pass.
In the first table, it is part of the test, or an ordinary test beside it. The figures are from the simulator, except those marked as real.

## What the tests showed

| Row | With the trigger | Control |
|---|---|---|
| Two sides serve | Both acknowledge the creation of one key | The originals are stopped |
| Clones of five members | A deleted key is read | Copies with other boot ids |
| Processes of 0.6.0, real | An overwritten value is read, although the controller is upgraded | The nodes and gateways are upgraded too |
| A late anonymous response | 200 after the bucket became private | The read of the ACL is the slow one |
| The defaults, real | 3,000 wrong signatures get 403, and none is throttled. Another user finds a secret key in etcd. | None |
| A missed split | 4,278 reads in one millisecond | 257 on a node that ran |
| A change of tags | 88 s for 30 MiB at a limit of 5 | Under 5 s for one byte |
| Six members | No read without a leader, no ListParts, no revocation | A leader, or seven members |
| A restart without controllers | No write with two more nodes down | The controllers run |
| A fenced PUT | 503 for each conditional write, until a plain one | No member is silent |
| A copy's volume | The cluster stops | The node was down, and not out |
| A long round trip | A plain write misses its 10 s at 1.5 s. A conditional one takes 12 round trips. | 0.8 s |
| A disconnection on a slow link | No return in five minutes at 200 packets/s | 1.2 s on a fast link, and 3.7 s at 300 packets/s |
| An idle handshake | The first call fails | No call during the partition |
| Slow sectors | The disk stays failed | They are slow in one recovery |
| A lost index, real | The start reads 42 MB for 41 MB of shards | Under half of that with the index |
| Flapping | Further epochs with three nodes | None with two |
| A pause of the leader for 30 s | The repair is late | A pause of 10 s |
| Repair onto a slow link | 2-36 s in 40 seeds at 4 Mbit/s. The test has half of that rate. | 1 s |
| 16,500 missed commits | A member scans | 100 commits |
| A limit before the finalization | A window exceeds its bound | After the finalization |
| A flood on a gateway's saturated link | A reserved tenant's reads fail | A fast link, or no flood |
| A pause near the links' limit | At 350 packets/s, 36% of the reads succeed 2-7 s after it. At 300, none does after 3-14 s. | Fast links |
| Memory for 65,000 tenants, real | 901 MiB | None |

The controls of the slow scenarios ran once, and are not in the tree:

| Scenario or seed | With the trigger | Control |
|---|---|---|
| `pause-on-saturated-cores` | 64% of the goodput | It holds with unlimited CPU time. |
| `saturation-during-repair` | 16,172 queued requests, for a bound of 10,000 | It holds without the lost node. |
| `tail-during-repair` | A p99 of 471 ms | 238 ms before the fault |
| 100711 | Repair gets 6.9% | Nothing breaks without the slowdown. |
| 100886 | 483 requests short | It holds without the added nodes. |
| 110049 | A weight is 168 requests off | It holds without the lost feedback. |
| 110237 | 312 requests short | None. Its worst window begins before its only fault. |
| 571 | 284 requests short | 44 with a backoff, so immediate retries are only the main cause. |
| 21 with `--devices` | `degraded` breaks | It holds on modeled disks. |
| `stress` 5 with `--transfers` | 12% short | It holds with announced timeouts. |
| `stress` 2 with `--transfers` | 23% short, where the row said 6% | 16% with announced timeouts, so those are not its cause. |

## Wrong guesses
- **A copy of a volume simply starts.** At another address the controller refuses it as a clone, until it is declared as moved. The row now says so.
- **A paused gateway sends the late anonymous response.** At each of 31 points of a GET, a pause ended in `AccessDenied`, because the gateway checks again once its lease has passed. The response is late only if that last check is slow after it has read the ACL.
- **A fenced PUT and one silent member block a key.** With a leader, the holders dropped the PUT, or the conditional writer wrote it back after one conflict. I tried one and two holders, beside up to two members that were down or cut off. The block lasted only without one.
- **The copy's volume no longer stops a cluster,** as 6,400 seeds of `forks` had suggested. My first test agreed, because its short `write_timeout` makes an epoch every few seconds, which records that the groups have served. With the default it fails at once.
- **The first control of the queue bound would hold.** It paused the gateways, and then the clients, of a saturated cluster without any repair, and the bound broke by 4% and 8%. That trigger was not listed.

## Rows without a test
| Row | Reason |
|---|---|
| Reserved tenants get 1.2 times their reservation while their sequencer is down | It did not reproduce. In the scenario of `SequencerOutage`, they got 1.02-1.07 times in six outages of the sequencer, of 0.5 s and 2 s, and 1.01-1.04 times in those of other nodes. Which fix ended it was not traced, so the row stays. |
| Failed requests without a known cause; failed reads in one long run of `node-loss.toml`; a high p99 in two of six runs | Each was seen only on real processes, and no trigger is known. |
| Tests that pass or fail by chance | They are their own evidence. |
| The scale of `huvela.toml` | Its run needs about 88 GiB and five hours of CPU time ([2421](2421-huvela-in-the-simulator.md)). |

With traffic classes, `repair_floor` and `overload` hold in the `realistic` seeds 16 and 44, and in the 27 small ones among 1-30. On devices, seeds 11 and 51 now hold.
