# A class's turn for buffers was one grant of any size (turn-blocks-small-requests)

**Found by** the independent check of the clients, as a regression of the turns in [2686](2686-classes-shared-buffers-and-connections.md). A limited class of an unreserved tenant ran 60 PUTs of 1.5 MiB.
The tenant's default class then got one to five GETs of 32 KiB per second, and 58% of them got `SlowDown`. 0.7.0 served all, in 2.5-6 s.

**Cause.** The classes took turns at one grant each. So the small requests got 64 KiB for each 3 MiB of the throttled class, and were served at its rate of requests.

**Fix.** A class keeps its turn until it has got as much as the largest request that waits first in another class of its tenant. The GETs now take 0.3 s, and the large requests still get their turns.

The check also noticed, by reading, that nobody was served when the request whose turn it was timed out. The others waited for the next release, which a slow upload can delay for hours. A wait that ends now passes its turn on.

**Tests.** `TenantBudgetTest.SmallRequestsGetAsMuchInTheirTurn*` and `.AWaitThatExpiresPassesItsTurnOn` fail without their fixes. The scripts of this find and of fixlast-1 hold.
