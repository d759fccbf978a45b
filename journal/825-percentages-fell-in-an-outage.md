# `tenant apply` lowered percentages during an outage

## How it showed
It was a known issue, which the independent check of 0.5.0's commands reproduced: with two of twelve nodes down, an unchanged file
lowered every rate that was a percentage, and the rates stayed low after the nodes returned.

## Cause
The command converted each percentage anew, with the capacity of the disks that were up.

## Fix
A rate whose text is unchanged keeps its stored value, within what the text means now and what it means with every installed disk up.
Keeping the stored value outright was simpler, but operators apply their file again to follow an expansion or a removal of nodes.
Always using the installed capacity would sell capacity that does not exist to a tenant that is added during an outage.

## Test
`TenantFileTest.AnUnchangedPercentage*` covers the rule. `test_an_unchanged_tenant_file_*` runs real processes, and fails without the fix.
