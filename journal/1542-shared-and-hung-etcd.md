# A shared etcd, and a hung member

## Compaction
A compaction covers all keys, and breaks another application's watches. The leader now first reads the keys outside its prefix: two reads per
compaction on its own etcd, about once a minute. The keys of another tierq cluster, recognized by their log head, do not count. Otherwise two clusters on one etcd would both stop compacting.

The leader writes five revisions a second, so a shared etcd that nobody compacts fills up. A warning for every shared etcd would be wrong where
its owner compacts it. The status therefore warns only if the revision 500,000 before the current one is still readable. No test reaches that warning.
After a space alarm, the controllers leave a shared etcd alone too, and log the key that is the reason.

## The space alarm
All defragmentations and the alarm's deactivation had one deadline of a minute, which a hung member used up.

| Design | Time to a leader (real processes) |
|---|---|
| One deadline | None within 120, 200 and 200 s, with one of three members stopped |
| A deadline for each step | A minute for each hung member, by construction. The test's 30 s pass without a leader. |
| Also a status request of 2 s before each defragmentation (chosen) | 1, 3 and 3 s, with one of three members stopped |
