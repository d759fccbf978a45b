# After a power loss, clients read of a recovery

## How it showed
The check under saturation ([365](365-check-under-saturation.md)) saw gateways say for 3 s that they were starting "or the
controllers' state awaits a recovery", although nothing was lost.

## Cause
A gateway without a map does not know why it has none, and its message guessed.

## Fix
The message says what the gateway lacks, and refers to `tierq status`, which names a rollback if there is one.

## Test
`PowerLossTest.ClientsAreNotToldOfARecovery` fails without the fix.
