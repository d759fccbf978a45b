# A service for stripes below the one for objects

## Problem

A large GET or PUT called `ObjectStore` again for each piece, with `RequestContext::piece` set. That field switched off nine
steps in `ObjectStore`, `Pipeline` and `StripeReader` ([371](371-review-of-tests-and-design.md)), so a change to any request
had to be checked against a second kind of caller. The same file also paginated listings.

## Choice

Calls now go one way: `ObjectStore` validates a request, `spread_object` splits it, and `StripeStore` admits and starts one
record's read or write. A piece has its own two methods there, so the field and its conditions are gone. `ObjectLister` has
the listings.

A piece no longer looks up its tenant again, so it keeps the class that its object's request had. Its admission still fails
for a tenant that was removed.

## Two round-trip times

The review also took `rpc::RoundTripEstimator` for a copy of `read_min_round_trip_time`. I tried to replace each by the other
on paper, and kept both.

| Keep only | Why not |
|---|---|
| The kernel's minimum | Its window is 300 s, so timeouts would not follow a link that becomes slow. The simulator and injected delays have no TCP. |
| The time to a reply | It includes the server's batch interval, so the send pacer ([160](160-send-pacing.md)) would take loopback for a slow network and delay sends. |
