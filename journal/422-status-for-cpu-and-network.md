# The status when CPU time or the network is short

**Problem.** The status stayed `ok` behind a slow link (entry 292) and with the whole cluster on one core (entry 365). It knew only
of reserved work that waited in a gateway's CPU queue.

| Option | Why not |
|---|---|
| A cause alone: long round trips or late event loops | A distant site that serves every reservation would be degraded for ever. |
| A symptom alone: a tenant gets less or later than an ideal server would give it | Hot keys and pauses look the same, and the status must name the resource. |
| **Both** | Chosen. The symptom is computed only while there is a cause, so it normally costs nothing. |

A cause must be seen at two consecutive reports, or every pause would be one. The network is tested in the simulator, with 80 ms to
half of the nodes. Late event loops use the same symptom, and were not run on real processes. A link that lacks bandwidth shows only if
it lengthens the least round trip. Simulated benchmarks now send the usage reports, without which their status could say neither.

## A request that waits through a pause

Seed 10301 broke `answered`. The connection is live through a pause, so the product was wrong: an S3 request's timeout started when the
gateway read it. The gateway now subtracts a pause that has just ended, as nodes do. The kernel's receive time would be exact for a GET,
but a PUT's body goes on arriving after the resume. A request that is read over 20 ms after the resume is not covered. The first version
kept the detector in the S3 service, whose tests simulate weeks and no longer finished.
