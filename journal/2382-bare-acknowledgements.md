# Bare acknowledgements

## Problem
On 600 nodes a call took 2.7 packets, and packets were the limit of that network. A gateway calls a given node 10 to 40 times a second, so TCP often finds no data to carry its ACK.

## Where they come from
A capture of 4 s on loopback, with 64 nodes, 8 gateways, disks of 16 ms and 15 calls per connection and second. Each bare ACK between a gateway and a node is classified by its delay
and by the number of segments that it covers. One run each, with 31,000 calls.

| Bare ACKs | Before | After |
|---|---|---|
| For one segment, at once or inside `recv` | 11,092 | 0 |
| For one segment, after Linux's 40 ms | 5,926 | 10,791 |
| For two small segments | 5,078 | 5,013 |
| Per call | 0.71 | 0.51 |

Linux delays ACKs only in its "pingpong" mode. It leaves that mode whenever a delayed ACK times out, and enters it again only when data follows input within 40 ms. So after each pause of
a connection, the reply to a lookup was acknowledged at once, although the shard read followed a moment later.

## Change
A send that follows unanswered input by 20 ms or more sets `TCP_QUICKACK` to 0, which restores the mode. A busy connection makes no such call. All packets between gateways and nodes fell by 7%.
With 63 calls per connection and second the change was within the noise. It was not measured on separate machines.

`NetworkTest.DelaysAcknowledgementsAgainAfterALateReply` fails without it.

## What stands in the way
| Left | Why |
|---|---|
| 0.35 per call at this rate, and 0.14 at 35 calls per second: the timer | No socket option lengthens it. There is one such ACK whenever a connection goes quiet after a reply, so only fewer distinct nodes per request help, or a transport on UDP. |
| 0.16 per call: two small segments | `recv` sends this ACK when it empties the queue. Reading with `MSG_PEEK` would avoid it, for three more system calls. By the capture that saves 4% of the packets, and it would turn a close into a reset unless every path drains the socket. Not built. |
