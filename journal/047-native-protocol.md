# Deadlines and authentication in the native protocol

## Deadlines
Clocks differ between machines, so a request carries a timeout. But a gateway that was paused for 5 s finds requests in
its socket buffers whose clients gave up long ago, and a bare timeout would send them all to the disks.

The client could translate its deadline to the gateway's clock, using a timestamp from a reply. A pause of the client
between that reply's arrival and its processing would then make every later request look expired. This was not built.

Instead each request also carries its send time on the client's clock. The gateway keeps the lowest difference between
receive and send time on that connection, lets it rise by 0.1% of elapsed time for clock drift, and deducts any excess
from the timeout. A pause of either side can only raise a difference, so it never spoils the minimum.

The client also asks for its reply a tenth of the timeout early, 250 ms at most, so that an error arrives by its own deadline.

## Authentication
A login call per tenant would add a round trip to each tenant's first request after every reconnect. Instead the
connection has one nonce, and every request carries the access key and the HMAC of that nonce. Both sides cache the HMAC,
so a request costs a lookup and a comparison, and a rotated key stops working with the next request. The connection is
not encrypted, and the proof does not cover a request's contents.
