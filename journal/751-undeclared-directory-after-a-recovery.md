# A recovery admitted an undeclared directory

The independent check of the operator's tools restored etcd from before an expansion, and started the added nodes first, with failed mounts. The restored state took them as new nodes.
`recover` then admitted these directories (journal 600), and the real volumes were refused.

The recovery admitted every store of an abandoned history. It now admits only one that the recovered map has, one whose id derives from that, or one of a node without disks. For any other it raises
`boot_epoch` above the store's epoch, which would otherwise pass as the newer one.

Cost: a disk that was declared for a node that the restored state lacked needs `returning-disk`.

Test: `RollbackTest.UndeclaredDirectoryOfTheAbandonedHistoryIsRefused` fails without the fix.
