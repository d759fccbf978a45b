# A hashed memtable instead of a journal

## The problem
With the row cache in place, insertions into RocksDB's skip list were the largest item of a node: 12.9% of its CPU time, of 16.8% for all of `DB::Write`. An overwrite makes about 15 mutations on each member,
and each walks about ten nodes that are not in the CPU's cache.

Debian's RocksDB has its assertions and sync points compiled in, in the static and the shared library alike. The profile shows `SyncPoint::Data::Process`.

## Options
| Option | Verdict |
|---|---|
| The journal of [1711](1711-design-of-the-index-journal.md) | Not built. It needs a new format, and repeats the handling of torn, lost and rolled-back logs. It would still append and sync, and sort each distinct key. Beyond the memtable below, I estimate 5% of a node. |
| Insertion hints | Not built. After each insertion, an assertion compares the key with both neighbors on every level, so a hint saves at most half of the misses. Hints also suit only the sequential keys, whose paths are cached anyway. |
| A B-tree with key prefixes | Not built. It still misses several times for each mutation, and its readers need a lock. |
| RocksDB's hash memtables | They copy all entries for each ordered iterator. |
| Dropping the duplicates of one group | Not built. Only the count of writes and the ends of segments repeat within a group, and those are the cheap ones. |
| **A hash table, whose distinct keys are sorted on demand** | Chosen. `InsertInto` fell from 12.9% to 3.7%, and the sorting takes 1%. No file changes. |

I had planned to keep 16 bytes of each key beside its pointer, to make the sort fast. That is not needed: a sort touches each key once and then finds it in the cache. The gain comes from doing the work in batches.

[1507](1507-the-saturation-rate.md) had rejected this, because Debian installs neither `LookupKey` nor `Arena`. Two facts of RocksDB 7.8.3's `memtable.cc` avoid them:

- The default `MemTableRep::Get` unpacks the key, and passes it to the result of `GetDynamicPrefixIterator`. It never destroys that iterator, so ours is on the caller's stack.
- For an iterator that was asked for with an arena, RocksDB calls only the destructor. Ours then hands its memory to a list of the thread.

## Bounds
A scan sorts the new keys of its own key space, and the writer sorts a space after every 2,048 new keys, so that no scan has more to do. A scan after a write copies that space's pointers.
RocksDB skips a hot key by seeking behind its oldest entry, so each key knows that entry. The iterators move only forward, as all of tierq's scans do; a backward move ends the process.

## Fewer mutations
An overwrite of the same size changed the tenant's two counters twice, and then stored their old values. It now stores only the group's summary (be320854). New keys and other sizes gain nothing.

## Tests
`HashedMemtableTest` compares gets, scans, snapshots, flushes and a recovery with a map, and lets other threads read during the insertions. It also counts comparisons: 19,305 with the skip list, and under 100 now.
