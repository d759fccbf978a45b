# Connections were closed despite their progress

Found by the independent checks of 0.5.0's guards and clients.

**At SIGTERM**, about half of the requests that had already arrived got a reset. A connection counted as idle until its request had
been read, and closing the listener reset those in its queue. The drain now accepts that queue, and looks into each idle socket
before it closes it. Clearing the flag at readiness lost: an idle TLS connection is ready once without input.

**A download at 4 KiB/s** was closed, at five times the documented minimum. The gateway saw progress only through `EPOLLOUT`, which
comes after about 128 KiB. At the timeout it now counts the bytes that the peer has acknowledged. That costs one `ioctl` for each
wait to write.

Tests: `HttpServerTest.DrainAnswersRequestsThatHaveArrivedButAreUnread`, `test_requests_that_arrived_before_sigterm_get_a_response`,
and `test_a_download_at_five_times_the_minimum_rate_completes`.
