# A throttled anonymous request got no reply after a half-close (half-close-dropped)

**Found by** the independent check of the clients, as a regression of [2651](2651-anonymous-requests-delayed-their-tenant.md). Four of ten GETs from `nc -N` to a class at its limit ended without a byte.

**Cause.** TCP shows a half-close like a close, so such a request is cancelled if its response has not begun after 500 ms. The cancellation sent nothing.

**Fix.** It now sends 503 with `Retry-After`, which a client that has left ignores.

**Test.** `HttpServerTest.AnswersAClientThatHalfClosesUnlessItsRequestWaits` has this case, and fails without the fix. The check's script holds.
