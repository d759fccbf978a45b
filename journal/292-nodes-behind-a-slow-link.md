# Nodes behind a slow link

## Problem

With half of 14 nodes behind an 80 ms round trip and 2% loss, the disks were busy but served nobody, and healthy nodes were
reported unreadable. `scenarios/remote-site.toml` shows it in the simulator.

## Cause

The first guess was the controller's failure detector and the fixed timeouts of 500 ms. The log had no node marked down. The
cause was in the gateways: a node counted as silent 40 ms after a call, so a node 80 ms away was silent during every call.
Reads were abandoned and started elsewhere, and writes went to substitutes, while the first I/Os still ran.

## Change

Each peer keeps the least time to a reply in the last 250 to 500 ms, and its timeout is at least eight times that. A mean would
include the disks' queues. Pings count too: a lookup cancels its slowest calls, so calls alone would never measure a distant node.
Below 5 ms of round trip nothing changes.

Simulator, size scale 1024, one run each, the scheduler of 0.3.0, this change alone:

| | Before | After |
|---|---|---|
| Calls per request | 89.2 | 19.4 |
| Errors | 2,920 | 0 |
| Stripe reads that never succeeded | 5,839 of 6,976 | 0 of 7,308 |
| Worst `reservation` window | -100% | -0.7% |

The price: a crash of a distant node is noticed after 640 ms instead of 40.
