# A waiting listing held its tenant's only slot

Found by an independent check of the clients. A tenant that listed got 30% of its weighted share, and beside throttled completions half of
its listings were refused for lack of CPU time.

A listing took its tenant's slot before the admission, so at most one was ever queued, and that one blocked the others. It now takes the
slot after the admission, and returns it before it waits for the limit. At most 64 of a tenant are admitted or queued, which bounds the
tokens that they hold. The tenant now gets the same 219 units/s as the others.

Test: `ThrottledTransferTest.AWaitingListingDoesNotBlockAnother`.
