# A delayed write renewed a dead gateway's lease

[130](130-stale-leases-and-policies.md) fixed this for a paused member, and left it for delays in the network. Readers take the latest
expiry of any member, so one late write held a dead gateway's claims for another window. In the new test, the tenant got nothing for 10 s.

A reply now has the member's clock. From it, the gateway gives each write a deadline in that clock, at the end of its round. A later write
has no effect, and its reply only corrects the estimate. That is a lost message to `spec/share.pml`, so the model is unchanged, and a wrong
estimate costs one round trip. Gateways of 0.5.0 send no deadline.

Dating a late write back by the sender's clock lost: if that clock stops, the member would end a valid lease early.

Test: `QuotaClientTest.ADelayedWrite*`.
