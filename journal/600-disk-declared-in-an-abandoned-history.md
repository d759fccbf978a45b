# A disk that was declared in an abandoned history

The independent check of the admission and recovery fixes restored etcd from a snapshot, and started a node with a declared disk before any other node
showed the rollback. The restored controllers registered it, and the node withdrew its declaration. After `recover` it was refused as replaced storage, a
regression of journal 590: `check_store` compared an epoch of the abandoned history with the node's `boot_epoch` in the recovered one.

Only the recovery sees both histories. For a store that got all its tenures in epochs that the selected map lacks, it now lowers `boot_epoch` to the
store's epoch. The store then counts as one whose registration the map has missed, and its slots are rebuilt.

Admitting every successor of the map's store id lost: a withdrawn replacement is one too, which is the bug of journal 590. A node that takes no part
in the recovery still needs `returning-disk` in this situation.

Test: `RollbackTest.DiskThatWasDeclaredInTheAbandonedHistoryIsAdmitted`, which fails without the fix.
