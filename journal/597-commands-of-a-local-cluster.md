# Defects of a local cluster's commands

The first (1) and second (2) independent checks of 0.5.0's operator's tools found these on real processes. Each test fails without its fix.

| Check | Defect | Cause | Fix | Test |
|---|---|---|---|---|
| 2 | With one controller, `restart --empty-disk` deleted etcd's data, and then refused. | The check followed the deletion. | It comes first. | `RestartEmptiesOnly*` |
| 2 | It unlinked a `data` link, and left the volume unused. | It removed the directory itself. | It removes the contents, as the restoration of a snapshot does. | The same |
| 2 | `restart` succeeded for a node that was refused. | It waited for the port only. | It waits until the node serves, unless no controller can decide. | The same |
| 2 | `--directory ""` selected the cluster of `env`. | An empty value counted as none. | It is invalid input. | The same |
| 2 | A change of a fixed setting passed if etcd-0 had lost its data. | Only that member was asked. | Any member's data counts. | `UpReplacesOneEtcdMember*` |
| 2 | An exported `ETCDCTL_CACERT` failed a member's replacement. | `etcdctl` refuses a variable beside its flag. | It gets no such variable. | The same |
| 1 | `up` after a recovery failed on a removed node. | It looked for removals only if a node had stopped. | It always looks, and ignores such a node's exit. | `UpLeavesARemovedNodeDown*` |
| 1 | SIGHUP left a process without a pid file. | The file is written after the start. | Terminating signals wait for it. SIGKILL still can do this. | `HangupDuringUp*` |
| 1 | A failed `up` stored a mistyped path for good. | It saved first, and no file could unset a path. | A failure restores the earlier settings, and an empty path unsets one. Loading the certificate first would have covered only that setting. | `FailedUpKeepsTheStoredSettings` |
| 1 | `--config` appended to `s3.domains`. | The reader kept the stored list. | It replaces the list. | `ClusterFileReplacesStoredDomains*` |

Cost: `restart` of a node takes as long as its registration.
