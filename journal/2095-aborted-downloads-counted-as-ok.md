# Aborted downloads counted as `ok` (operations-13)

**Found by** the independent check of the operator's tools. A GET that was cut off at an unreadable stripe raised the counter of successes, so no alert could fire for it.

## Cause
Once the head was sent, `send_response` logged the error and returned success, because an error meant "send an error response" to its caller.

## Fix
It returns the error. The caller knows whether the body has started, and then counts a server error instead of responding. A client that leaves is not counted as one.

## Test
`ServiceTest.ADownloadThatIsCutOffCountsAsAServerError`.
