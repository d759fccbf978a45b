# Connections were closed without a reply

Known since entries 497 and 790.

**Fixed.** A full table of connections closed one whose request had arrived but was unread, or read in part. It now sends that request
the busy reply too. Test: `HttpServerTest.AnswersAnUnreadRequestBeforeItClosesItsConnection`.

**Open.** A request that crosses the close of an idle connection gets no reply. The server could only send a response before every such
close, unasked. Clients retry a request whose reused connection was closed, but would take that response for the answer to a later
request. I judged that worse, and did not build it. Test: `KnownIssueHttpServer`.
