# Files below the multipart threshold failed under a limit

Found by an independent check of the clients. At a limit of 20, `aws s3 cp --recursive` stored 10 to 21 of 30 files of 4 MiB. Downloads
and copies failed too.

Only parts and ranges waited for 45 s. Ten whole files are as many seconds of the limit, but were refused after 10 s, or at once beside
10 s of queued stripes. That used up the CLI's attempts.

While a limited tenant has fewer than 16 operations queued at a gateway, its requests now wait for up to 60 s, and a new transfer is refused
only beside 30 s of stripes. A longer queue is refused as before, since more transfers would lengthen each one's silences beyond its client's timeout.

The cost: with nodes down, such a tenant's request can take 60 s to fail.

Test: `ThrottledTransferTest.TenConcurrentTransfersWaitForALowLimit`.
