# Abandoning a lost group

## The problem
A group with fewer than three survivors cannot tell whether it has every record, so it waits for ever. A listing needs every group, so one such group failed all listings ([925](925-listings-beside-a-lost-group.md)).

## The design
Only the operator can decide that the records are gone. `tierq group abandon` marks the group's migration sources, and the rule for a salvage then accepts any number of survivors, provided that all nine
members answer. The leader removes the marks once three members have caught up, so they cover no later loss. There is no model of it, because it keeps no promise about the group's records.

## What failed
A group whose nine nodes were all declared lost stayed unavailable. The marks of its members were erased in the next epoch, because the last report of a node that is down still calls its slots complete.
A marked source is now kept until the abandonment ends.

A split copies the marks. If it comes between `list-lost` and `abandon`, the named group is only one half, and the other is listed afterwards. A temporary member that has caught up counts as a survivor.
