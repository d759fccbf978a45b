# Anonymous requests delayed other requests (access-10, access-11)

**Found by** the independent check of keys, forms and public reads.

## Requests whose clients had left (access-10)

150 anonymous clients left, their GETs were still served at the limit of their class, and the only live request waited 4.8 s.
`Exchange::set_tenant` did two things: it moved the connection into its tenant's share, and it allowed the cancellation. An anonymous connection must not take
a tenant's share, so it got neither. `enable_cancellation` is now a call of its own, which every request with an identity makes.
`BrowserTest.AnUnsignedRequestEndsWithItsConnection` checks the call, and `HttpServerTest` its effect.

That fix had a regression (fixdata-4), which the independent check of the fixes found: a client that half-closes after its request, as `nc -N` does, got no reply. TCP shows both kinds of close alike.
An anonymous request is now cancelled only if its response has not begun 500 ms later; after that, a failed write ends it. `HttpServerTest.AnswersAClientThatHalfCloses*` shows both.

## Listings (access-11)

64 anonymous clients listed a public bucket within the limit of their class, and the tenant's own listings and completions took 2.5-2.8 s.
A tenant's listing slots were granted in order of arrival, after the admission, which is the only place where classes had their own queues.

Separate slots for each class would have multiplied a tenant's load on the nodes by five. A round-robin order inside `TenantBudget` would have needed a second
level of queues there. Instead a listing first takes slots of its class, which has as many as the tenant. So a class has at most one round of listings in the tenant's
queue, and the tenant's total stays the same.

`ClassIsolationTest.AListingWaitsForOneListingOfAnotherClass`: beside 48 listing loops of another class, a listing took 48 times its unloaded latency before, and takes under 4 times now.

Buffers and connections are still not divided among a tenant's signed classes (R18).
