# A policy's `repair_ceiling` was accepted and did not apply

## How it showed
The independent check of 0.5.0's commands passed `--policy tierq:repair_ceiling=0.05`, and a `repair_rate` above the ceiling. The
floor overrides the first, and the ceiling the second, in silence.

## Cause
Each parameter was checked alone. `repair set` already compared them.

## Fix
`make_policy` refuses a ceiling below the floor or the rate, and names the three values.

## Test
`MakePolicy.NamesTheInvalidPart` has both cases.
