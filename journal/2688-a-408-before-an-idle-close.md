# A 408 before the close of an idle connection made clients fail

**Known** since [981](981-closes-without-a-reply.md): a request that crosses the close of an idle connection gets no reply, and has no effect.

**Attempt.** The server cannot answer after its FIN, so it can only send a response before every such close. Commit e69774f0 sent a 408 with the S3 code `RequestTimeout`, and the next commit reverts it.

**Measured** on real processes, with a `client_timeout` of 100 ms:

| Client | Silent close | 408 |
|---|---|---|
| boto3 with its defaults, 100 GETs after 95-102 ms of idle time | All succeed, 4 after a retry | 1 fails: that one was not retried |
| Python's `http.client`, which reconnects after a closed connection, 20 GETs after 200 ms | All succeed | 10 get the 408 |

**Decision.** Clients recover from the silent close, and take the 408 for a failure. The issue stays open, with `KnownIssueHttpServer.AnswersARequest*`.
