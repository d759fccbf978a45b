# One flipped bit in one etcd member stopped all writes

The independent check of 0.5.0's disks flipped a bit of `min_write_epoch` in one member's database. A controller that started read that member, applied the entry, and committed the
wrong value in its next epoch. Every write got 503 under a `healthy` status. etcd's file has no checksums of values, and the log had none either.

Each entry and snapshot now ends with a chunk that holds its CRC32C, and `head` has the key `head/checksum`, which counts only at the same revision. After a mismatch, a missing chunk or
a malformed value, the controller turns to the next member. It also discards a state to which a malformed entry may have been applied in part.

A checksum inside the values lost, because 0.5.0 could not read them. It stops at the last chunk, and never reads the new key.

Cost: twice as many keys, and one more per renewal. What 0.5.0 wrote stays unprotected until the next snapshot. With one member, the controllers stop and name the key; that needs an empty etcd and a recovery.

Tests: `ReplicatedLogTest.AnyFlippedBitOfAValueIsReadFromAnotherMember` flips every bit of every value, and `test_writes_survive_a_flipped_bit_in_one_member` uses real processes. Both fail without the fix.
`FailoverTest.RestartOfAllControllersRestoresTheStateFromABoundedLog` keeps its bound, and does not count the checksums.
