# Idle tenants filled a gateway's memory (limits-7)

**Found by** the independent check of the limits. With 65,000 tenants and eight threads, an idle gateway had 1,570 MiB resident, and the manual sized 1,280 MiB for full load.

## Cause
Each thread built all scheduling state for every tenant when it loaded the table.

| State per tenant and thread | Bytes | Now |
|---|---|---|
| The sequencer client's flow | 520, and over 1,336 more with classes | From the first operation |
| The CPU scheduler's account | 328, for each class too | From the first step |
| The tenant table | About 550 | Unchanged |
| The limit's claim and tokens | About 500 | Unchanged |

## Fix
Both schedulers keep only the arguments of `set_tenant`, with their time, and build the state from them at the first use. So no decision changes.

The limit's state stays, because it records the raises of a limit: a gateway that built it late would grant the whole new window at once. Sharing the table would be the first state that the threads share.

## Result
| | Before | After |
|---|---|---|
| Resident, real process, 65,000 tenants, one run | 1,570 MiB (0.7.0) | 902 MiB |
| Heap per tenant, simulator | 2,493 bytes | 1,754 |
| The same with four classes | 6,016 bytes | 2,831 |

That is still far above the 256 MiB that the manual allowed beside the buffers, so the manual now has a term per tenant, and the known issue stays in a smaller form.

## Tests
`TenantMemoryTest.AnIdleTenantTakesLittleOfAGatewayThread`, `test_a_gateway_with_65000_tenants_stays_within_its_memory_bound`.
