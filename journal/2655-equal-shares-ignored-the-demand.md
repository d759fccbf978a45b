# Equal shares ignored the demand (record-7)

**Found by** the check of a client's record against every promise. A gold tenant was backlogged at one gateway, and sent 5 requests/s to another that could not reach the
sequencer's node. It got 57% of its reservation (3,405 of 6,000 units).

## Cause

While no sequencer hears all gateways, those with any recent request shared a tenant equally. The light gateway's half went unused.

## Options

- **Max-min at the member**, as the report suggested. The member would keep every gateway's demand for every tenant sorted, for 1,200 lists four times a second.
- **In proportion to the arrivals.** One sum suffices. But a flood at one gateway would leave another a tenth of its demand, and a tenant below its reservation would have no
  slack at its light gateway, where equal shares had some.
- **In proportion to demands that are capped at the reservation, with the rest divided equally.** It needs one sum beside the count that exists. A demand includes the
  queue, so a gateway that gets too little asks for more. If all gateways are backlogged, or the tenant has no reservation, the shares are equal as before. Chosen.

The shares are no part of a safety argument: the claims enforce limits, and `spec/fallback.pml` covers the granted shares, which do not change. A gateway of 0.7.0 counts
with a full demand, and a member of 0.7.0 sends no sum, which gives equal shares.

**Cost:** two bytes per listed tenant and four in the reply, only while a sequencer lacks a gateway. A share that follows its demand makes a report at each renewal.

## A regression (fixdata-5)

The independent check of this fix found that a limited class at the light gateway fell from 25 to 1.6 requests/s, with a reservation of 40. A class's limit was scaled by its *tenant's* share,
and the throttled class then showed even less demand. Equal shares had only halved it. The claims now enforce a class's limit (entry 2653), so each gateway or sequencer paces it at the whole limit.
The class gets 49 requests/s, and `TrafficClass.ALimitedClassKeepsItsRateWithoutASequencer` fails without that.

## Tests

`ActiveShare.AClientWithLittleDemandWithholdsNoPartOfAReservation` covers five patterns of cut links, and also bounds the double dip at 8%.
record-7's worst window now has 6,408 units.
