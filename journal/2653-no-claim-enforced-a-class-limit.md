# No claim enforced a class's limit (record-11, record-12)

**Found by** the check of a client's record against every promise. A class with a limit of 50 completed 771 units in a window after a pause of the nodes, and 691 over a
flapping link to its sequencer. The bound is 550.

## Cause

The promise is about completions, but only releases were paced. A tenant with a reservation goes on releasing during a pause, and all of it completes together. And two
sequencers can both grant for one lease. Tenants have neither problem, because the claims charge each reply.

## Fix

Pausing the releases when completions stall would have fixed only the first trigger, so the claims now cover classes. A class with a limit is an account of its own, with
an id above those of the tenants, in its tenant's claim group. Gateways, brokers and the members' record of raises get these accounts from one function,
`list_class_limit_accounts`. No message or rule of the protocol changes, so `spec/share.pml` and `spec/tokens.pml` apply as they are.

A reply may need both limits. If it were charged to one and then waited for the other, the first charge would be too early, and a stall of the second would release a bunch.
The claims already have charges that count in every interval until their reply is sent. So the class's charge is held like that while the tenant's is awaited.

**Cost:** a limited class now depends on its claim group as a limited tenant does. It gets nothing while the gateway has no lease there, its reply can wait for a round trip, and it adds claim traffic while it is active.
During an upgrade, the gateways of 0.7.0 still only pace it.

## Tests

`TrafficClass.KeepsItsLimitAfterAPauseOfTheNodes` completes 760 units with 2 gateways and 744 with 10 (brokers) without the fix, and holds with it. record-11 has 533.
The change of the order of events made `TrafficClass.*AGatewaysCpu` hold, which has no class limit. That was chance: it failed again after the next change of the messages.
