# A request before a window was paid for inside it

Found by the independent check of 0.5.0's scheduler: 10 of 200 small limited tenants fell up to 9% short on an idle cluster.

A release overdraws the tenant's tokens, so requests wait after a large one. A forced release makes up for that at a window's end, but two
kinds of window had none.

**Windows with an idle gap.** The sequencer forgot its releases when the queue had been empty. It now keeps them, lowers what each window
is owed to what it has got, and guards the windows that start in the gap too. Those are owed only whole requests, so a report carries the
price of the first waiting one. My first versions dropped an entry while later starts still needed it, and took a queue that was empty
only by the margin of 1.5% for an idle one.

**Requests that expire first.** In seeds 22 and 47 of `qos_campaign`, a small read was refused after 0.8 s, long before the window's end.
A tenant's only waiting request is now released before it expires, if a server at the reserved rate that starts at the last release finishes it
in time. Those releases are paced at that rate. At first I paced them by the price of the first waiting request, but the client may
release a dearer one: in seed 2 a tenant filled its quota in 6 s and then got nothing. They are now paced by the service reported.
Applying the rule to queues of up to four requests lost too: it filled the quotas of saturating tenants, as in seed 13.

That trace also showed that when all requests are late, a limited tenant's grant went to the end of its queue, where the dearest ones are.
It now goes to the newest, as documented.

Tests: `ReservationScenario.ARequestBefore*`, `ExpiringRequest.*`, `SequencerClientTest.GrantGoesToTheNewest*`.
