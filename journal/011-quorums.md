# Quorums and reconfiguration without a stall

## Problem

A key must stay linearizable while members are replaced, restart, or return with an old disk, and nothing may wait for a
leader. The cost is paid on every read, so the read quorum should be small.

## Options

These were compared on paper, and the chosen one was then model-checked ([36](036-protocol-models.md)).

**Commit on 7, read from 3.** Two fewer messages for a small read, about 13% of all. It fails at reconfiguration: a reader
with an old map can reach three old members that have all missed the new epoch, unless seven old members are sealed. With
four members lost for good, seven never answer, and that is exactly the case of "written with two down, then two more
lost". It also needs a stable flag, a third round of messages per write.

**Seal, merge, install, then serve.** Simple to argue, but the group is unavailable for as long as its records take to
copy, and a lost node changes half of all groups in an 18-node cluster at once.

**Majorities, and only synced members vote (chosen).** A joining member stores commits but does not vote until it has
merged from five voters at the new epoch. That merge is the seal: five old members now refuse the old epoch, so no old
quorum is left. The other eight serve throughout. Five equal replies confirm a read, so there is no stable flag.

Writes still wait for 7. With 5, a write acknowledged while four members are down leaves three holders after two more
losses, which is no quorum.

## Seals need no disk

The first sketch made seals durable, which a rolled-back disk defeats. Instead a process serves nothing until etcd has
committed an epoch for it. Its epoch then cannot go back, whatever its disk holds. The price is that a restarted node
needs a controller to rejoin.

## Wrong guesses

- **"Any 7 after a whole-cluster restart" is enough.** Two joining members and two empty disks leave five, and the group
  waited forever: 4 of the first 1,000 campaign seeds. The rule got a second case for when no further source can appear.
- **Checking the epoch when a commit arrives is enough.** A joining member can scan this node while the record is not yet
  durable. The epoch is checked again after the sync.
- **Tombstone collection was right on paper.** The campaign passed 2,000 seeds with three flaws in it, one of which
  erased a live record without any fault. Only the model found them.

## Shards belong to slots

If a record listed the only true locations, every repair would have to rewrite it on nine members, racing with
overwrites. So shard *i* belongs to a slot, the record's locations are hints for substitutes, and the map keeps a slot's
earlier holders. Repair writes one shard and no record.

The version is chosen before the shards are written. That costs a write one more round trip, but a shard then carries its
version, and "older than a confirmed version" is the whole rule for collecting overwrites.
