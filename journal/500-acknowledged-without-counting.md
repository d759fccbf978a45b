# Writes were acknowledged without counting what was stored

## How it showed
The independent checks of 0.5.0's storage, register and lifecycle found it by reading the code, and showed it on real
processes. Two nodes fail before a write's 200, and two more after it, before any repair.

| Write | Result in 0.5.0 |
|---|---|
| A large PUT, a copy or a completion | About a third of its stripes are lost. |
| A large PUT that loses four of 20 disks | It gets 200 and replaces a readable object, although it is already unreadable. |
| A PUT whose gateway reaches no controller | Even stripe 0 is lost. |
| A PUT whose commit is retried | Its restored shards exist, but no record names them. |
| A conditional PUT that another proposer finishes | It gets 200 with 7 shards. |

## Cause
Only stripe 0 was ever counted again, only when the gateway's map showed a fault, and not on every path. Pieces and parts
were left to repair, which starts after `out_timeout`. A member ignored a record of the rank that it had, new locations or not.

## Fix
`RedundancyCheck` runs before the commit of every write of data, and again as the last step before its reply, also that
of a repeated completion; docs/developers/protocol.md has its steps. `LossDetector`
asks the nodes themselves, with the new message `ProbeDisks`, and `StripeRestorer` writes only the missing shards. Members
and readers merge the locations of one version, and a commit's votes lapse with new locations or after 250 ms. The writer of
a head also restores it every 5 s, because four losses during one upload, each of them repaired, destroyed it.

| Option | Why it lost |
|---|---|
| Keep each piece's locations | Memory grows with the object. The disks per group suffice to tell what to count. |
| Always count every stripe | A long count is out of date at its end, so it needs the probe anyway. |
| Trust the map after one lookup | A node that is down changes no group epoch, and without controllers no map at all. |
| Wait for repair, or fail | An upload would stall for `out_timeout`, or be lost to one node's failure. |
| A higher rank for a record with new locations | It changes the stored format, or collides with the positions of conditional writes. |

## What failed
The first probe waited 500 ms for a node that had just lost power. `AnyTwoOfElevenNodesMayFailUnderLoad` caught a write of
547 ms. It now gives up on a silent node after an eighth of the time since the last check, so only long writes wait.

## Cost
- A write that is older than 250 ms sends one probe to each of its nodes. Without a fault there is no message per stripe.
- After a fault, each affected stripe costs a lookup, and if it is short of shards a read and a write. That I/O has the
  tenant's class but is not charged to it. At most 12 MiB of stripes are restored at a time per gateway thread.
- A completion looks up each part. If any node has failed, restarted or joined since the first part began, or is still
  down, it counts every stripe, which takes time in proportion to the object.
- On 9 nodes with two down, a completion now gets 503, as a PUT does.
- A node of 0.5.0 answers no probe and merges no locations, so the guarantee holds once all nodes are upgraded.

## Tests
`tests/server/node/acknowledgement_test.cpp`, in the simulator. Its nine tests of losses that need no new call fail on
0.5.0. `tests/server/s3/lost_shards_test.cpp` covers completions. `spec/acknowledgement.pml` holds for three faults (11 million states) and catches five planted bugs.
