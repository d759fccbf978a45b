# A throttled range waited twice

Found by an independent check of the clients. 300 range GETs at a limit of 50 were answered after up to 120 s, when AWS clients have given up.

The lookup is free, so it and the read each got 60 s. A GET's operations up to the first priced one now share that time. The same load is
answered within 57 s.

Test: `ThrottledTransferTest.ThrottledRangesAreAnsweredWithinTheReadTimeoutOfTheAwsCli`.
