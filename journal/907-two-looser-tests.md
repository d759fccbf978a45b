# Two tests had become looser

**Found by** an independent review of the changed tests.

| Test | What it had lost | Now |
|---|---|---|
| `BucketTest.CreatesListsAndDeletesBuckets` | It allowed any number of `d` keys for 4 hours, where it had allowed no key at all. | It names the one empty key, and requires that the first possible sweep deletes it. |
| `PausedPutTest.AWriteThatItReplaces*` | Since the fences, no delay makes an orphan replace a committed exclusive PUT. It still passed with the check for that disabled. | `BucketIncarnationTest.AnExclusivePut*` requires the three earlier outcomes on the store in memory, and fails with the check disabled. |
