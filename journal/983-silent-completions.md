# A throttled completion outlasted its client

Found by an independent check of the clients. Beside 50 parts at a limit of 100, boto3's CompleteMultipartUpload timed out three times.

Each of the completion's five or more operations waits behind the tenant's queued stripes, and the response came only at the end. After
50 s it now sends the status 200 and then whitespace, as copies do after 3 s. The longer delay lets nearly every failure keep its status.

Letting cheap operations overtake stripes would also shorten the completion. I did not try it: small ranges would need a bound, and the
stripes of one download must keep their order. So the completion still takes several times as long as the queue.

Test: `ThrottledTransferTest.AThrottledCompletionSendsBytesWithinTheReadTimeoutOfTheAwsCli`.
