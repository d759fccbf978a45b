# `recover --lost ""` gave up node 0 (operations-14)

**Found by** the independent check of the operator's tools. An unset shell variable drained a running node, and `--lost 010` gave up node 8.

## Cause
CLI11 converts an empty text to 0, and lets a prefix select an integer's base. Most commands parse node ids themselves, but `--lost`, group ids, tenant ids, disk indexes and counts did not.
Reading the other options showed the same kind for texts: `recover --backup ""` ran without a backup. Only `tenant key add` checked its own flags, which it now leaves to the common check.

## Fix
`add_argument_checks` walks all options once, so a new one cannot miss it. It refuses an empty value, and reads integers as decimal. `--lost` uses `parse_node_id`, like the other commands.

## Cost
A script that passes an empty value for "none" must omit the flag. Only `top --filter` still accepts one.

## Test
`CliTest.RefusesEmptyValuesAndReadsIntegersAsDecimal`.
