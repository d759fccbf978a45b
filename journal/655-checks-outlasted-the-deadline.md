# The checks of an S3 write outlasted its deadline

Found by running the gating simulations under other network jitter. In 2 of 4 runs of `remote-site.toml`, a PUT got no reply
by its deadline, which breaks `answered`.

The checks of redundancy before and after the commit had a timeout per stripe, and ignored the deadline that the client had
sent. Behind a lossy link, one probe of the holders took longer than the margin that the gateway keeps for its reply.

Both checks now end at the request's deadline, with an error after which the write may or may not apply. A request without a
deadline is bounded per stripe as before. In 30 runs since, no reply took over 9.76 s of 10 s.

Test: `AcknowledgementTest.ARepeatedCheckEndsAtItsDeadline`.
