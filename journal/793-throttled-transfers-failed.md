# Throttled transfers failed

Found by the independent checks of 0.5.0's promises and clients. At a tenant's limit, GETs were truncated, `aws s3 cp` of a large
file failed with `SlowDown`, and a small upload beside a download starved.

| Cause | Fix |
|---|---|
| A stripe had 30 s, however long the limit needed for the stripes before it. | Its timeout includes that delay, estimated for a gateway that takes turns with all others. A part that can still be refused has 60 s at most. |
| Each new download queued four stripes before it saw any delay. | The window is zero as soon as the estimated delay exceeds 1 s. |
| Continuations preceded all other requests, and a transfer always has one queued. | A request that has waited 2 s overtakes them. They keep four fifths of the service. |
| With overtaking, nothing would bound the number of downloads. | A new transfer is refused as busy while 10 s of the limit are queued as continuations. |
| With these fixes, the CLI still failed at a limit of 10, now with a read timeout: its 60 s begin when the kernel has taken the part. | The gateway repeats `100 Continue` while it delays an upload. |

Finishing one part before the next starts lost: the tenth part's socket would be blocked for minutes. Retrying an expired stripe
lost because it gives up its position in the queue, while later stripes hold their admissions.

The costs: a limited tenant's transfer fails later when nodes are down, after up to 10 minutes per stripe at a very low limit. The
CLI's ten parts still fail if the limit needs over 45 s for one stripe of each, which is below about 7 units/s. A tenant that is
throttled only by its weight still has 30 s per stripe.

Tests: `ThrottledTransferTest.ThrottledDownloadsAreCompleteOrRefusedAsBusy`, `PartsOfAnUploadWaitForALowLimit`,
`ThrottledRangeReadsDoNotStarveASmallUpload`, `NewDownloadsAreRefusedWhileThoseInProgressUseTheLimit`, and
`HttpServerTest.RepeatsContinueFourTimesWhileItDelaysARequest`.
