# Two open bugs of the gateway

Both were found by the independent checks of 0.5.0, and **neither is fixed**.

## The queues pass their bound after a pause of all gateways

In `gateway-pause.toml`, 0.2 s after the resume, the gateways held 1,700 requests and the nodes 9,200. So the excess is released
work, not queued work. I infer that 500 tenants under their reservations bypass the queues of four gateways at once.

I made a gateway refuse all new requests while its I/Os in flight exceeded their mean by its whole part of the bound. The peaks
of two seeds fell from 11,340 and 12,392 to 10,965 and 10,909, against a bound of 10,000. A lower threshold might suffice, but it
refuses requests within a reservation, above all with many gateway threads. I did not keep it. The release should wait instead.

Test: `test_the_queues_keep_their_bound_after_a_pause_of_all_gateways`, expected to fail.

## A PUT fails while its bucket's record is unavailable

A gateway that cannot reach the bucket's group cannot tell an outage from a partition behind which a DeleteBucket succeeds. If it
trusted its cached bucket, both the write and the deletion would succeed, and the object would be lost. A fix needs DeleteBucket
to fence every group, which is a new protocol. I did not try it.

Test: `KnownIssueScenario.WritesGoOnWhileTheRecordOfTheirBucketIsUnavailable`.
