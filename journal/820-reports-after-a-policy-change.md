# `tenant report` judged old windows by a new policy

## How it showed
The independent check of 0.5.0's promises compared the report with its clients' record. After a lowered limit, the report
gave 193% for a window in which the tenant had got 58% of its bound. After a raised reservation it gave 86% for a window that
had ended before the change.

## Cause
A step's reports arrive during the next step. The recorder read the policy when it closed the step, one step late, and used the
newest burst allowance for the whole window. It also omitted the second in which a change reaches the gateways.

## Fix
`PolicyHistory` keeps the replaced policies for as long as a window can include them. Each step is judged by the highest limit and
the lowest reservation that were in force from one second before its start to its end, and the window by the largest allowance.
Storing the policy with each step was the suggested fix. It misses a tenant that is idle in that step, and a step of a large
cluster lasts long enough for several changes.

## Test
`TenantReportTest.LoweredLimit*` and `.RaisedReservation*` fail without the fix.
