# Promotion without messages or refunds

## The problem

A request that finds no reservation token may go to the disks as spare. If spare capacity then vanishes, it waits while
its tenant's next token idles, and the tenant falls below its reservation.

## Options

These were compared by reasoning, and only the last was built.

| Option | Why not |
|---|---|
| A promotion message to each disk | Up to nine messages per request, exactly when the cluster is busiest. |
| Charge the reservation on admission, and refund if the request is served as spare, as dmClock does | Spare requests in flight push the reservation clock ahead, so a busy tenant is never served as reserved. Its reservation then comes out of its share by weight, instead of adding to it. |
| Charge the reservation when a receipt says that the request was promoted | The debt is paid in a later window, which then falls short. |
| **Carry the delay, and charge nothing** | Chosen. |

A spare request carries the service that its reservation would have to cover first: the wait for the next token, the
tenant's spare requests in flight, and its queue at the gateway. The disk promotes it after that time. So no request
starts later than on an ideal server at the reserved rate.

Charging nothing looks like a double dip, and is not. Promotion changes a request's order at the disk, but throughput is
set at admission: a promoted request still occupies the spare window, and that window closes as queues grow.

In the cluster model with 79% reserved, repair running and every tenant saturating, the worst 10 s window is 1.03 of the
reservation. The test of that case also passes with half and with all of the feedback lost, because the gateways' windows
keep the queues short whatever the disks know.

## Lending inside a tier, against weights

Two requirements conflict. An idle reservation is lent inside its tier first, and saturating tenants share all spare
capacity by weight, whatever their tiers. The weight promise is the one with a checker and a tolerance, so it decides
throughput at the gateways. The disk's tree does serve a tier's spare requests first while the tier is under its
reserved rate, which decides latency, and decides throughput at a disk that is the bottleneck.

## The limit at the disk

The gateway's second meter runs against the tenant's whole limit, not against its lease, so that a lease in transit never
delays a legitimate request. It stops a gateway whose bucket is broken: 10% of the cluster stayed within 11% per window
in the model. It does not stop a gateway that lies in its feedback, or several broken gateways together. That would take
state per tenant and disk.
