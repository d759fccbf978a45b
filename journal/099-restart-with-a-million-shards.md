# Restart with a million shards

## Problem
Nine nodes on tmpfs held 2.25 million objects of 64 bytes: a million shards and 2.25 million records each, in 780 MB.
A node listens 0.2 s after its start. After a restart of all nine, `cluster up` twice gave up after 2 minutes with groups
still not serving. Other work loaded the machine and at times suspended the processes, so that is no clean time; in the
first attempt the processes had used 288 s of user CPU time.

## Profile
One node during that restart used 40% of a core and 50 MiB.

| Share | Where |
|---|---|
| 28% | Serving pages of records to the eight others |
| 27% | `check_key`, which reads each record again and then its catalog entry |
| 18% | Cache misses on the allocator's free lists, over all callers |

The first guess was that the own page was smaller than the peers', so that theirs were read repeatedly. Both have 64
records. The merge waits more than it computes: 35,000 pages in four workers, each page a round trip to eight nodes that
batch their passes, and then a write.

## Changes
A restarted member now merges pages of 512 records, and in a group of more than one page it votes before it checks its
shards. I did not measure the two apart. With both, all nine nodes served after 30 s on a machine with a load average of 70.

`cluster up` also stops every process when it gives up, so such a cluster could never have been restarted with it. Its
timeout now counts from the last progress.

The deferred check made `tierq status` report 904 groups as unreadable, because a member that had not checked its shards
counted as lacking them. Such members are now reported as catching up.

## Open
Comparing a digest of each page, and sending records only if it differs, would remove the decoding and most of the traffic.
The second merge repeats the first one's scans, which is why the check takes five times as long as the vote.
