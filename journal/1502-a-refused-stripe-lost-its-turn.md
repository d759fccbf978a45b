# A refused stripe lost its turn, and the limit was passed

**How it showed.** Campaign seed 40367, in the simulator: 7,652.5 units in a window that allows 7,649.5. The last stripe of a GET was charged 0.77 s before the client got it.

**The wrong guess** was that later stripes must hold their charge until they are sent, as the first does. But `ReadOrder` already makes the reads of one response end in order, and a trace showed every
stripe sent in the instant of its charge, with one exception. When full disk queues refused stripe 1, the S3 layer repeated the whole read, which took a new position behind stripe 2. Stripe 2 was charged, and waited.

| Option | Verdict |
|---|---|
| Hold every charge until the stripe is sent | A stalled download would hold several stripes of the limit, which is all of a low one. A copy's reads would block its own writes. |
| Charge when the client asks for the stripe | The tickets, and their latency figures, would wait for slow clients. The native protocol would still need the order. |
| **Repeat the fetch inside the reader, with its ticket and position** | Chosen. It is also what `ObjectReader` promises: later stripes are only delayed. |

The repetition is no longer released a second time, and a native client no longer gets a busy reply in the middle of an object.

**Test.** `SpreadObjectTest.AStripeThatFullDiskQueuesRefuse*`.
