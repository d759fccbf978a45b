# Commands in a copy of a stopped cluster

The independent check of the admission and recovery fixes copied a stopped local cluster, and started the original again. `tenant remove --delete-objects`
with the copy's directory removed the original's tenant. The check of journal 592 needed a running process in the copied pid files.

A directory is now also refused if one of its controllers' ports has a listener while none of its controllers and etcd members runs. That needs no
knowledge of which directory is the copy, so it also protects a running copy from commands in the original. Requiring a running controller lost, since
a command may wait for one that restarts.

A copied `env` file still holds the original's addresses.

Test: `CliTest.CopyOfAStoppedClusterDoesNotControlTheRestartedOriginal`, which fails without the fix.
