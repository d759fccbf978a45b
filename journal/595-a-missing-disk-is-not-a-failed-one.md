# A disk that a replacement lacks has not failed

The independent checks of 0.5.0's operator's tools and interfaces replaced a node by one with fewer disks. The status kept "1 disk failed", so
`status --check` never succeeded. The map marks a disk that its node no longer reports as failed, which rightly moves its slots.

The status now omits a disk that the node's report does not have. Dropping it from the map lost, because records and writes in progress can still
name it. While the leader has no report of the node, the disk is listed again.

Test: `MembershipTest.DiskThatAReplacementLacksIsNotReportedAsFailed`.
