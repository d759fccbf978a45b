# A minority of etcd members

The independent check of 0.5.0's operator's tools deleted the data of two of a local cluster's three etcd members. `cluster up` started them as founders
beside the survivor, whose contents then differed from theirs for good in 5 of 11 attempts. Later restarts of controllers stopped the cluster as rolled back.
The founders have the earlier ids, and can elect a leader without the survivor.

`up` now renames a minority's data to `member.old-N`, and starts all members empty. The manual's recovery follows. In 8 attempts the members agreed.
`force-new-cluster` would keep the survivor's settings without a backup, but needs the others to be added one by one, safely across an interruption; it was not built.

Test: `CliTest.UpReplacesOneEtcdMemberAndStartsAnewWithoutAMajority`.
