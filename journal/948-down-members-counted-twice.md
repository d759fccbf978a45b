# The status counted members that are down twice

It was a known issue of 0.5.0. With four of nine nodes full and two others down, the status reported groups "with too few shards to read", although every object was readable.

A member that cannot restore its shards reports how many shards its worst stripe lacks. That count includes the shards on nodes that are down, and the leader added those nodes again.
It now takes the larger of the two. It uses such a report only if it is from after the last change of any node.

Test: `FullMemberStatusTest` was the expected failure for it.
