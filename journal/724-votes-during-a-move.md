# A move took a vote away for minutes

**Found by** the independent check of 0.5.0's register, on real processes.

A slot's earlier holder stops voting at once, and its new holder votes only when it has the records.

| How it showed | Cause | Fix |
|---|---|---|
| During an expansion, PUTs got 503 with two nodes cut off. | The copy of the records was paced by the move of the shards ([470](470-copying-just-ahead-of-repair.md)). | A member that replaces a live one copies at full speed. |
| After a restart of all nodes but two, reads failed until those were out. | Six restarted sources are too few. | While a slot's member is joining, its complete earlier holder answers merges from its ended tenure. |
| After six losses, a group stayed unavailable although three nodes had its records. | Only two of them were members. | The same. |

A member that has never caught up has never voted. So its predecessor has missed only commits that seven other members hold, like any member that was down.

| Option | Why it lost |
|---|---|
| Give the slot back, with its old join epoch | The group epoch would fall, and old votes would count again. |
| Let the earlier holder vote until the new one does | The handover needs both to answer. Otherwise a write has six members and a disk that is about to be erased. |
| Copy the records before the slot moves | It would close the rest, but records are stored by join epoch, which is not known yet. Not tried. |

**What remains.** For the duration of a full-speed copy, the group still has eight votes. [922](922-votes-of-a-joining-member.md) has the fix.

**Cost.** Rebalancing takes CPU time for the records at its start again, as before entry 470; not measured. A repair keeps the paced copy.

**Tests.** `JoiningMemberTest`. All three failed before.
