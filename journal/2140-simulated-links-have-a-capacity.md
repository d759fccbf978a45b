# Simulated links have a rate and a queue

The independent check of slow hosts found five bugs (network-1 to network-4, network-6) that no campaign could find. A simulated link had a delay, but a frame of any size crossed it at once, and load never lengthened the delay.
So no retry could make anything worse.

| Option | Verdict |
|---|---|
| Compute each frame's departure when it is sent | It needs no events, but has no queue limit and no fairness. A new connection would wait for every byte that any other had ever been given. |
| Model TCP, with windows and losses | It would test the model. |
| **A FIFO queue of segments. While it is full, the connections take turns.** | Chosen. It has what the bugs need: a delay that grows with the load up to the queue's length, frames that arrive in parts, and bursts of one connection ahead of another. |

Each process has its own link, because processes on different threads share no state. A machine with ten nodes behind one link can therefore be tested only with real processes.
A link without a capacity draws no random number and adds no event, so existing runs keep their traces.

`fault_campaign --part congestion` gives two nodes, and then a gateway, 2 to 100 Mbit/s with a queue of up to 2 s. It requires service to return on the same link.
With the fixes switched off, three of seeds 1 to 8 fail. It also found two bugs beside the fixes (journal 2141 and 2142). Seeds 1 to 60 now pass.
