# No leader was elected once etcd had reached its quota

Journal 102 listed this, and the independent check of 0.5.0's operator's tools showed it with a quota of 8 MiB. etcd then refuses every write until its alarm is cleared, so no controller could claim
the log, and only a leader compacted.

A write that is refused for space now ends the term. The controller deletes the chunks of unfinished entries, compacts, defragments the members and clears the alarm, at most every 5 s.
That deletion cannot change `head`, so the last chunk of an entry now requires the first. My first version let only their writer delete them, and the check, which restarts the controllers, still failed.

That was not enough on real processes. etcd checks the quota against its last flush, so it accepted a whole entry of 2 MB beyond the quota, and then nothing could be freed. A compaction forces
a flush, and now precedes the last chunk of a large entry. I had also expected a header in the replies about alarms, which etcd 3.4 omits.

Limit: a change that does not fit fails with the command's timeout, and its error may not name the quota (journal 1221). If the committed log alone exceeds the quota, it must be raised.

Tests: `EtcdQuotaTest` and `test_a_leader_is_elected_after_etcd_has_reached_its_quota` fail without the fix.
