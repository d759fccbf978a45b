# Managing a local cluster without a daemon

## Problem

`up`, `restart` and `down` are separate short-lived commands. They must never signal a stranger's process, and clusters
on one machine must not take each other's ports, even while a process is killed.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Which process is ours? | The pid file holds the pid, start time and boot id. A pidfd is opened first and the identity checked afterwards, so no race remains. | `kill(pid, 0)` trusts a reused pid, and takes a zombie for alive. |
| Ports | Random blocks of 64. A block is taken if any port in it has a listener, and the manager listens on its first port while it works. | One 127.x.y.z address per cluster never collides, but proxy exclusions usually name only 127.0.0.1. A registry file goes stale. |
| Spawning | `vfork`, for the parent-death signal and CPU affinity | `posix_spawn` can set neither. |
| A stale disk | Stop all threads, link the immutable files, copy the rest, resume: the image that a crash would leave | A RocksDB checkpoint needs a test-only message in the node. |
| Partitions without root | The process drops its own frames and suspends its HTTP connections, on a queued real-time signal. Its etcd member is paused. | Refusing connections lets peers fail fast, which is easier than a real partition. |
| Shutdown order | etcd first, so that no controller records the shutdown as node failures | |

## What failed

An etcd member that lost its disk must be removed and added again. The first version sent the removal once. When the
killed member had been the leader, the request was lost and timed out after 5 s, and the next `up` failed with "member
has already been bootstrapped". The idempotent sequence is now retried with a 1 s timeout (0.15 to 1.2 s in all), and
`up` replaces empty members too.

## Measurements

Real processes, tmpfs, one run each, on 32 cores with a load average of about 40 from other work. The 1,000-node run
predates the value cache of 31-rocksdb.md, which adds 1.5 MiB per node when empty.

| What | Result |
|---|---|
| `up`, 12 nodes (ext4, load average about 20) | 2.3 s |
| `up`, 1,000 nodes × 12 disks | 24.6 s |
| `down`, 1,000 nodes | 1.5 s |
| An empty node of that cluster | 34 MiB resident, 16 MiB proportional |
| Idle CPU over the 10 s after `up` | 2.5 cores for the nodes, 0.4 for the controllers, 0.7 for etcd |
