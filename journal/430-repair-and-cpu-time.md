# Repair yields CPU time

## Problem
Repair takes every idle gap of the disks. When CPU time is what limits the tenants, the disks are mostly idle, so repair took
70-80% of them and the CPU time to match ([271](271-no-collapse.md)).

## Options
| Option | Verdict |
|---|---|
| Fewer workers at a late node | Not built. A target cannot see its sources' loops, and one worker can be too few for the floor. |
| A ceiling that a feedback loop moves | Not built. The ceiling's bucket already averages over time, so no further state is needed. |
| **Each background I/O sets its class's ceiling from the node's present lateness** | Chosen (f3400c6): (2 ms / lateness)², and for repair never below the leader's share. |

Simulator, 12 nodes with 5% of a core each, size scale 256, four times the load, one node lost, one run each:

| | Repair's disk time | Tenants' completed work, in disk time |
|---|---|---|
| No loss | | 19-20% |
| Before | 50-62% | 13.7-14.6% |
| After | 15.2% | 15.8-17.0% |

With reservations near all that the CPUs can serve, `reservation` still broke (-44% instead of -50%): the floor itself takes
CPU time. This change was not measured on real processes by itself.
