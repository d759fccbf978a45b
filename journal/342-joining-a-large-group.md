# Joining a large group

## Problem
A new member asked all eight others for every page, four groups at a time and without a pause. Repair had work only in the groups
that had started, and each 3,584 restored keys merged the whole group again to refill the missing list.

## Design
The member copies pages from any one source, which proves nothing, and then runs an ordinary merge by digests. Commits reach it
meanwhile, so the digests are usually equal. The sources read each record once instead of eight times
(`DataScaleTest.JoiningMemberCopiesEachRecordFromOneSource`, simulator).

All copying groups of a node take turns at one page of 64 records per 10 ms, or per 2 ms while repair lacks work. Every disk thus gets missing shards from the first
pages, and the node's rate of records is bounded whatever it joins. The price is that votes come late, all at about the same time. A
group that has lost a second member takes pages of 512 in a separate turn. The missing list is refilled by a local scan from a cursor.

## What failed
The first copy waited a second for a source that had just died, where the old merge took the first five answers. The fault campaign
found it in 1 of 300 seeds: with two nodes down, a write lacked the joining member's vote for 1.5 s. The copy now asks another source after 40 ms.

One source also cannot show that a quorum holds a tombstone, so new members put old tombstones back into the index for listings.
The source now says which it has taken out.
