# The independent check

**Problem.** The checkers of `tierq bench` share code and assumptions with the system, use the native protocol, and have
never seen a real power loss. `tests/independent` was written from the documentation and `tierq --help` alone.
[docs/developers/independent-check.md](../docs/developers/independent-check.md) describes its load and checks. All figures here are from real
processes, real object sizes and ext4.

## What an S3 client is promised

| Promise | Source | Check |
|---|---|---|
| An acknowledged write survives the loss of any two nodes, and a restart of everything | promises.md, protocol.md | `no_write_lost`, read back with two more nodes down |
| Each key is linearizable on any gateway; an unanswered write may apply | promises.md, s3.md | `linearizable` |
| A GET returns the bytes of one version; an ETag is an MD5 | s3.md | `exact_bytes` |
| A write that got `SlowDown` has no effect | promises.md, s3.md | `busy_not_applied` |
| A listing shows every write acknowledged before it | s3.md | `listings` |
| Every request gets a result, an error, or a busy reply with a delay | promises.md | `answered` |
| Reads and writes go on with two of 11 or more nodes down, and without controllers | promises.md, control-plane.md | `progress_with_two_down`, `no_unexcused_failure` |
| At most limit × 10 s plus one burst in a window | promises.md | `limit` |
| At least the reservation in a window | promises.md | `reservation`, against faults only: boto3 cannot saturate the disks |
| Repair floor, degraded state, weights, bounded queues | promises.md | Not decidable from this record |
| Tenant isolation, TLS, size limits, the DeleteBucket race | s3.md | Not checked here |

## Method

- An overwrite hides the loss of the write before it, so a sixth of the requests put keys that are never put again.
- A client sees a completion late, so `limit` counts only requests that were sent and answered in a window. That would
  miss most of a deep queue, so the limited tenant has only 6 threads. It reaches 96% of the bound.
- **Can it fail?** `test_checks.py` breaks a record in 15 ways, and compares the linearizability test with an exhaustive
  search on 10,000 histories. With `libeatmydata` disabling the nodes' syncs, one power loss of all machines made
  `no_write_lost` fail on 1,715 of 1,715 keys. No read returned a wrong value even then.

## Runs

One machine: `--schedule full`, on 14 shared cores under other load. Separate machines: 12 virtual machines with one
node of 4 disks each, `out_timeout = "15s"`, three of them also with etcd and a controller and three with a gateway, and a
13th for the clients. Their network is tunnelled (2 ms or more for a round trip) and uses their cores.

| Run | Commit | Requests | Acknowledged writes | Keys read back | Busy puts | Broken |
|---|---|---|---|---|---|---|
| One machine, seed 1 | a44d363 | 42,547 | 17,185 | 5,686 | 575 | none |
| One machine, seed 2 | 8a38b9c | 75,038 | 30,799 | 10,619 | 621 | none |
| One machine, seed 3 | 8a38b9c | 52,281 | 20,788 | 7,207 | 574 | none |
| Separate machines, 1 core each, schedule A | a44d363 | 96,435 | 32,825 | 11,013 | 686 | `reservation` (finding 2) |
| Separate machines, 2 cores each, schedule B | 8a38b9c | 120,051 | 47,479 | 15,819 | 586 | `no_unexcused_failure` (finding 1) |
| Separate machines, 2 cores each, schedule C | 66fcfdf | 150,983 | 60,855 | 19,715 | 1,244 | `reservation` (finding 2); `answered` and `no_unexcused_failure` (finding 5) |

No acknowledged write was lost, and no read or listing was wrong.

| Schedule | Faults under load, in order |
|---|---|
| A | Power loss of two machines for 10 s; of a controller's and a gateway's for 30 s; two machines partitioned; two that cannot send; two that cannot receive; a controller's and a gateway's partitioned for 22 s; five, with a controller and a gateway, partitioned; power loss of all, twice. Read back, and again after a power loss of two more. |
| B | Power loss of a controller's and a gateway's machine for 30 s; silent power loss of two, which return empty; clocks 5 minutes ahead and behind; 1% loss with 2-7 ms delay and reordering; power loss of all with disks capped at 400 IOPS; again 5 s into the restart; again, with only ten returning for 30 s; again. Read back from ten machines. |
| C | The power losses of two machines and the five partitions of A; 1% loss with 2-7 ms delay and reordering for 28 s; power loss of two, which return empty; power loss of all with disks capped at 400 IOPS; again 6 s into the restart; again. Read back after a power loss of two more. |

`tierq load --config` ran once on the 1-core machines at a44d363, without faults: 27,924 attempts, no failure, and `saved`,
`answered`, `reservation` and `limit` held.

## Findings

1. **A GET could fail on a healthy cluster (fixed).** In schedule B, 5 GETs got `503` after 4 s, with "only 1 of the 5 required
   members answered", while all nodes were up. The first guess was packet loss, but 1% loss alone caused none, and 5 ms
   of delay alone did. All slow GETs were of striped objects that another gateway had written. On an idle cluster with
   10 ms of delay each way, at 18c164d:

   | Gateway A last read the key as | Then B put | Failed GETs on A |
   |---|---|---|
   | 4 KiB | 300 kB | 30 of 75 |
   | missing | 300 kB | 32 of 75 |
   | never | 300 kB | 0 of 75 |
   | 300 kB | 4 KiB, or 900 kB | 0 of 150 |
   | 4 KiB | 8 kB | 0 of 75 |

   On one machine, a delaying proxy before all nodes did not reproduce it. Leaving one node undelayed did (14 of 30). So
   it needs one member that answers well before the others, as the node on a gateway's own machine does.

   The cause was the gateway's stale size hint for the key. At 66fcfdf, that reproduction fails 0 of 30 GETs, the slowest
   in 0.08 s. Under the loss and delay of schedule C, 0 of 4,129 GETs failed, the slowest in 0.51 s.
2. **Reservations do not cover CPU.** On 1-core machines, 38 of 2,510 windows fell short, by 1.7% at most. They end
   within 5 s of the start of a repair, when a gateway was also down, so that demand was below the reservation and the
   margin was zero. Even without faults, small requests took up to 450 ms there. On 2-core machines, the same power loss
   broke no window in schedule B. In schedule C it broke 6 of 3,629, by 0.9% at most. They end 1 to 2 s after
   `out_timeout` expired, when puts took up to 320 ms; that CPU was the cause there too was not measured. The deployment
   guide now states the limit.
3. **A cold start takes 2 to 5 s**, until a controller leads. Gateways answer `503` meanwhile. The outage of a restarted
   node is therefore recorded until its log says that it serves, not until its process starts.
4. **Documents.** The deployment guide worked as written, but omitted the libraries, restarts and load generation. It
   said that connections over `s3.max_connections` wait; they are closed. control-plane.md named a key that does not exist.
5. **A request on a stale keep-alive connection is disconnected.** In schedule C, 10 requests to live gateways lost their
   connection within 10 ms. The causes are inferred from the times, without a packet capture. Nine came within 1 s of
   their process's 60 s timeouts from a power loss, so they probably reused connections from before it. The other was sent
   20.01 s after a reply from the same gateway, so it probably raced with `s3.client_timeout` (20 s) closing that idle
   connection. boto3 retries both by default, but the check disables retries and does not excuse them.
   [97](097-stale-connections.md) traces both.

## Mistakes of the check

- The first read-back on separate machines began while 7 unacknowledged puts still waited for a gateway that had lost
  power, so their keys were not read. `read-back` now refuses to start before `load` has finished.
- `progress_with_two_down` demanded a successful put during the read-back, which sends none.
