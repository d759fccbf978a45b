# Network delay and loss in scenarios

## Problem

On separate machines, half of the nodes behind an 80 ms round trip with 2% loss starved bronze while the status said `ok`. No
scenario could express that.

## Options

- `tc netem` on loopback gives the kernel's real TCP, but needs privileges and has no counterpart in the simulator.
- The simulator's `loss_probability` drops frames, which TCP never does.
- **Chosen:** one model, `LinkFault`, in both runtimes. A frame takes half a round trip more, and two round trips for each loss, as
  after a tail loss probe. Frames keep their order. Real processes of a test cluster apply it to their own connections.

The fault belongs to a process and not to a pair of sites, because a process cannot tell who has connected to it. Two targets
therefore see twice the delay between them. The model has no congestion window, which would make large transfers slower still.

## What it showed

Simulator, size scale 1,024, commit 88c31cd, the policy of 0.3.0:

- `remote-site.toml`: a silver tenant completes nothing in a window, and the disks are 79% busy. Repair starts although no node has
  failed, and the final read-back of about 750 keys fails, which breaks `saved`. If the delay ends before the read-back, `saved`
  holds, so those keys were unavailable and not lost.
- `write-only-loss.toml`, the other case from separate machines: bronze gets 90% of its reservation, where the machines gave 85%.
