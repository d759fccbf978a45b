# A balance varied by over two requests

[661](661-margins-of-the-gating-simulations.md) saw `SoldOut` break a tiny tenant's `weight` in a few runs, and other fixes made seed 3 do so.

When repair began, the window had no room for 2 s, and the tenant's balance rose to its cap of one request and a little more. Thirty
seconds later a large release had overdrawn it by one request. The difference was 14.9 units, and the tolerance of two requests is 13.2.

A backlogged tenant now saves half a request. In six seeds of the scenario, the two with margins of -9% and +1% rose to the +5% of the
others. The cost is half a request of spare service for each such stall.

Test: `FairQueue.TheBalanceOfASmallTenantVariesByLessThanTwoRequests`.
