# Journal

Each entry records one design decision: the problem, the options with their numbers, and what failed. Its figures describe the
code of its time; `docs/` has the current ones. Entries from 200 on belong to version 0.4.0, and from 400 on to 0.5.0.

## Scheduling

- [001](001-distributed-tag-scheduling.md) Distributed tag scheduling: what exists, and what tierq takes
- [002](002-repair-in-idle-gaps.md) Repair in idle gaps, and arrival order on an uncongested disk
- [003](003-weights-across-gateways.md) Weights across gateways, with short disk queues. *Superseded by [240](240-one-sequencer-per-tenant.md).*
- [004](004-promotion-without-messages.md) Promotion without messages or refunds. *Superseded by [240](240-one-sequencer-per-tenant.md).*
- [006](006-sold-out-cluster.md) Reservations on a sold-out cluster. *Superseded by [240](240-one-sequencer-per-tenant.md).*
- [007](007-hot-keys-and-slow-uploads.md) Hot keys and slow uploads
- [009](009-shedding-at-the-disk.md) When a disk serves tiers in order. *Superseded by [240](240-one-sequencer-per-tenant.md).*
- [016](016-wait-forecast.md) Forecasting a disk's wait
- [020](020-limit-across-gateways.md) A hard limit across gateways without a leader
- [021](021-token-pools.md) Reservations across gateways: token pools on one node. *Superseded by [240](240-one-sequencer-per-tenant.md).*
- [022](022-lost-share-updates.md) Serving limited tenants while share updates are lost. *Superseded by [240](240-one-sequencer-per-tenant.md).*
- [023](023-what-lost-feedback-covers.md) What lost feedback covers, and the smallest burst allowance
- [024](024-claims-in-one-round-trip.md) Claims: durable, shaped by age, and in one round trip
- [064](064-pauses-at-600-nodes.md) Pauses at 600 nodes. *Superseded by [240](240-one-sequencer-per-tenant.md).*
- [065](065-disks-without-feedback.md) Reservations and the repair floor while feedback is lost. *Superseded by [240](240-one-sequencer-per-tenant.md).*
- [066](066-burst-after-a-pause.md) A burst that exhausted the quota
- [070](070-one-ledger-per-tenant.md) One ledger per tenant. *Superseded by [240](240-one-sequencer-per-tenant.md).*
- [071](071-priority-inside-the-reservation.md) The latency of a tenant inside its reservation. *Superseded by [240](240-one-sequencer-per-tenant.md).*
- [072](072-weights-in-random-scenarios.md) Weights in random scenarios. *Superseded by [240](240-one-sequencer-per-tenant.md).*
- [076](076-recovery-from-a-brownout.md) Recovery from a brownout. *Superseded by [240](240-one-sequencer-per-tenant.md).*
- [107](107-queue-budget.md) One budget for queued requests. *Superseded by [240](240-one-sequencer-per-tenant.md).*
- [120](120-spare-coordinator.md) A coordinator for the spare window. *Superseded by [240](240-one-sequencer-per-tenant.md).*
- [121](121-queues-after-a-pause.md) Queues and goodput after a pause of a saturated cluster. *Superseded by [240](240-one-sequencer-per-tenant.md).*
- [130](130-stale-leases-and-policies.md) Stale leases, stale policies and abandoned writes
- [131](131-fallback-tokens.md) The tokens that a gateway issues to itself. *Superseded by [240](240-one-sequencer-per-tenant.md).*
- [132](132-order-of-reserved-requests.md) The order of reserved requests at a disk. *Superseded by [240](240-one-sequencer-per-tenant.md).*
- [142](142-shedding-by-what-fits.md) Shedding by the part that fits. *Superseded by [240](240-one-sequencer-per-tenant.md).*
- [240](240-one-sequencer-per-tenant.md) One sequencer per tenant replaces the token pools
- [241](241-campaign-of-both-designs.md) The campaign of both designs. *Superseded by [401](401-campaign-after-the-deadlines.md).*
- [242](242-fallback-without-a-sequencer.md) What a gateway does without its sequencer
- [243](243-cost-of-the-sequencers.md) What the sequencers cost
- [400](400-deadlines-of-the-reserved-rate.md) Deadlines of a server at the reserved rate
- [401](401-campaign-after-the-deadlines.md) The campaign after the deadlines
- [420](420-limit-through-changes-and-stalls.md) The limit through raises, stalls and late replies
- [421](421-claims-under-an-equal-reservation.md) Claims when the limit equals the reservation

## Repair

- [008](008-repair-deadline-and-floor.md) The repair deadline, and the floor in short windows
- [019](019-repair-slice.md) The length of a repair slice
- [063](063-repair-on-saturated-disks.md) The average repair floor on saturated disks
- [077](077-background-work-beside-repair.md) Merges, rebalancing and scrub beside repair
- [140](140-tail-of-a-repair.md) The tail of a repair
- [141](141-floor-in-short-waits.md) The floor of a disk on which repair waits briefly
- [430](430-repair-and-cpu-time.md) Repair yields CPU time
- [431](431-substitutes-for-late-members.md) Substitutes instead of late members
- [432](432-work-that-serves-nobody.md) Disk time that serves nobody behind a slow link
- [433](433-average-repair-floor.md) The average repair floor, by measurement
- [434](434-tail-on-slow-disks.md) The tail during repair on slow disks
- [435](435-repair-after-a-mass-failure.md) A mass failure and an earlier loss

## Overload and isolation

- [014](014-overloaded-gateway.md) An overloaded gateway served nothing. *Superseded by [271](271-no-collapse.md).*
- [270](270-scheduling-a-gateway.md) Scheduling a gateway's CPU time, memory and connections
- [271](271-no-collapse.md) No collapse when CPU time runs out
- [272](272-cpu-time-in-the-simulator.md) CPU time in the simulator
- [422](422-status-for-cpu-and-network.md) The status when CPU time or the network is short
- [440](440-reserved-work-first-at-the-nodes.md) Reserved work first at the nodes, and goodput at saturation

## Storage protocol and data safety

- [011](011-quorums.md) Quorums and reconfiguration without a stall
- [012](012-read-path.md) Choosing shards with the record lookup
- [018](018-probe-reject-or-tie.md) Probe, fast reject or tied requests
- [036](036-protocol-models.md) Model checking the storage protocol
- [055](055-review-of-the-storage-protocol.md) Reviewing the storage protocol against its code
- [056](056-fault-campaign.md) The fault campaign and its planted bugs
- [062](062-aborted-reads-of-overwritten-objects.md) A GET of an overwritten object can fail while nodes are slow
- [101](101-storage-assumptions.md) What storage assumes of RocksDB and the kernel
- [150](150-soak-growth.md) Why the soak grew
- [151](151-scan-errors.md) Scans that report every error
- [152](152-late-holders.md) A write that failed because shard holders were late
- [200](200-missing-volumes.md) A missing volume is not a new disk
- [201](201-rollback-and-recovery.md) Detecting and recovering a rollback of the controllers' state
- [210](210-shard-checksums.md) One checksum from gateway to gateway
- [211](211-full-nodes-and-removal.md) Shards of full nodes, and the removal of their substitutes
- [212](212-losses-and-leaks-in-the-limits.md) Three losses and leaks
- [220](220-conditional-writes.md) Conditional writes without slowing plain ones
- [222](222-tenant-removal.md) Deleting a removed tenant's data
- [292](292-nodes-behind-a-slow-link.md) Nodes behind a slow link
- [410](410-many-conditional-writers.md) Hundreds of conditional writers of one key

## Control plane and operations

- [025](025-controller-log.md) Controller state: one log behind one guard key
- [026](026-map-distribution.md) Map distribution: long polls, a compact snapshot, paced replies
- [027](027-placement.md) Placement: a balanced table, and repair by incoming count
- [028](028-failure-detection.md) Failure detection: silence on the leader's own running time
- [032](032-local-cluster.md) Managing a local cluster without a daemon
- [084](084-idle-wake-ups.md) The CPU time of an idle cluster
- [089](089-usage-reports.md) Usage reports and the cause of throttling. *Superseded by [291](291-record-of-service.md).*
- [090](090-monitoring-thread.md) Monitoring on its own thread
- [095](095-tenant-files-and-maintenance.md) Tenant files and node maintenance
- [102](102-etcd-isal-s3-assumptions.md) What the code assumes of etcd, ISA-L and S3
- [233](233-extensible-messages.md) Messages that can grow
- [290](290-counting-what-is-stored.md) Counting what is stored
- [291](291-record-of-service.md) The record of service

## S3

- [040](040-http-server.md) The HTTP server: readiness instead of completions. *Superseded by [270](270-scheduling-a-gateway.md).*
- [041](041-multipart-collection.md) Multipart uploads on registers without compare-and-swap
- [042](042-buckets.md) Buckets without a lookup per request
- [043](043-s3-compatibility.md) Refusing unknown S3 features
- [097](097-stale-connections.md) Requests lost on keep-alive connections
- [221](221-overlapping-writes-and-request-forms.md) Wrong S3 results that were linearizable, or nearly

## Security

- [047](047-native-protocol.md) Deadlines and authentication in the native protocol
- [093](093-closing-etcd.md) Closing a local cluster's etcd to other users
- [094](094-tls.md) TLS as a layer over frames. *Superseded by [231](231-encryption-by-default.md).*
- [096](096-fuzzing.md) Fuzzing without a third build
- [100](100-handshake.md) A handshake that sends no secret
- [230](230-frame-checksums.md) A checksum on every frame
- [231](231-encryption-by-default.md) Encryption by default
- [232](232-revocation-through-the-nodes.md) Revocation through the nodes

## Speed

- [013](013-cpu-per-request.md) CPU per request
- [017](017-process-stalls.md) Process stalls in the tail
- [030](030-event-loop.md) The real runtime's event loop
- [031](031-rocksdb.md) RocksDB under a node
- [033](033-saturation-after-a-stall.md) Saturation after a stall
- [044](044-large-values.md) Large shards outside RocksDB
- [098](098-s3-cpu-against-minio.md) CPU per S3 request against MinIO
- [110](110-build-and-allocator-options.md) Build and allocator options for CPU per request
- [160](160-send-pacing.md) Pacing sends by the round-trip time
- [161](161-s3-copies-and-md5.md) Copies and MD5 on the S3 path
- [300](300-prefetch-at-the-lookup.md) Hiding the second round trip behind the I/O
- [301](301-range-reads.md) Reading only the shards of a range
- [302](302-batch-interval.md) A batch interval that follows the scarcity of CPU time
- [303](303-what-bounds-a-request.md) What bounds the CPU time and latency of a request
- [320](320-real-bytes.md) CPU per request at real sizes
- [321](321-reads-off-the-logic-thread.md) Reads that miss the cache
- [322](322-small-shards-in-the-value-log.md) Small shards in the value log
- [323](323-gateway-threads.md) Several threads in a gateway
- [450](450-the-tail-at-the-disks.md) The tail at the disks
- [451](451-batching-and-the-tail.md) Batching without paying for it in the tail
- [452](452-what-is-left.md) The result, the ratio to the baseline, and 120 and 600 nodes
- [453](453-stripes-below-objects.md) A service for stripes below the one for objects
- [460](460-descriptors-and-reader-threads.md) Why a node's open files grew
- [461](461-cpu-from-disk-to-client.md) CPU from the disk to the client
- [462](462-gateways-of-the-real-input.md) The tail of `node-loss-s3.toml`
- [463](463-small-objects-on-ext4.md) Small objects on ext4

## Scale

- [080](080-full-target.md) The full target: 600 nodes and 2 million requests per second
- [085](085-scale-out.md) Scale-out on separate machines
- [086](086-node-loss-at-600-nodes.md) A node loss with 600 and 1,000 processes on one machine
- [099](099-restart-with-a-million-shards.md) Restart with a million shards. *Superseded by [340](340-digests.md).*
- [181](181-scalability-of-0.3.0.md) Scalability of version 0.3.0
- [340](340-digests.md) Merging by digests
- [341](341-review-queue.md) A durable queue for missing and unneeded shards
- [342](342-joining-a-large-group.md) Joining a large group
- [343](343-measurements-with-many-objects.md) Restarts, sweeps and repair with many objects
- [350](350-stripes-in-their-own-groups.md) One record per stripe
- [351](351-listings.md) A cheaper, priced broadcast instead of an ordered index
- [470](470-copying-just-ahead-of-repair.md) Copying records just ahead of repair
- [471](471-listing-price-and-tombstones.md) A listing pays for every node, and steps over few tombstones
- [472](472-stripe-window-markers-and-salvage.md) The window of an S3 transfer, markers on a full cluster, and salvage
- [473](473-how-long-300-tb-take.md) How long 300 TB take
- [480](480-promises-on-separate-machines.md) Promises at 150,000 requests per second on separate machines
- [481](481-losing-one-of-60-machines.md) Losing one of 60 machines

## Runtimes and build

- [010](010-runtime-seam.md) Coroutines over an injected runtime
- [035](035-simulator.md) The simulator
- [037](037-ci-time.md) The time that CI takes
- [038](038-simulator-speed.md) The simulator's speed on one thread
- [039](039-parallel-simulation.md) Parallel simulation

## Benchmarks, baselines and checkers

- [005](005-tuning-the-baselines.md) Tuning the baselines. *Superseded by [281](281-strongest-baseline.md).*
- [045](045-benchmark-runner.md) One runner for simulated, local and remote clusters
- [046](046-saturating-load.md) What `load = "saturate"` sends
- [050](050-checking-reservations.md) What a tenant is owed in a window
- [051](051-linearizability-check.md) Checking linearizability on hot keys
- [052](052-run-record-and-repair-check.md) The run record, and the repair floor
- [083](083-dmclock-tags-per-gateway.md) dmClock with one set of tags per gateway. *Superseded by [281](281-strongest-baseline.md).*
- [106](106-five-new-scenarios.md) Five new scenarios
- [111](111-scenarios-from-the-whole-format.md) Random scenarios from the whole format. *Superseded by [260](260-campaign-over-the-whole-format.md).*
- [260](260-campaign-over-the-whole-format.md) A campaign over the whole format
- [261](261-checkers-without-slack.md) Checkers without slack
- [262](262-network-delay-and-loss.md) Network delay and loss in scenarios
- [280](280-load-through-s3.md) Load through S3
- [281](281-strongest-baseline.md) The strongest baseline
- [282](282-limits-of-a-benchmark.md) Limits of a benchmark
- [293](293-headline-of-0.4.0.md) The headline of 0.4.0. *Superseded by [402](402-headline-of-0.5.0.md).*
- [362](362-report-on-any-screen.md) A report for any screen and any number of faults
- [402](402-headline-of-0.5.0.md) The headline of 0.5.0
- [423](423-checkers-against-the-promises.md) Changes of the checkers, and a review of earlier ones

## Reviews and independent checks

- [015](015-version-0.1.0.md) Version 0.1.0
- [060](060-independent-check.md) The independent check
- [061](061-second-independent-check.md) The second independent check, and the soak
- [075](075-review-of-the-checkers.md) A review of the checkers against the promises. *Superseded by [261](261-checkers-without-slack.md).*
- [103](103-changed-checkers-and-tests.md) An independent check of the changed checkers, scenarios and tests
- [104](104-design-review.md) A design review of the request paths
- [153](153-review-of-the-independent-check.md) A review of the changes to the independent check
- [170](170-review-of-the-changes-for-0.3.0.md) A review of the changes for 0.3.0
- [180](180-third-independent-check.md) The third independent check
- [360](360-review-of-the-checkers.md) Review of the checkers
- [361](361-review-of-changed-tests.md) Review of the tests that changed since 0.3.0
- [365](365-check-under-saturation.md) The independent check under saturation
- [370](370-review-of-the-speed-work.md) Review of the speed work
- [371](371-review-of-tests-and-design.md) Second review of changed tests, and of the design
- [490](490-review-of-checkers-and-tests.md) Review of the checkers and tests since 0.4.0
- [495](495-as-a-new-user.md) The manual, tried as a new user
- [496](496-the-independent-check-again.md) The independent check after the scheduler's rework
- [497](497-check-of-0.5.0.md) The independent check of 0.5.0
