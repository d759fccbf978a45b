# A stopped local cluster lost its ports

**How it showed.** `CliTest.ImportLeavesTheFilesOfTheVolumeUnchanged` failed in one of three full runs of the tests: `tierq cluster up` after `tierq cluster down` found the controller's port in use.

**Cause.** A block of 64 ports was protected only while one of its ports had a listener. Any cluster that started between the two commands took that block with a chance of 1 in 320, and gave its controller the same port.
That is an inference from the port's number, since the other process was not seen. Every test that restarts a cluster had the same window, and so has a user with two local clusters.

| Option | Verdict |
|---|---|
| Run those tests alone | Not built. Every test with a cluster would need the lock, and users gain nothing. |
| A network namespace for each test | Not built. It needs root or user namespaces. |
| A file of reserved blocks | Not built. Clusters of different users share no directory. |
| **Leave a connection of the block's first port in TIME_WAIT** | Chosen. The kernel keeps it for a minute, and a `bind` without `SO_REUSEADDR` sees it. |

A cluster that is down for longer can still lose its ports, and `up` then names the port.

**Test.** `PortAllocatorTest.AStoppedClusterKeepsItsBlock` fails without the change.

`.ci/run` now ends with each stage's outcome and the failed tests' names. The end of a failed run's output had shown only stages that passed.

## How often
With the tests of the commands in their usual order on 32 cores, one of eight runs failed before the change, in another test with the same message. In a random order, none of twelve did.

## A second unreliable test
`CliTest.AppliesATenantFileAndAdministersNodes` failed on a loaded machine. It parsed stdout and stderr together as JSON, and `cluster up` reports on stderr when it has to wait. The tests now parse only stdout.
