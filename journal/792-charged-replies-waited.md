# Charged replies waited, and passed the limit

The independent check of 0.5.0's promises found that GETs of multipart objects reached 109% of the limit's bound after a pause. A
later independent check found 102-104% for small PUTs, after two pauses 10 s apart.

The limit counts a request when its reply is sent. In both cases the gateway charged it and then waited for paused nodes, so the
reply fell into a later window.

- **Parts.** Each part's reader had its own `ReadOrder`, so the stripes of a later part were charged while an earlier one was
  stalled. The readers of a response now share one order. The stream also opened the next part before it sent the stripes that
  it had; it now opens it concurrently. Real processes reach 99.4%.
- **Checks before the reply.** A PUT checks its bucket and its redundancy after the commit, and a read or listing checks its
  bucket. The request's `ReplyHold` now keeps the charge, which counts in every window until the reply.

Charging after the checks lost: the wait for quota may be long, so the check of redundancy must follow it. Charging a late reply
twice would have halved a tenant's rate on a slow network. A hold ends when the request starts its next priced operation, or
requests that hold the whole quota would wait for each other.

The cost: a tenant at its limit loses the time of those checks from each window. A gateway that has lost its lease still sends
the replies that it has charged.

Tests: `ThrottledTransferTest.MultipartReadsKeepTheLimitThroughAPause` and `RepliesToWritesKeepTheLimitThroughPauses`.
