# Nodes that a recovery had given up could not return

**Found by** the fault campaign (`partitions`, seed 466). After `recover --lost` during a partition, a group had two survivors. The other members returned with its records, but stayed refused, and only an abandonment ended the outage.

## Cause
A node that has missed a recovery joins once a majority of every group has confirmed the state. That majority needed those very nodes.

## Options, by `spec/incarnation.pml`
| Rule | Result |
|---|---|
| Waiting nodes whose history is an ancestor count for the majority | Violation: the etcd of a recovered *copy* captures all of the original's nodes, which are its ancestors too. |
| The same, if all members agree | The same violation. |
| They count only beside the survivors that `recover --lost` needs (chosen) | No violation in 5.5 million states. The first rule stays as the planted bug `PREPARE_LATE_WITHOUT_A_SURVIVOR`. |

The code is stricter than the model: only nodes that the state has declared lost count.

## Tests
`RollbackTest.NodesThatARecoveryGaveUpReturnToGroupsWithTooFewSurvivors`, `FaultCampaign.partitions_seed_466`.
