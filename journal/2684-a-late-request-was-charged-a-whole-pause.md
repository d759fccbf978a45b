# A request sent at the end of a pause was charged the whole pause

**Found by** an independent check, and left open in [1021](1021-arrival-time-during-a-pause.md): a GET with a timeout of 2 s, sent 0.1 s before the end of a pause of 3 s, got 503 at once.

**Cause.** `TCP_INFO` dates only the latest packet, so a body hides the age of its header. The service therefore dated every request that it read after a pause from the pause's start.

**Fix.** The connection does so only if it has input beyond the header, or if a TLS handshake came first. Otherwise the latest packet is the header's, and its age is right.

**Tried for requests with a body.** `SO_TIMESTAMPNS` with a peek at the first byte should date the first packet. On Linux 6.18 over loopback, a header of 300 bytes was followed 400 ms later by 1, 1,000, 20,000
or 200,000 bytes. The peek reported the age of the body in all four cases, because the kernel merges queued segments and keeps the later timestamp. No socket option that I found dates an earlier one, so that part stays open.

**Cost.** One `recv` for a request that is read directly after a pause.

**Tests.** `HttpServerTest.OnlyARequestOfUnknownAgeIsDatedFromTheStartOfAPause`. On real processes, four such GETs all got 503 before, and 200 now.
`KnownIssueHttpServer.TheArrivalTime*` shows what is open.
