# A copied cluster directory controls nothing

The independent check of 0.5.0's interfaces copied a running local cluster's directory. `up` in the copy succeeded without starting a process,
a DELETE meant for the copy deleted the original's object, and `down` stopped the original's 20 processes. A pid file named a process, but
not the directory that owns it.

It now also holds the device and inode of `DIR/state`. A path would have made a renamed directory lose its processes, and the process's
command line has the same fault. In a copy, `list` and `down` see no process. `up`, `restart`, `add-nodes` and the administration commands fail
while a copied process runs: the copy has the same ports and secrets, so a node started there would join the original.

A copy that was made while the cluster was down names no running process. Its `up` fails on the ports, but its `env`, and `--directory` of an
administration command, reach whichever of the two runs.

Test: `CliTest.CopyOfARunningClusterDoesNotControlIt`, which fails on 0.5.0.
