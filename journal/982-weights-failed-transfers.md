# A small weight failed transfers

Left open by [entry 793](793-throttled-transfers-failed.md). Beside a tenant with 1,000 times its weight, a tenant's upload got
`ServiceUnavailable` after 30 s, and its download was truncated.

A stripe's timeout included its wait for admission. The gateway added an estimate of the limit's delay, but a weight's delay depends on
what the others will send. A later stripe's timeout now stands still while it waits for admission, for up to 10 minutes and never beyond
`x-tierq-timeout-ms`. Another operation of a started request is retried with that long a deadline once it has been throttled.

A range that begins in a later stripe counted as started, so it failed with an error where it should be refused. It now gets `SlowDown`.

My first version extended the deadline of the read but not of its lookup, and still truncated downloads.

The cost: when nodes are down, a transfer with queued stripes fails later. AWS clients still give up after 60 s without a byte.

Tests: `WeightedTransferTest`, and `ThrottledTransferTest.RangesThatBeginInALaterStripeAreCompleteOrRefusedAsBusy`.
