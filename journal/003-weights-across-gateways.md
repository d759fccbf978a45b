# Weights across gateways, with short disk queues

## The problem

With about four requests queued per disk, a disk has almost no choice to make, so the gateways' admission decides the
shares. Inside one gateway, fair queueing is exact. Between gateways nothing relates the windows: each one that sees the
same queues keeps whatever window it happens to have.

The test is deliberately hard. In the cluster model, 216 disks serve 12 saturating tenants, each on one gateway, and the
four gateways' total weights are 1 : 4 : 16 : 64. The error is the worst tenant's spare rate against its share.

## Options

| Option | Why not |
|---|---|
| Weight tags at the disks, windows by queue length alone | Measured: 2,020% error. |
| Windows proportional to the gateway's weight, as in FAST TCP | The total queue then grows with the total weight, which no gateway knows. Equal windows also give unequal rates when latencies differ. |
| One spare rate per unit of weight, agreed by gossip | Not self-clocked, so a pause or a sudden load still needs a window. Two mechanisms. |
| Disks serve strictly by a global virtual time | A light tenant's request waits at a disk for seconds and holds its gateway's window. |
| **Windows by queue length, corrected by the lag in virtual time** | Chosen. |

Only the first and the last were built. In the last, a request carries its gateway's virtual time, and the disk hands it
to the next gateway in a receipt. A gateway that is behind opens its window. Virtual time is cumulative, so this is
integral control: the long-run shares are exact although each sample is noisy or lost.

## What went wrong on the way

| Step | Error at 0% / 40% / 80% reserved | Cause or change |
|---|---|---|
| First version | 3,951 / 1,510 / 1,776% | |
| The horizon includes the pull of faster gateways | 2,741 / 553 / 1,516% | A guess from reading the code. Not the main cause. |
| Disks record virtual time on arrival, not on service | 2,608 / 1,824 / 388% | Also not the main cause. |
| Disks report mean queue lengths, and the lag shifts the error | 0.1 / 0.0 / 1.5% | The cause, found from a trace of the controller. |

Each receipt had reported the queue that its own request left behind. A low-priority request is served when the queue is
nearly empty, so the gateway that should have backed off saw idle disks, and that bias outweighed the lag term. The two
changes of the last row were made together and not measured apart.

That left the sold-out case: 79% reserved plus repair, so 3% is spare and the lightest gateway's share is less than one
request in flight.

| Step | Error | Cause or change |
|---|---|---|
| As above | 52% | A gateway with few samples kept a stale negative lag, closed its window, and then got no samples. |
| The lag fades without samples | 43% | |
| Proportional gain 3 instead of 1.5 | 830% | All windows collapsed together and reopened with an overshoot to 27 requests per disk. |
| The horizon is at least 8 latencies, gain 3 | 822% | Delay in the loop was not the cause. |
| Gain 2, 4 latencies | 15% | |
| A window never shrinks below half of what is in flight, and the lag at most doubles it | 5.6% | With gain 3 this now gives 8.6%, so the gain is no longer critical. |

These rows are 10 s runs, except the first. The current 30 s figures are in `docs/developers/scheduling.md`.

## The queue target

Reads choose their disks, so 4 queued requests per disk keep them 99.9% busy. Writes cannot choose, and were 94.8% busy
at 9. One fixed target would either waste disks or triple the queues, so the target follows how often queues drain.

## Shedding comes with it

Each tier has the same window on its reserved traffic, with reservations as weights and a higher target. So a brownout
closes the spare window, then bronze, then silver, in proportion and without a controller. With equal targets for the
tiers, bronze kept 1% of the cluster while silver was being shed, because only its own few requests told the two signals
apart. The targets now differ.

## What is still weak

- Time constants scale with the I/O time. On `hdd`, a 1 : 64 imbalance takes several seconds to work off, which shows
  as 10-17% in a 30 s window that starts 2 s after the load.
- Where the spare share is under 1% of a tenant's reservation, the reservation's own burst credit exceeds the tolerance.
  In the simulator, with 72% reserved and a node lost, the largest tenant got 951 spare units for 336 in the window that
  began with its load. The excess is 0.6% of its reservation. Later windows are
  off by less, 160 units for 117 or 0.05% of the reservation, but that still breaks the 10% tolerance.
