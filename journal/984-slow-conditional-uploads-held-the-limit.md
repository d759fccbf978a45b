# Slow conditional uploads held the limit

Found by an independent check of the clients; a regression of [entry 792](792-charged-replies-waited.md). 180 slow PUTs with
`If-None-Match` left a tenant with a limit of 20 a third of its reservation.

The lookup of the condition stayed in the `ReplyHold`, and so counted in every window, until the first stripe had arrived. The hold now
ends when the request reserves its buffer, which precedes every wait for memory or for a body.

Test: `ThrottledTransferTest.SlowConditionalUploadsLeaveTheReservationToOtherRequests`.
