# Reviewing the storage protocol against its code

## Problem

The models held and 2,000 campaign seeds passed. But the models have no shards, and the campaign has no slow upload, no
large group and at most two data losses per round. So the code was read against docs/developers/protocol.md, and each suspicion was
written as a simulator test before it was fixed. All eight were real.

| Flaw | Before the fix | Fix |
|---|---|---|
| An upload loses shards before its commit. | Four nodes were emptied in turn, with full repair between. The write was acknowledged with 5 shards, and the key became unreadable. | Below |
| A merge took any two members that were silent for 10 s for lost. | A read returned a value older than an earlier read's, though two live disks had the newer one. | Below |
| That merge needed 5 sources without a record to drop it, and had only 6, two of them rolled back. | All 200 deleted keys came back. | The quorum is all sources but two. |
| An undecodable record | The member never voted again and was never replaced. | Its disk counts as failed. Skipping the record would make the member vote "absent". |
| Three members are lost before their backfill ends. | Each counted as joining, and blocked the replacement of the others for good. | Lost members do not count as joining. |
| The list of missing keys (4,096) was refilled only when empty. | One unrecoverable stripe left 255 other shards waiting for the next sweep. | Refill at 512. |
| A scrub started anew after each restart. | With a restart every 3 s, 24 of 25 corrupt shards were never found. | A cursor per disk, saved each second |
| Every RocksDB read error counted as data loss (real storage, injected errors). | `EMFILE` on a lazily opened blob file gave the status on which a node erases the shard. | Only corruption and `EIO` do. |

## Shards lost before the commit

Repair is driven by records, so it cannot see an uncommitted write, and `write_timeout` is an hour. These options were
reasoned; only the last was built.

| Option | Verdict |
|---|---|
| Fail a write whose group epoch changed. | Any restart would fail all running uploads of its groups. |
| Members vote only if they hold their shard. | Seven votes would exclude substitutes. The failed write may also have replaced the old value already. |
| Count the shards before every commit. | A round trip more for every write |
| Count them only if the map shows that a holder changed, and rewrite short stripes. | One comparison of epochs on the normal path. Chosen. |

The map is only evidence if it is current, so a write older than 1 s first does a version lookup, which fails in an old
group epoch. A loss inside that second, or during the commit, is like one just after the acknowledgement: the member
finds the shard missing when it stores the record.

The first version failed 10 of 200 campaign seeds. A slow write that a faster one had superseded found its shards
collected, and reported an error with only two nodes down. It now succeeds if a higher version is confirmed.

## When a merge may stop waiting

The second rule for catching up (5 sources of any kind, if no more can come) was argued from the 7 holders of an
acknowledged write. A read confirms a version with only 5. Two replaced members, two silent ones and one rollback remove
all five, so silent members must count against the two tolerated losses.

- Confirming reads on 7 members would close the gap, but adds two messages to every small read and stops reads with
  three members down.
- Without the rule, a group with a joiner and two dead members never recovers from a restart.
- Chosen: a silent member counts as lost only if the map says so. The price is that such a group waits `out_timeout`
  instead of 10 s.

`spec/register.pml` does not cover this rule, and 5 members with 3 faults are beyond its state space. But the rule is
only counting, so `spec/catch_up.pml` enumerates it for the real 9 members: 0.7 million states. Both earlier rules are
planted bugs there.

## Wrong guesses

- The test that the least redundant stripes go first failed at first: 94 critical stripes were left at half time, no
  better than random order. It had about seven objects per disk and three workers, so hardly any choice. With 3,000
  objects it passes its bound of 20, and leaves 169 if the ranking is removed.
- Two new regression tests passed with their fixes reverted. One waited long enough for an unrelated epoch to heal the
  node, and the other's fixture completed the backfills of dead nodes. Reverting the fix is the only proof of such a test.
