# What the code assumes of etcd, ISA-L and S3

## Problem
The model of etcd in the simulator, the erasure code and the S3 limits each encode beliefs about another system. They were
read against that system's source or documentation. None needed a change of code.

## etcd, source at v3.4.23
| Assumption | Outcome |
|---|---|
| Leases; watches after a compaction | Neither is used. Leadership is a conditional write, and followers poll at the current revision, which is never compacted. |
| Reads are linearizable. | Holds: `v3_server.go` asks the leader unless `serializable` is set. |
| 128 operations and 1.5 MiB per request | Holds: `embed/config.go`. The log sends at most 4 operations and a chunk of 256 KiB, and a test runs both limits against etcd. |
| No key is both written and deleted. | `key.go` refuses that. A snapshot's deletions end before its own prefix. |
| A limit of 0 returns nothing. | The model does that, and etcd returns everything (`apply.go`). No caller passes 0. |
| The database stays under its quota of 2 GiB (`quota.go`). | etcd compacts nothing by default. The leader does, after each snapshot and each 256 renewals, or 51 s. |
| A full database recovers by itself. | It does not: its alarm refuses every write, so no leader is elected to compact. Only foreign data or a smaller quota can cause that. The manual now has the remedy. |

## ISA-L 2.30, `erasure_code.h`
| Assumption | Outcome |
|---|---|
| Any 6 of 9 shards decode. | Holds for the Cauchy matrix in use; the header warns only about `gf_gen_rs_matrix`. `SurvivesEveryLossOfUpToThreeShards` decodes and rebuilds all 130 patterns at 17 sizes. |
| `gf_invert_matrix` destroys its input. | It gets a copy. |

## S3
Part sizes, part numbers and page sizes in `s3_limits.h` agree with the user guide's "multipart upload limits". The behaviour
of operations was not read again: [43](043-s3-compatibility.md) checks it with ceph/s3-tests, and lists the differences.
