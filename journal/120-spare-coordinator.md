# 120. A coordinator for the spare window

Figures are from the simulator at size scale 4096 unless stated. An *error* of 1 is the whole tolerance of `weight`.

## The problem

`qos_campaign` showed no break of `weight`, but its weights are 1 to 4 and most tenants use every gateway. `--weights` draws weights up
to 16, up to 40 tenants per group, and tenants on one or two gateways. It broke in 59 of the 118 scenarios of seeds 1 to 120.

| Cause | Evidence |
|---|---|
| Windows found their ratio by integrating a lag, over hundreds of I/O times | Many worst periods began in the first 2 s |
| Accounting stopped whenever queues fell under half their target | In a trace of the ledgers of `sold-out.toml`, reports paused where a tenant completed three stripe writes in 0.4 s |
| Waiting for a near token blocked a tenant's queue | A tenant had almost no spare service for 6 s |
| A new pool held 100 ms of the reservation | 83 units in the first 0.5 s, for a tolerance of 103 |

The first guess for `sold-out.toml`, that noise in virtual time ran into the ledger's bounds, was wrong: they hardly ever applied.

## Options

| Option | Why not |
|---|---|
| Pace every tenant at one agreed rate per unit of weight | Disks idle when a heavy tenant stops. |
| Hold a gateway that is ahead in the virtual time that disks pass on | A held gateway gets no samples, and the others' windows still grow slowly. |
| **One node divides a common window by the service that each gateway lacks** | Chosen, and the only one built. Its time constants are in real time, like the 30 s, and its parts always sum to one. |

## Steps

Each row includes those above it. Changes in one row were not measured apart.

| Change | Broken, of 118 | `sold-out.toml` on 18 disks |
|---|---|---|
| Before | 59 | 7 of 8 seeds break |
| The coordinator | 37 | 8 of 8 |
| The ledger counts reservation tokens too | | 7 of 7 |
| It counts while gateways have a backlog, whatever the queues | | 0 of 8; one breaks `reservation` |
| Reserved work occupies the window | 29 | 0 of 8, errors up to 0.64 |
| So does that of gateways without a backlog; no wait for a near token | 28 | 0 of 8; one breaks `reservation` |
| Pools start empty | 18 | |

Pools of tenants with a limit still start full. With 5 I/O times of tokens, 10 of 16 affected seeds broke, against 14 and 6. A least size
for a reopening window gained nothing.

## Without the coordinator

With frozen parts, `double-dip.toml` on 40 nodes broke in 2 of 8 seeds: one gateway ran ahead and emptied a tenant's queue. Freezing
the tenants' weight fractions too gave 3 of 8. Holding each gateway to the last common rate gave 0 of 8, with errors up to 0.57. For
weights 1 : 16 on separate gateways and 15 s of loss, a proportional gain of 5 instead of 2 gave errors of up to 0.63 instead of 0.90,
and with a learned part 0.80. Both were dropped for a higher gain in the integrator, whose bias was the suspected cause.

## Hot disks

A tenant of weight 50 writes one key, on 9 of 48 disks, and one of weight 1 reads evenly through another gateway.

| Version | Disks busy, per interval |
|---|---|
| Before the coordinator | 100% |
| With it | 19-57% |
| Probes without receipts | 19-100% |
| An own window by integral control | 100%; 38-91% on 24 disks |
| Disks bound the delay by weight | 99-100%; on 24 disks 95% or more for 8 s, then down to 48% |
| And halving the hot gateway's window (dropped) | 19-100% |

## Open

One of two runs of `sold-out.toml` on real processes broke `weight` by three requests of one tenant. It had no history. A stall of the
owner, in which every gateway admits without a permit, would explain it, and was not traced. A third run lost its CPUs to other jobs after
38 s. Until then its worst error was 1.01: three gateways had admitted a tenant's first requests together.
