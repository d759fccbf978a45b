# Journal

Each entry records one design decision: the problem, the options with their numbers, and what failed. Its figures describe the
code of its time; `docs/` has the current ones. Entries from 200 on belong to version 0.4.0, and from 400 on to 0.5.0. From 500 on, each records a bug.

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

## Bugs of 0.5.0

### Acknowledgements and pins

- [500](500-acknowledged-without-counting.md) Writes were acknowledged without counting what was stored
- [501](501-slow-transfers-lost-their-pin.md) Slow transfers of a replaced version lost their pieces
- [502](502-overtaken-put-gave-up-early.md) An overtaken PUT gave up on its own head
- [503](503-interrupted-write-outranked-a-long-put.md) An interrupted write outranked a long PUT that ended after it
- [504](504-overtaken-conditional-write.md) A conditional write that a plain one overtook did not learn its outcome
- [505](505-expired-proposal-blocks-its-key.md) Open: an expired proposal blocks its key while a member is silent
- [506](506-refused-although-nodes-had-space.md) Writes got 507 although enough nodes had space

### S3

- [515](515-completion-applied-late-or-twice.md) A completion applied late or twice
- [516](516-commits-after-the-client-had-gone.md) Commits began after their client had gone
- [517](517-uploads-crossed-bucket-incarnations.md) Uploads and DeleteBucket reached a later bucket with the same name
- [518](518-one-wall-clock-aborted-uploads.md) One wall clock aborted everybody's uploads
- [519](519-put-ordered-before-its-trailer.md) A PUT was ordered and admitted before its trailer
- [520](520-one-tenant-blocked-the-collection.md) One limited tenant blocked the collection of all parts
- [521](521-attributes-ignored-conditions.md) GetObjectAttributes ignored its conditions
- [522](522-listing-prefix-broke-the-xml.md) A listing's prefix broke its XML
- [523](523-object-outlived-its-bucket.md) An object outlived its bucket
- [524](524-pending-proposals-undid-later-requests.md) A dead gateway's proposal undid a later copy or bucket
- [525](525-plus-in-the-copy-source.md) A plus in the copy source named another object
- [526](526-date-of-a-multipart-object.md) A multipart object's date hid a change of its file
- [527](527-head-of-a-part-read-a-stripe.md) A HEAD with partNumber paid for a stripe
- [528](528-upload-responses-were-not-xml.md) A key with a control character could not be uploaded in parts
- [529](529-old-date-validated-a-new-object.md) The date of a replaced object validated its successor
- [605](605-paused-put-erased-object-of-next-bucket.md) A paused PUT erased an object of the next bucket
- [606](606-old-gateway-aborted-pending-completion.md) A gateway of 0.5.0 aborted an upload whose manifest was pending
- [607](607-listing-started-again-without-bound.md) A listing started again for every concurrent delete
- [608](608-completions-of-one-key-took-turns.md) Concurrent completions of one key got 503
- [609](609-deleted-date-validated-multipart-object.md) The date of a deleted object validated a multipart object
- [610](610-read-erased-object-without-bucket-record.md) A read erased an object whose bucket had no record
- [611](611-old-gateway-deleted-bucket-with-pending-manifest.md) A gateway of 0.5.0 deleted a bucket whose manifest was pending
- [612](612-old-gateway-cannot-list-completing-upload.md) A gateway of 0.5.0 cannot list an upload during its completion
- [613](613-applied-completion-gets-503.md) A completion that applied gets 503 in a re-created bucket
- [700](700-interrupted-completion-lost-its-parts.md) An interrupted completion lost its parts
- [701](701-lost-bucket-record-erased-objects.md) CreateBucket erased the objects of a bucket whose record was lost
- [702](702-manifest-names-its-bucket.md) A manifest reached the next bucket of its name
- [703](703-client-delete-taken-for-an-orphan.md) A client's delete was taken for that of an orphan
- [704](704-tombstone-keeps-the-date.md) The date of a deleted object validated its successor
- [705](705-orphan-hid-its-common-prefix.md) An orphan hid its common prefix
- [706](706-list-objects-prefix-was-not-encoded.md) ListObjects did not encode its prefix
- [828](828-requests-of-other-s3-clients.md) Valid requests of four S3 clients failed, and metadata was garbled
- [832](832-completion-after-its-abort.md) A completion succeeded after its abort
- [833](833-completion-took-an-earlier-date.md) A completion took the date of an earlier object

### Real storage

- [530](530-suspect-shards.md) A failed read erased an intact shard
- [531](531-dropped-scrub-errors.md) The scrub and the audit dropped errors
- [532](532-missing-current-and-blob-files.md) A store without CURRENT or a blob file was opened
- [533](533-values-missing-at-start.md) A start trusted extents whose values were gone
- [534](534-gaps-in-the-log.md) RocksDB recovered a state that the store never had
- [535](535-segment-files.md) The value log misjudged its segment files
- [536](536-full-volume.md) A full volume aborted the node, or stopped it until a restart
- [537](537-event-loop-waited-for-the-device.md) The event loop waited for a slow device
- [685](685-first-batch-missing.md) A start erased a store that had lost its first batch
- [686](686-log-creation-fails.md) Reopening aborted the node if a log could not be created
- [687](687-substitutes-block-restoration.md) Substitutes that were no longer needed blocked a restoration
- [688](688-suspect-shard-blocks-drain.md) A suspect shard of a lost object blocked every drain
- [829](829-late-mount-erased-the-volume.md) A node that started before its mount erased the volume
- [831](831-hung-devices.md) A hung device failed reads, stalled repairs and filled its node's memory

### Health and repair

- [545](545-members-that-missed-a-commit.md) A member that missed a commit called itself complete
- [546](546-status-of-a-node-that-just-stopped.md) `status --check` succeeded for a node that had just stopped
- [547](547-earlier-holders-that-lack-writes.md) An earlier holder stood in for shards that it never had
- [548](548-lost-objects-stop-repair.md) Lost objects stopped the repair and the drain of their group
- [549](549-shards-of-full-members.md) Nothing rebuilt the copies that substitutes kept for full members
- [550](550-tenure-resumed-in-another-slot.md) A tenure that was resumed in another slot counted as complete
- [551](551-copies-on-spare-members-hidden-by-a-move.md) A slot's move hid the copies that full members had rebuilt on its holder
- [552](552-postponed-keys-waited-for-minutes.md) Postponed keys waited for nine times the whole repair
- [553](553-planted-votes-with-two-faults.md) Two planted bugs needed a second fault to be caught
- [554](554-open-locations-of-rebuilt-copies.md) The locations of rebuilt copies

### Recovery and tenants

- [560](560-revocation-stored-by-the-nodes.md) A revocation succeeded before any node had it
- [561](561-two-histories-of-the-tenant-table.md) After a recovery, one tenant read another's objects
- [562](562-removal-records-after-a-recovery.md) A recovery deleted a live tenant's objects, or forgot a removal
- [563](563-fence-before-a-removal.md) `tenant remove` deleted an object that it had not been allowed to
- [564](564-rollback-with-a-new-secret.md) A new cluster secret hid a rollback
- [565](565-a-state-without-groups.md) A state without groups was taken for the cluster
- [566](566-settings-after-a-restoration.md) A restoration lost settings, and a newer backup did not bring them back
- [567](567-stale-upload-of-a-backup.md) `recover` used the upload of an earlier request
- [568](568-terms-that-were-forgotten.md) A node that had missed over 256 terms was not checked for a rollback
- [569](569-revocation-within-one-cell.md) A gateway that reached only one cell learned of a revocation late
- [625](625-two-leaders-with-copies-of-etcd.md) Two leaders with copies of one etcd both changed tenants
- [626](626-recovery-after-five-losses.md) `recover` refused for good after five losses in one group
- [627](627-concurrent-tenant-files.md) Two `tenant apply` commands left a mix of both files
- [628](628-texts-of-rates-after-a-recovery.md) After a recovery, `tenant show` printed an old rate
- [629](629-backup-through-a-link.md) `backup` replaced a symbolic link, not its target

### Interrupted writes

- [575](575-interrupted-write-outranks-later-ones.md) An interrupted write outranked later, acknowledged ones
- [576](576-returned-value-undone-by-salvage.md) A value that a read had returned was undone by a salvage
- [577](577-expired-epoch-without-controllers.md) A gateway without controllers chose an expired epoch
- [585](585-pieces-deleted-under-a-reader.md) The pieces of a replaced object were deleted under its reader
- [586](586-interrupted-writes-again.md) Three more ways for an interrupted write to undo a later one
- [587](587-failed-write-stops-listings.md) With three nodes down, one failed write stopped the listings
- [589](589-repeated-commits.md) A repeated commit starved, or undid a later write
- [720](720-a-fence-against-late-commits.md) A late commit replaced an acknowledged conditional write
- [721](721-proposals-that-blocked-their-key.md) A dead gateway's proposal blocked the conditional writes of its key
- [722](722-ballots-preempted-each-other.md) Ballots on slow nodes preempted each other until all had failed
- [723](723-merges-spread-locations.md) Merges did not spread shard locations
- [724](724-votes-during-a-move.md) A move took a vote away for minutes
- [725](725-drains-that-did-not-restore-service.md) Draining five lost members did not restore service
- [726](726-moves-ignored-maintenance.md) Moves put a third node in maintenance into a group

### Guards

- [578](578-presigned-url-rearranged.md) A presigned URL could be rearranged for another object
- [579](579-header-overrides-signed-digest.md) An unsigned header field overrode a signed digest
- [580](580-descriptor-exhaustion.md) Idle connections took all descriptors, and the node aborted
- [581](581-tls-key-updates-stop-the-loop.md) TLS key updates stopped a gateway's thread
- [582](582-unread-replies-take-memory.md) Unread replies to anonymous connections took gigabytes
- [583](583-xml-stalls-the-gateway.md) Malformed XML stalled a gateway for every tenant
- [584](584-certificate-files-unchecked.md) Keys of the S3 and monitoring listeners were not checked

### Admission of stores, and local clusters

- [590](590-only-a-predecessor-may-return.md) Only a store's predecessor may return
- [591](591-old-volumes-return-two-at-a-time.md) Old volumes return two at a time
- [592](592-a-copied-directory-controls-nothing.md) A copied cluster directory controls nothing
- [593](593-a-copy-displaces-no-node.md) A copy of a volume displaces no node
- [594](594-the-highest-node-id.md) The highest node id
- [595](595-a-missing-disk-is-not-a-failed-one.md) A disk that a replacement lacks has not failed
- [596](596-a-minority-of-etcd-members.md) A minority of etcd members
- [597](597-commands-of-a-local-cluster.md) Defects of a local cluster's commands
- [598](598-systemd-keeps-restarting.md) systemd keeps restarting a role
- [599](599-superseded-copies-and-clones.md) A superseded copy and a clone took their node's id
- [600](600-disk-declared-in-an-abandoned-history.md) A disk that was declared in an abandoned history
- [601](601-copy-of-a-stopped-cluster.md) Commands in a copy of a stopped cluster
- [602](602-replacement-with-fewer-disks.md) A replacement with fewer disks
- [603](603-repeating-a-committed-tenant-change.md) Repeating a committed tenant change
- [604](604-groups-wait-with-their-old-volumes.md) Groups wait with their old volumes
- [1461](1461-absent-members-did-not-hold-back-a-volume.md) Absent members did not hold back a returning volume

### The fault campaign

- [615](615-invariants-of-the-fault-campaign.md) The fault campaign missed three kinds of loss
- [616](616-status-of-a-paused-leader.md) A leader that had been paused reported its old status as healthy
- [617](617-commit-repeated-after-its-client-had-gone.md) A commit was repeated after its client had gone
- [880](880-a-partly-cut-off-node-stopped-repair.md) A node that was partly cut off stopped the repair of its groups

### The control plane

- [740](740-older-copies-of-a-store.md) Older copies of a store were taken for the current one
- [741](741-settings-that-no-node-had-stored.md) Settings and node changes succeeded although no node had stored them
- [742](742-groups-waited-for-waiting-volumes.md) Groups waited for volumes that waited for them
- [743](743-check-of-a-head-that-stayed.md) The check of a head that stayed current never ended
- [744](744-flipped-bit-in-etcd.md) One flipped bit in one etcd member stopped all writes
- [745](745-etcd-at-its-quota.md) No leader was elected once etcd had reached its quota
- [746](746-second-restoration-blocked-the-controllers.md) A second restoration of etcd spliced two histories
- [747](747-repair-that-did-not-start.md) A dead node did not go out
- [748](748-slow-name-server.md) A silent name server prevented all new connections
- [749](749-controller-with-another-prefix-was-ready.md) A controller with another key_prefix was ready
- [750](750-nodes-that-nobody-could-reach.md) Nodes that nobody could reach counted as up
- [751](751-undeclared-directory-after-a-recovery.md) A recovery admitted an undeclared directory
- [752](752-current-stores-waited-during-an-upgrade.md) Current stores waited during an upgrade
- [753](753-waiting-node-ignored-its-marker.md) A waiting node ignored returning-disk
- [881](881-a-drain-made-a-mistaken-declaration-final.md) A drain made a mistaken declaration final
- [882](882-the-drain-of-a-slow-disk-never-began.md) The drain of a slow disk never began
- [883](883-healthy-although-nodes-were-unreachable.md) The status was healthy although only the leader reached some nodes
- [886](886-lost-objects-from-before-an-expansion.md) Lost objects from before an expansion blocked a drain
- [940](940-gateway-start-without-controllers.md) A gateway that restarted without controllers served nothing
- [941](941-drain-at-the-leader-of-a-minority.md) The leader of a minority acknowledged a drain that was then lost
- [942](942-cluster-secret-administered.md) Open: any node can administer a cluster without an admin token, and a weak secret can be guessed
- [944](944-partition-during-a-drain.md) A partition during a planned drain gave stale reads
- [945](945-quotas-after-slot-moves.md) Quotas were wrong after slots had moved
- [946](946-flipped-name-of-the-head.md) A flipped bit in the name of `head` split etcd's members
- [947](947-segment-deleted-under-a-running-node.md) The status stayed healthy after a segment was deleted
- [948](948-down-members-counted-twice.md) The status counted members that are down twice
- [949](949-no-space-for-the-data-directory.md) A node exited if its volume had no space for the data directory
- [1080](1080-snapshots-after-a-lost-etcd.md) Old snapshots were admitted after a loss of etcd
- [1081](1081-a-lease-for-reads.md) A lease for reads against the drain of partitioned nodes
- [1082](1082-volumes-that-keep-waiting.md) Volumes that keep waiting
- [1220](1220-a-recovery-dropped-a-drain.md) A recovery dropped the drain of a leader that was cut off
- [1230](1230-an-abandoned-recovery-won.md) An abandoned recovery replaced the history that went on without it
- [1350](1350-an-unreserved-recovery-won.md) A recovery on a copy of the cluster replaced the original's state
- [1430](1430-a-volume-of-a-copy-passed-as-current.md) A volume from a copy of the cluster passed as current
- [1431](1431-nodes-accepted-the-etcd-of-a-copy.md) Nodes accepted the etcd of a recovered copy of the cluster
- [1460](1460-a-starting-gateway-served-a-revoked-key.md) A starting gateway served a revoked key
- [1351](1351-backup-replaced-a-fifo.md) `backup` replaced a FIFO

### Quotas and space

- [826](826-quota-refusals-during-an-outage.md) Tenants below their quota got 507 while nodes were down
- [840](840-lost-objects-blocked-a-drain-again.md) Lost objects blocked a drain again
- [841](841-new-nodes-joined-an-empty-cell.md) New nodes joined a cell without slots
- [842](842-start-on-a-full-volume.md) A node exited if its volume was full at its start
- [843](843-writes-in-progress-passed-the-quota.md) Writes in progress passed the quota
- [844](844-abandoned-writes-filled-the-disks.md) Abandoned writes filled the disks under any quota
- [845](845-restarting-nodes-kept-garbage.md) Nodes that kept restarting collected no garbage
- [846](846-records-filled-the-reserve.md) A full node filled its reserve with records
- [847](847-quota-without-a-leader.md) No quota applied while no controller led

### Scheduling

- [655](655-checks-outlasted-the-deadline.md) The checks of an S3 write outlasted its deadline
- [656](656-reads-waited-for-their-bucket.md) Reads waited for their bucket
- [657](657-a-stall-reversed-the-queue.md) A stall reversed a tenant's queue
- [658](658-lost-feedback-inherited-an-old-deadline.md) Lost feedback inherited an old deadline
- [659](659-a-failed-reply-was-charged.md) A reply that the limit failed was charged
- [660](660-a-short-stall-was-reported-as-a-shortage.md) A short stall was reported as a shortage
- [661](661-margins-of-the-gating-simulations.md) Margins of the gating simulations
- [662](662-why-double-dip-is-marginal.md) 662. Why the 40-node form of `double-dip` is marginal
- [663](663-a-test-asserted-the-time-of-a-repair.md) 663. A test asserted the time of a repair
- [760](760-overdue-requests-took-the-repair-share.md) Overdue requests took repair's share
- [761](761-idle-gateways-withheld-a-reservation.md) Idle gateways withheld a reservation
- [762](762-empty-disks-counted-as-capacity.md) Empty disks counted as capacity
- [763](763-a-debt-outlasted-the-window.md) A request before a window was paid for inside it
- [764](764-bursts-and-pauses.md) Four ways in which a burst or a pause took a reservation
- [765](765-a-balance-varied-by-over-two-requests.md) A balance varied by over two requests
- [766](766-limits-near-the-reservation-stay-open.md) Three bugs of limited tenants stay open
- [767](767-campaign-after-the-release-rules.md) The campaign after the fixes of 760 to 765
- [790](790-retries-displaced-every-start.md) Retries displaced every start
- [791](791-ranges-bypassed-the-queue-bound.md) Ranges bypassed the queue bound
- [792](792-charged-replies-waited.md) Charged replies waited, and passed the limit
- [793](793-throttled-transfers-failed.md) Throttled transfers failed
- [794](794-long-operations-were-silent.md) Copies and batch deletes could not outlast the client
- [795](795-shed-reads-were-errors.md) Shed reads were errors
- [796](796-budgets-knew-no-reservations.md) Budgets knew no reservations
- [797](797-memory-outside-the-budgets.md) Memory outside the budgets
- [798](798-sigterm-and-slow-readers.md) Connections were closed despite their progress
- [799](799-fixed-concurrency-capped-reservations.md) Fixed concurrency capped reservations
- [800](800-open-bugs-of-the-gateway.md) Two open bugs of the gateway
- [980](980-floods-starved-the-replies.md) A flood starved the replies, and timeouts began late
- [981](981-closes-without-a-reply.md) Connections were closed without a reply
- [982](982-weights-failed-transfers.md) A small weight failed transfers
- [983](983-silent-completions.md) A throttled completion outlasted its client
- [984](984-slow-conditional-uploads-held-the-limit.md) Slow conditional uploads held the limit
- [985](985-files-below-the-multipart-threshold.md) Files below the multipart threshold failed under a limit
- [986](986-priority-releases-passed-the-queue-bound.md) Releases with priority passed the queue bound
- [987](987-one-request-of-every-tenant.md) One request of every tenant passed the queue bound
- [988](988-batch-deletes-passed-the-queue-bound.md) Batch deletes passed the queue bound
- [989](989-waiting-listings-held-the-slot.md) A waiting listing held its tenant's only slot
- [990](990-ranges-waited-twice.md) A throttled range waited twice
- [991](991-open-bugs-under-overload.md) Open bugs under overload

### Other bugs, lists and costs

- [588](588-what-erases-and-on-what-evidence.md) What erases data, and on what evidence
- [670](670-pause-ignored-by-rack-moves.md) `rebalance pause` did not stop the moves to a new rack
- [671](671-mass-failure-threshold.md) Three of 14 nodes were no mass failure
- [672](672-signature-with-date.md) A SigV4 request with `Date` got 403
- [673](673-unusable-advertised-address.md) `advertise` accepted addresses that nobody can connect to
- [674](674-client-errors-as-500.md) Two failures of a client were answered as server errors
- [675](675-recovery-named-after-a-power-loss.md) After a power loss, clients read of a recovery
- [676](676-tests-of-known-issues.md) Tests of the known issues
- [690](690-cost-of-the-safety-fixes.md) What the safety fixes cost
- [691](691-tls-record-before-the-handshake.md) Nine bytes hung a server that accepts TLS
- [820](820-reports-after-a-policy-change.md) `tenant report` judged old windows by a new policy
- [821](821-served-lookups-counted-as-unserved.md) `tenant report` showed a shortfall for 304s and ranges
- [822](822-congestion-blamed-on-the-limit.md) `tenant show` blamed the limit for congestion
- [823](823-statements-of-the-library.md) The library broke three statements of its headers
- [824](824-repair-ceiling-without-effect.md) A policy's `repair_ceiling` was accepted and did not apply
- [825](825-percentages-fell-in-an-outage.md) `tenant apply` lowered percentages during an outage
- [827](827-unverified-gateway-on-loopback.md) The load generator did not verify a gateway on loopback
- [830](830-redundancy-check-on-a-saturated-link.md) The redundancy check made a saturated link collapse
- [834](834-full-member-without-a-quorum.md) A full member rebuilt no copy while three others were down
- [835](835-soak-of-an-hour.md) A node's memory grew for an hour, because two caches were still filling
- [836](836-two-types-named-proposal.md) Two types had the name `tierq::Proposal`
- [860](860-checks-that-could-not-fail.md) 860. Checks that could not fail
- [861](861-review-of-three-changed-tests.md) 861. Review of three changes of tests
- [862](862-the-manual-against-the-promises.md) 862. The manual against the promises
- [884](884-a-long-hang-ended-the-scrub.md) A long hang of a device ended the scrub
- [885](885-second-review-of-changed-tests.md) A second review of the changed tests
- [887](887-shed-restoration-was-an-error.md) A shed write failed with an error while it restored a shard
- [900](900-completion-applied-twice-after-its-history.md) A repeated completion undid a later write
- [901](901-unconfirmed-manifest-closed-its-upload.md) A PUT closed an upload whose manifest had not applied
- [902](902-unknown-outcome-closed-the-upload.md) An unknown outcome closed the upload
- [903](903-tombstone-ranked-below-the-manifest.md) An abort's tombstone could rank below the manifest
- [904](904-deletion-left-no-evidence.md) A bucket's deletion left no evidence
- [905](905-long-completion-was-silent.md) A long completion was silent
- [906](906-revoked-key-after-a-partition.md) A revoked key worked after a partition
- [1060](1060-a-new-key-got-403.md) A new key got 403 from a gateway that was cut off
- [1221](1221-errors-did-not-name-the-quota-of-etcd.md) Errors did not name etcd's space quota
- [1240](1240-a-handshake-called-a-new-key-wrong.md) A native handshake called a new key wrong
- [1241](1241-a-restarted-gateway-ignored-a-full-quota.md) A restarted gateway ignored a full quota
- [1242](1242-the-nodes-had-no-quotas.md) A gateway without a leader kept an earlier quota
- [1243](1243-usage-was-estimated-during-outages.md) Usage was wrong by up to two ninths while nodes were down
- [1250](1250-quotas-were-measured-only-at-up-nodes.md) Without a leader, tenants with a quota got 503
- [1251](1251-a-cut-off-leader-froze-the-quotas.md) A leader that was cut off from the nodes froze the quotas
- [1252](1252-an-audit-left-quota-counters-wrong.md) An audit left the counters for quotas wrong
- [1253](1253-open-issues-of-quotas.md) The parts of a deleted or replaced object count against the quota
- [1254](1254-a-recovery-dropped-the-quotas.md) A recovery dropped the quotas
- [1255](1255-quotas-lagged-after-the-loss-of-the-leader.md) Quotas lagged after the loss of the leader
- [1256](1256-quotas-were-wrong-with-a-cell-down.md) Quotas were wrong with a cell down
- [1257](1257-the-lag-of-quotas-followed-the-highest-node-id.md) The lag of quotas followed the highest node id
- [1258](1258-a-gateway-started-to-measure-late.md) A gateway started to measure late
- [907](907-two-looser-tests.md) Two tests had become looser
- [920](920-evicted-fences.md) After an eviction of fences, a late commit replaced an acknowledged conditional write
- [921](921-abandoned-record-with-two-members-down.md) An abandoned record blocked conditional writes while two members were down
- [922](922-votes-of-a-joining-member.md) Writes failed with two faulty nodes while a slot's new holder was joining
- [923](923-members-that-refused-records.md) Members that refused records stopped listings, deletes and moves
- [924](924-slow-links.md) Every request failed at a round trip above 500 ms
- [925](925-listings-beside-a-lost-group.md) Open: a group that has lost seven members stops every listing for good
- [926](926-two-open-bugs-with-tests.md) Open: a missing ninth shard, and the price of a superseded PUT
- [960](960-a-gateway-missed-a-lower-limit.md) A gateway missed a lower limit
- [961](961-raised-and-lowered-limits.md) Raised and lowered limits
- [962](962-a-delayed-write-renewed-a-lease.md) A delayed write renewed a dead gateway's lease
- [963](963-backlog-estimate-of-a-tier.md) A tier's backlog estimate omitted background work
- [964](964-expected-failures-without-margins.md) Expected failures could get worse unnoticed
- [965](965-a-requeued-range-crashed-the-gateway.md) A requeued range crashed the gateway
- [966](966-throttled-requests-got-errors.md) Throttled requests got errors instead of busy replies
- [967](967-open-bugs-of-the-release-rules.md) Open bugs of the release rules
- [1400](1400-last-checks-of-0.6.0.md) The last checks of 0.6.0
- [1401](1401-sanitized-simulations-timed-out.md) Sanitized simulations timed out on a slower machine
- [1000](1000-cost-of-0.6.0.md) A repair among 600 nodes overloads the machine
- [1001](1001-delete-objects-reaches-a-later-bucket.md) DeleteObjects reaches a later bucket
- [1002](1002-two-recoveries-with-one-epoch.md) Two recoveries produced one epoch
- [1003](1003-conditional-write-without-an-outcome.md) A conditional write does not learn its outcome
- [1004](1004-salvage-used-up-its-third-source.md) A salvage used up its third source
- [1005](1005-an-empty-value-counted-as-lost.md) An empty value counted as lost data
- [1006](1006-a-refused-node-exited-with-success.md) A refused node exited with code 0
- [1002](1002-two-recoveries-with-one-epoch.md) Two recoveries produce one epoch
- [1003](1003-conditional-write-without-an-outcome.md) A conditional write did not learn its outcome
- [1020](1020-multipart-ranges-waited-twice.md) Throttled ranges of a multipart object waited twice
- [1021](1021-arrival-time-during-a-pause.md) A request's arrival time during a pause is unknown
- [1100](1100-regressions-passed-as-expected-failures.md) Regressions passed as expected failures
- [1101](1101-restarted-nodes-forget-a-raised-limit.md) Restarted nodes forget a raised limit
- [1260](1260-three-bugs-of-the-claims-stay-open.md) Three bugs of the quota claims stay open
- [1261](1261-backoff-counted-as-idle-time.md) Backoff counted as idle time
- [1040](1040-two-losses-after-a-joining-members-fence.md) Two losses undid a conditional write that a joining member had fenced
- [1041](1041-a-large-min-free-space-refused-records.md) A large `min_free_space` refused records on volumes with space
- [1300](1300-a-large-min-free-space-refused-delete-bucket.md) A large `min_free_space` refused DeleteBucket on volumes with space
- [1301](1301-compactions-filled-a-full-volume.md) Compactions filled the volume of a full node
- [1310](1310-closing-a-full-store-deadlocked.md) Closing a store after a full volume deadlocked
- [1311](1311-open-issues-of-full-volumes.md) Open issues of full volumes
- [1042](1042-a-lost-segment-on-a-full-volume.md) A lost segment file was ignored on a nearly full volume
- [1200](1200-part-accepted-after-its-upload.md) A part was accepted after its upload was closed
- [1210](1210-an-applied-completion-got-404.md) A completion got 404 although it had applied
- [1330](1330-a-late-abort-cut-downloads.md) An abort that came too late cut downloads short
- [1331](1331-an-applied-write-got-no-such-bucket.md) A write that had been read got NoSuchBucket
- [1332](1332-a-restart-forgets-collections.md) A gateway's restart forgets its scheduled collections
- [1211](1211-multipart-reads-starved-transfers.md) GETs of a small multipart object starved the tenant's transfers
- [1320](1320-incomplete-signatures-blamed-the-key.md) An incomplete signature was reported as a wrong key
- [1321](1321-a-form-upload-was-called-unsigned.md) A form upload was called unsigned
- [1322](1322-remaining-failures-of-s3-tests.md) The remaining failures of ceph/s3-tests
- [1323](1323-a-part-and-a-completion-both-succeed.md) A part and a completion that names its predecessor both succeed
- [1340](1340-snapshots-passed-slow-witnesses.md) Snapshots passed if their witnesses answered after 250 ms
- [1341](1341-counts-that-witnesses-dropped.md) Snapshots passed because a witness's count was not stored, requested or used
- [1380](1380-multipart-reads-starved-cheap-requests.md) GETs of a multipart object starved the tenant's cheap requests
- [1370](1370-blocked-requests-filled-the-window.md) Requests that could not succeed stalled other tenants
- [1390](1390-repair-waited-at-a-slow-source.md) Repair waited at a source that had become slow
- [1450](1450-a-short-repair-queue-starved-tenants.md) A short repair queue starved the tenants
- [1440](1440-a-self-copy-undid-a-delete.md) A copy onto itself undid a delete
- [1441](1441-a-repeated-field-altered-a-signed-value.md) A repeated header field altered a signed value
- [1442](1442-delete-objects-response-was-not-xml.md) The response of DeleteObjects was not XML
- [1443](1443-a-completion-loses-to-repeated-deletes.md) A completion loses to repeated deletes of its key
- [1444](1444-sync-misses-a-change-during-a-put.md) `aws s3 sync` misses a change during a slow PUT
- [1445](1445-listings-of-parts-exceed-their-price.md) Listings of many parts exceed their price
- [1470](1470-creation-erased-with-an-old-tombstone.md) A conditional creation was erased with an old tombstone

## Version 0.7.0

- [1500](1500-storage-format-4.md) Storage format 4
- [1501](1501-dates-of-objects.md) One rule for the date of an object
- [1502](1502-a-refused-stripe-lost-its-turn.md) A refused stripe lost its turn, and the limit was passed
- [1503](1503-shared-lookups.md) Readers of a hot key share a lookup
- [1504](1504-age-of-the-oldest-verification.md) The status shows how long a shard may have gone unread
- [1505](1505-built-but-not-in-the-tree.md) Changes that are built, but not in the tree
- [1506](1506-layout-and-names.md) Subdirectories by job, and standard terms
- [1507](1507-the-saturation-rate.md) The saturation rate as the measure of speed
- [1510](1510-incarnations.md) Incarnations instead of guesses about recoveries
- [1529](1529-measurements-of-rolled-back-volumes.md) Rolled-back volumes: designs and measurements
- [1540](1540-finalizing-an-upgrade.md) Finalizing an upgrade
- [1541](1541-generated-secrets-and-backup-keys.md) Generated secrets, and the key of a backup
- [1542](1542-shared-and-hung-etcd.md) A shared etcd, and a hung member
- [1550](1550-the-usage-ledger.md) One ledger of stored bytes, on the nodes
- [1551](1551-collection-entries.md) Collection entries
- [1552](1552-listings-order-their-parts.md) A listing orders the parts that it shows
- [1560](1560-a-realistic-campaign.md) A realistic campaign
- [1561](1561-why-shedding-failed.md) Why shedding failed
- [1562](1562-why-the-repair-floor-failed.md) Why the repair floor failed
- [1570](1570-credit-for-unused-reservation.md) Credit for unused reservation: built and reverted
- [1571](1571-claims-on-short-intervals.md) Claims on short intervals: built and reverted
- [1580](1580-queue-space-and-report-budget.md) Queues under one cap, and reports for 1,200 gateway threads
- [1600](1600-failure-domains.md) Failure domains
- [1605](1605-the-membership-lease.md) The membership lease
- [1606](1606-suspended-and-frozen-gateways.md) Suspended and frozen gateways
- [1610](1610-late-holders-and-late-imports.md) Stale reads at a cold start, and imports that come late
- [1620](1620-limits-across-changes.md) A limit across its changes
- [1621](1621-the-ledger-in-etcd.md) The usage ledger in etcd, and a ledger without an age
- [1622](1622-obsolete-controllers-and-chosen-secrets.md) A controller of 0.5.0, and chosen secrets, before the finalization
- [1630](1630-scheduling-devices.md) Scheduling devices
- [1631](1631-cost-model.md) The cost model of a device
- [1632](1632-measurements-on-block-devices.md) Measurements on block devices
- [1633](1633-a-replaced-proposal-was-acknowledged.md) A replaced proposal was acknowledged
- [1640](1640-shard-log.md) A log per disk
- [1650](1650-errors-at-a-writes-deadline.md) Errors at a throttled write's deadline
- [1651](1651-credit-without-a-new-release-level.md) Credit without a new release level
- [1652](1652-proportion-within-a-shed-tier.md) The proportion within a shed tier
- [1653](1653-urgent-repair-beside-restarts.md) Urgent repair wasted reads beside restarting nodes
- [1670](1670-holding-down-a-flapping-node.md) Holding down a flapping node
- [1671](1671-repair-by-risk.md) Repair by risk
- [1672](1672-merges-of-a-nodes-own-groups.md) Merges of a node's own groups, and a rack that the status did not name
- [1680](1680-https-in-whole-steps.md) HTTPS in whole steps
- [1681](1681-aes-gcm-with-vaes.md) AES-GCM with VAES
- [1682](1682-page-faults-and-crc64.md) Page faults of large GETs, and CRC64NVME
- [1690](1690-cost-per-call.md) The cost per call
- [1691](1691-idle-processes.md) Work that does not depend on requests
- [1710](1710-confirmation-and-replay.md) A second commit round, and a gateway that remembers
- [1815](1815-the-cases-of-an-unnoticed-rollback.md) The cases of an unnoticed rollback
- [1730](1730-what-grows-with-the-cluster.md) What grows with the cluster, and why repair raises the tail on slow disks
- [1740](1740-catching-up-from-a-change-log.md) Catching up from a change log
- [1741](1741-stop-check-and-rollout.md) The stop check, and rollouts
- [1742](1742-plans-and-drains.md) Predicting a repair, and faster drains
- [1743](1743-repair-floor-beside-rebalancing.md) The repair floor beside a rebalancing: traced, not fixed
- [1750](1750-disk-weights.md) Weights for disks of different sizes and speeds
- [1751](1751-splitting-groups.md) Splitting groups
- [1780](1780-the-ledger-without-a-leader.md) The ledger without a leader, and deleted parts during an outage
- [1760](1760-changing-disks-without-a-restart.md) Changing disks without a restart
- [1770](1770-added-keys.md) Added keys
- [1771](1771-traffic-classes.md) Traffic classes, and a tenant's own report
- [1711](1711-design-of-the-index-journal.md) A journal and a row cache in front of RocksDB (not built)
- [1712](1712-a-large-index.md) Lookups in a large index
- [1713](1713-counting-the-manifest.md) Counting a multipart object in its manifest (reverted)
- [1761](1761-zones-and-temporary-members.md) Zones and temporary members
- [1762](1762-abandoning-a-lost-group.md) Abandoning a lost group
- [1700](1700-realistic-seeds-again.md) The realistic campaign again, and writes released too late
- [1701](1701-ceph-and-minio-on-devices.md) Ceph and MinIO on the same devices
- [1720](1720-three-holes-in-the-lease-and-the-secrets.md) Frozen members, replaced processes and chosen secrets
- [1781](1781-tags-expiry-and-browsers.md) Tags, expiry and browsers
- [1825](1825-errors-with-one-node-down.md) Errors with one node down, and a limit that was kept
- [1830](1830-classes-and-large-objects.md) Classes and large objects
- [1831](1831-faults-in-expiry-and-public-reads.md) Faults in expiry and public reads, found before the release
- [1835](1835-sizing-the-demo.md) Sizing the demo to the available CPU time
- [1836](1836-drain-beside-lost-objects.md) A drain beside lost objects flapped, and could wait for ever
- [1837](1837-ci-time-again.md) The time that CI takes, again
- [1840](1840-the-manual.md) The layout of the manual
- [1800](1800-the-floors-debt-on-slow-disks.md) The floor's debt on disks that are slow by design
- [1801](1801-losing-a-machine-again.md) Losing a machine at peak, on separate machines
- [1820](1820-dirty-flags.md) Dirty flags: 503 instead of a wrong 507
- [1821](1821-counting-restarted-groups.md) Counting restarted groups, and every chain to a survivor
- [1822](1822-keys-in-the-fault-campaign.md) Restricted keys in the fault campaign
- [1802](1802-two-stalls-of-the-event-loop.md) Two stalls of the event loop that the final measurements found
- [1845](1845-figures-of-0.7.0.md) The figures of 0.7.0, against 0.6.0
- [1846](1846-figures-of-earlier-versions.md) Figures of 0.5.0 and 0.6.0
- [1855](1855-release-checks-of-0.7.0.md) The release checks of 0.7.0: soaks, fresh seeds, upgrades and regression cases
- [1803](1803-the-schedulers-checks-of-0.7.0.md) The scheduler's checks of 0.7.0

## Version 0.8.0

- [2000](2000-three-losses-revived-an-interrupted-write.md) Three missing members revived an interrupted write
- [2001](2001-an-import-committed-an-interrupted-write.md) `import --latest` committed an interrupted write
- [2002](2002-requests-without-a-change-were-unordered.md) Requests that changed nothing were acknowledged unordered
- [2003](2003-stored-proposals-were-committed-late.md) A stored proposal was committed by a much later request
- [2004](2004-campaigns-after-the-interrupted-writes.md) Campaigns after the fixes of interrupted writes
- [2005](2005-an-unanswered-abort-discarded-a-later-part.md) An unanswered abort discarded a later part
- [2006](2006-the-escrow-counted-replaced-parts.md) The escrow counted replaced parts
- [2020](2020-writers-choose-disks.md) A full or failed disk excluded its whole node
- [2021](2021-domains-that-the-status-did-not-name.md) The loss of a rack or zone that the status did not name
- [2022](2022-replaced-disks-under-a-write.md) A PUT was acknowledged although its disks had been replaced
- [2023](2023-the-scrub-reads-the-device.md) The scrub verified the page cache, and skipped shards
- [2024](2024-incomplete-objects.md) `healthy` beside objects that had lost a stripe or a part
- [2025](2025-the-protection-campaign.md) The protection campaign
- [2026](2026-small-objects-before-lost-stripes.md) Repair examined thousands of lost stripes before the last copies of small objects
- [2027](2027-the-stop-check-and-missed-writes.md) The stop check did not know of writes that two members had missed
- [2040](2040-storage-format-6.md) A second finalization, for the fixes of 0.8.0
- [2041](2041-a-failed-disk-erased-the-listing-index.md) A hung disk removed live keys from all listings (leads-1)
- [2042](2042-configurations-passed-for-paxos-state.md) Configurations of buckets `a*` and `p*` passed for Paxos state (access-1, access-2)
- [2043](2043-a-proposal-counted-as-credit.md) In every 256th epoch, conditional writes counted as quota credit (leads-5)
- [2044](2044-a-backup-newer-than-the-volumes.md) A backup that is newer than the restored volumes (leads-3, operations-3)
- [2045](2045-a-second-recover-took-the-first-ones-result.md) A second `recover` reported the first one's result (leads-8)
- [2046](2046-empty-and-octal-arguments.md) `recover --lost ""` gave up node 0 (operations-14)
- [2047](2047-lost-output-and-silent-crashes.md) Commands lost their output silently, and crashes left no stack (operations-15)
- [2048](2048-undeclared-mount-points-were-formatted.md) Undeclared mount points were formatted (volumes-12)
- [2049](2049-revoked-configurations-returned.md) Revoked configurations returned after an abandonment (J1)
- [2050](2050-recreating-a-lost-bucket-deleted-its-objects.md) Recreating a lost bucket deleted all its objects (operator-1)
- [2051](2051-an-import-undid-conditional-writes.md) An import undid conditional writes (operator-2)
- [2052](2052-an-import-replaced-a-bucket.md) An import replaced a bucket, and with it a later ACL (operator-3)
- [2053](2053-a-former-member-counted-as-a-survivor.md) A former member counted as a survivor (operator-4)
- [2054](2054-returning-nodes-erased-last-copies.md) Returning nodes erased the last copies of records (L1)
- [2055](2055-what-no-import-or-restore-can-decide.md) What no import or restore can decide (J5, J9, J11, J2, J6, J13)
- [2056](2056-an-import-revived-collected-parts.md) An import revived collected parts (operator-11)
- [2057](2057-old-keys-of-an-abandoned-group.md) An import restored no old key of an abandoned group (J5)
- [2058](2058-an-import-skipped-writes-of-0-6-0.md) `import --latest` skipped the writes of 0.6.0 (fixcore-3)
- [2070](2070-a-manifest-that-its-replacer-never-saw.md) A manifest that its replacer never saw
- [2071](2071-counting-behind-erasures.md) Deleted parts counted while other parts were erased
- [2072](2072-parts-that-count-again.md) Parts counted again while they were erased
- [2073](2073-replaced-attempts-of-open-uploads.md) Replaced attempts of an open upload kept counting
- [2074](2074-a-lost-delete-cut-a-download.md) A delete that lost to an overwrite cut a download
- [2075](2075-quotas-in-escrow.md) Quotas in escrow
- [2090](2090-preflights-blocked-a-gateway.md) Three unsigned preflights a second stalled a gateway (access-3)
- [2091](2091-the-access-cache-had-no-expiry.md) The cache of CORS rules grew without a bound, and was scanned at each miss (access-14, limits-5, access-12)
- [2092](2092-a-forms-file-name-was-expanded-without-a-bound.md) A form of 19 KB held 8 MiB (access-4)
- [2093](2093-requests-that-amazon-s3-accepts.md) Requests of real clients that were refused or misread (review-4, clients-3, clients-4)
- [2094](2094-acls-that-published-too-much.md) ACLs that published more than their sender meant (J17, clients-5)
- [2095](2095-aborted-downloads-counted-as-ok.md) Aborted downloads counted as `ok` (operations-13)
- [2096](2096-a-node-aborted-without-a-thread.md) A node aborted if it could not start a thread (review-5)
- [2097](2097-two-holes-that-no-gateway-can-close.md) Two holes that no gateway can close (J15, J16)
- [2098](2098-holes-in-the-fixes-of-recovery-and-acls.md) Eight holes in the fixes of the upgrade, the recovery and the ACLs (fixops-1 to fixops-8)
- [2120](2120-one-wall-clock-could-expire-objects.md) One wrong wall clock could expire objects early (L3, J8)
- [2121](2121-rewritten-puts-shared-a-date.md) Overlapping PUTs shared a date (clients-2)
- [2140](2140-simulated-links-have-a-capacity.md) Simulated links have a rate and a queue
- [2141](2141-a-slow-link-was-taken-for-silence.md) A slow link was taken for silence
- [2142](2142-one-late-node-stalled-small-reads.md) One late node stalled small reads at every gateway
- [2143](2143-retries-kept-a-link-saturated.md) Retries kept a link saturated
- [2144](2144-status-calls-stopped-the-leader.md) Status calls stopped the leader
- [2145](2145-the-status-blamed-healthy-nodes.md) The status blamed the healthy nodes
- [2146](2146-distant-nodes-counted-as-late.md) Distant nodes counted as late, and four margins that moved
- [2160](2160-unannounced-client-timeouts.md) A client timeout took a throttled tenant to zero
- [2161](2161-transfers-above-the-limit.md) Transfers collapsed above the limit
- [2162](2162-cancellations-refused-other-clients.md) One client's cancellations made the gateway refuse another
- [2200](2200-open-bugs-after-the-checks-of-0.7.0.md) Open bugs from the independent checks of 0.7.0
- [2250](2250-where-the-time-goes-on-600-nodes.md) Where the time goes on 600 nodes
- [2251](2251-reports-follow-the-disks-speed.md) Reports to the sequencers follow the disks' speed
- [2252](2252-a-gateway-bounds-its-work-on-a-saturated-network.md) A gateway bounds its work on a saturated network
- [2253](2253-the-sequencer-scanned-every-flow.md) The sequencer scanned every flow ten times a second
- [2254](2254-figures-of-0.8.0-on-one-machine.md) Figures of 0.8.0 on one machine
- [2300](2300-brokers-for-limits.md) Brokers for limits (claims-1)
- [2301](2301-limits-under-long-round-trips.md) Limits under long round trips
- [2302](2302-a-first-limit-that-only-gateways-have.md) A first limit that only the gateways have
- [2320](2320-predicting-unseen-keys.md) Lookups of unseen keys asked nine members
- [2321](2321-releases-in-the-commit.md) Write notices had nothing to batch
- [2322](2322-choosing-members-by-delay.md) Choosing members by their delay
- [2323](2323-rounds-that-stay.md) Why a request still makes 10.8 calls
- [2340](2340-what-an-idle-cluster-does.md) What a large cluster does without requests
- [2341](2341-one-owner-per-sweep.md) Every gateway thread swept every tenant
- [2342](2342-later-pings.md) Later pings
- [2343](2343-the-leader-at-600-nodes.md) The leader at 600 nodes
- [2344](2344-searches-in-step.md) After a partition, all nodes searched for the leader in step
- [2360](2360-the-row-cache.md) The row cache
- [2361](2361-a-hashed-memtable.md) A hashed memtable instead of a journal
- [2362](2362-cheap-collection.md) Collecting overwritten shards (limits-2)
- [2363](2363-a-stall-of-busy-nodes.md) A short stall of busy nodes fed itself (C3)
- [2364](2364-what-a-node-costs-now.md) What a node costs now
- [2380](2380-tls-records-without-libssl.md) TLS records without libssl
- [2381](2381-huge-pages-for-the-heap.md) Huge pages for the start of the heap
- [2382](2382-bare-acknowledgements.md) Bare acknowledgements
- [2383](2383-reusing-freed-blocks.md) Reusing the block that was freed last
- [2384](2384-what-a-call-costs.md) What a call costs in the runtime
- [2400](2400-where-the-time-of-a-repair-goes.md) Where the time of a repair goes, and late nodes
- [2401](2401-nodes-that-only-look-idle.md) The slowest nodes got the most slots of a repair
- [2402](2402-timeouts-of-repair-reads.md) Repair used the tenants' timeouts
- [2403](2403-reads-avoid-the-bottlenecks-of-a-repair.md) Reads avoid the disks that a repair waits for
- [2404](2404-small-objects-and-missed-writes.md) The repair of small objects waited for the network
- [2420](2420-ci-time-under-the-sanitizers.md) The time that CI takes under the sanitizers
- [2421](2421-huvela-in-the-simulator.md) huvela.toml in the simulator
- [2440](2440-a-form-needed-its-size-first.md) A form needed its file's size first (review-4, limits-3)
- [2441](2441-an-overtaken-put-got-a-later-date.md) An overtaken PUT got a later date (clients-1)
- [2442](2442-an-abandonment-left-stripes-without-a-head.md) An abandonment left stripes without a head (operator-10)
- [2443](2443-deletes-outlived-their-rules.md) Deletes outlived their lifecycle rules (J8)
- [2444](2444-revoked-configurations-after-a-restore.md) Revoked configurations returned after a restore (J1)
- [2445](2445-an-import-skipped-old-keys-silently.md) An import skipped old keys silently (J5)
- [2446](2446-stalled-https-downloads-held-uncounted-memory.md) Stalled HTTPS downloads held uncounted memory (J26)
- [2447](2447-a-gateway-shared-its-racks-wrong-clock.md) A gateway shared its rack's wrong clock (L3)
- [2448](2448-unconfirmed-writes-on-returning-nodes.md) Unconfirmed writes on returning nodes (L1)
- [2449](2449-attempts-at-rollbacks-with-evidence.md) Three attempts that failed (L2, J9, and a slot that was emptied twice)
- [2450](2450-no-mac-covered-the-release-number.md) No MAC covered the release number (J18)
- [2451](2451-the-list-of-earlier-dates-was-incomplete.md) The list of a key's earlier dates was incomplete
- [2470](2470-aes-gcm-message-without-a-tag.md) An AES-GCM message without a tag
- [2500](2500-one-date-cannot-serve-syncs-and-validators.md) One date cannot serve both syncs and validators (clients-1, J12)
- [2501](2501-a-doubtful-clock-delays-expiry.md) With two racks, a shared wrong clock expired objects early (L3)
- [2502](2502-a-sigv2-parameter-could-be-removed.md) The holder of a SigV2 URL could remove a parameter (J15)
- [2503](2503-revocation-lists-were-ignored.md) Revocation lists were ignored, and the rest of J17 and J18
- [2504](2504-a-first-quota-missed-30-seconds.md) A first quota missed 30 s of writes (L6)
- [2505](2505-three-sides-of-a-quota.md) Three sides can exceed a quota (L4, L5)
- [2506](2506-a-reminder-for-an-unseen-manifest.md) The checks of a manifest ended with its gateway (J20)
- [2507](2507-the-state-was-ok-beside-slowed-disks.md) The state was `ok` although slowed disks left a reservation unserved (J42)
- [2508](2508-no-rack-was-named-after-a-loss.md) No rack was named just after the loss of a substitute (J42)
- [2509](2509-the-scrub-read-cached-shards-of-the-index.md) The scrub read the index's shards from the caches
- [2510](2510-an-import-left-aborted-uploads-open.md) An import left aborted uploads open (J13)
- [2511](2511-a-known-snapshot-restored-a-slot.md) A snapshot passed for a node's last state (J13)
- [2512](2512-unconfirmed-conditional-puts.md) A returning node erased an unconfirmed conditional PUT (L1)
- [2513](2513-a-late-node-lost-a-racks-protection.md) Writes did not wait for a late node that a rack needed (record-1)
- [2514](2514-a-needed-late-holder-was-given-up.md) The last check gave up a late holder that the write needed (record-2)
- [2515](2515-an-import-filled-a-new-public-bucket.md) An import put a deleted bucket's objects into its public successor (tools-4)
- [2516](2516-a-private-acl-without-the-class.md) A public bucket accepted the private ACL while its class was missing (tools-6)
- [2517](2517-four-attempts-that-failed.md) Four attempts that failed (J5, J7, J13, J15)
- [2518](2518-proofs-for-clocks-copies-and-old-releases.md) What no protocol can decide (J1, J6, J10, J11, J14, J19)
- [2519](2519-the-state-of-the-known-losses-and-holes.md) The state of the losses, wrong answers and holes of 0.7.0
- [2520](2520-two-regressions-of-this-streams-fixes.md) Two regressions of the fixes of 2503 and 2513
- [2530](2530-one-device-stopped-its-node.md) The event loop waited for one disk's device
- [2531](2531-slow-errors-counted-as-progress.md) Slow errors counted as progress
- [2532](2532-index-scans-on-the-event-loop.md) Scans of the index held the event loop
- [2533](2533-a-flood-of-listings.md) A flood of listings took healthy nodes down
- [2560](2560-nodes-of-0.6.0-seemed-to-have-prepared-a-recovery.md) Nodes of 0.6.0 seemed to have prepared a recovery (operations-2)
- [2561](2561-no-return-to-0.6.0-after-a-loss-of-etcd.md) No return to 0.6.0 after a loss of etcd (operations-7)
- [2562](2562-an-incarnation-lost-its-id.md) An incarnation lost its id after 256 terms (operations-12)
- [2563](2563-a-snapshot-of-etcd-newer-than-the-volumes.md) A snapshot of etcd that is newer than the volumes (operations-4)
- [2564](2564-an-abandonment-needed-the-slots-that-it-frees.md) An abandonment needed the slots that it frees (operations-5)
- [2565](2565-two-regressions-of-recoveries-with-a-later-backup.md) Two regressions of recoveries with a later backup (tools-2, tools-3)
- [2566](2566-rollouts-lost-track-of-their-commands.md) Rollouts lost track of their commands and of their maintenance (operations-11)
- [2567](2567-a-restarted-controller-forgot-the-downtime.md) A restarted controller forgot how long a node was down
- [2568](2568-a-class-counted-as-a-tenant.md) A class counted as a tenant (operations-16, access-13)
- [2569](2569-the-config-check-ignored-a-certificates-dates.md) The config check ignored a certificate's dates (operations-17)
- [2570](2570-a-deposed-leader-refused-its-successors-nodes.md) A deposed leader refused its successor's nodes
- [2571](2571-nodes-that-were-given-up-could-not-return.md) Nodes that a recovery had given up could not return
- [2572](2572-idle-tenants-filled-a-gateways-memory.md) Idle tenants filled a gateway's memory (limits-7)
- [2573](2573-four-holes-in-the-fixes-of-restores-and-rollouts.md) Four holes in the fixes of restores and rollouts (fixops-1 to fixops-4)
- [2574](2574-a-kept-tenant-had-its-revoked-keys.md) A kept tenant had its revoked keys again (fixops-5, fixops-6)
- [2590](2590-temporary-members-blocked-each-other.md) Temporary members blocked each other, or were never appointed
- [2591](2591-one-rack-limit-for-all-zones.md) A zone with one rack raised the rack limit of the others
- [2592](2592-a-power-loss-made-every-member-scan.md) A power loss made every member scan its records
- [2593](2593-the-copy-of-the-records-flooded-a-slow-link.md) The copy of the records flooded a slow link
- [2594](2594-writes-waited-for-a-joining-members-copy.md) Writes waited for a joining member's copy
- [2595](2595-two-flapping-nodes.md) Two flapping nodes, or a new leader, ended a hold
- [2596](2596-the-endpoints-lagged-a-stopped-node.md) The endpoints lagged a stopped node, and a checker lagged the status
- [2597](2597-membership-issues-that-stay-open.md) Issues of membership and catching up that stay open
- [2620](2620-requests-expired-at-the-end-of-a-burst.md) Requests expired at the end of a burst (R9)
- [2621](2621-the-queue-bound-was-divided-equally.md) The queue bound was divided equally, and first requests had none (R5, J28)
- [2622](2622-gateways-held-each-others-claims.md) Gateways held each other's claims (speed-2)
- [2623](2623-a-flood-filled-the-queue-of-a-saturated-link.md) A flood filled the queue of a saturated link (speed-1)
- [2624](2624-the-campaign-by-cause.md) The campaign by cause
- [2625](2625-a-lossy-sequencer-was-never-left.md) A lossy sequencer was never left (J32)
- [2626](2626-out-timeout-started-again.md) `out_timeout` started again (J33)
- [2627](2627-empty-disks-in-the-capacity.md) Empty disks in the capacity (J31): an attempt that failed
- [2650](2650-waits-that-ignored-the-deadline.md) Waits that ignored the deadline (record-13, record-14)
- [2651](2651-anonymous-requests-delayed-their-tenant.md) Anonymous requests delayed other requests (access-10, access-11)
- [2652](2652-a-removed-class-renumbered-the-others.md) A removed class renumbered the others (record-9, record-10)
- [2653](2653-no-claim-enforced-a-class-limit.md) No claim enforced a class's limit (record-11, record-12)
- [2654](2654-abandoned-writes-were-refunded.md) Abandoned writes were refunded (record-6)
- [2655](2655-equal-shares-ignored-the-demand.md) Equal shares ignored the demand (record-7)
- [2656](2656-decoded-ranges-overloaded-the-disks.md) Decoded ranges overloaded the disks (record-8)
- [2657](2657-a-proposal-exceeded-the-limit-of-its-record.md) A proposal exceeded the limit of its record (s3-6, s3-7)
- [2658](2658-changes-of-tags-timed-out-or-starved.md) Changes of tags timed out or starved (s3-8, s3-9)
- [2659](2659-first-lifecycle-passes-started-late.md) First lifecycle passes started late (s3-11, s3-12)
- [2660](2660-valid-lifecycle-requests-were-refused.md) Valid lifecycle requests were refused (s3-13)
- [2661](2661-a-full-cluster-refused-an-abort.md) A full cluster refused an abort (tools-1)
- [2662](2662-pages-that-contradicted-each-other.md) Pages that contradicted each other
- [2663](2663-the-check-of-the-proofs.md) The check of the proofs
- [2664](2664-what-the-fixes-of-outages-cost.md) What the fixes of outages and scheduling cost
- [2680](2680-a-completion-or-copy-beside-a-hot-key.md) A completion or a copy onto itself starved beside other writers
- [2681](2681-a-download-outlasted-its-tombstone.md) The purge of a tombstone cut a download
- [2682](2682-new-lifecycle-rules-had-no-owner.md) New lifecycle rules waited a day after the loss of their gateway
- [2683](2683-why-an-upload-expired-late.md) Why `ExpiresAbandonedUploads` failed when the sweeps shifted (J46)
- [2684](2684-a-late-request-was-charged-a-whole-pause.md) A request sent at the end of a pause was charged the whole pause
- [2685](2685-control-characters-in-listings.md) Control characters in listings
- [2686](2686-classes-shared-buffers-and-connections.md) A class's slow uploads took the buffers of its tenant's other classes (R18)
- [2687](2687-lookups-without-a-quorum-filled-the-window.md) Lookups without a quorum stalled other tenants
- [2688](2688-a-408-before-an-idle-close.md) A 408 before the close of an idle connection made clients fail
- [2689](2689-charging-a-write-before-its-commit.md) Charging a write's limit before its commit broke reservations
- [2700](2700-three-sides-divide-the-remainder.md) Three sides divide the remainder of a quota (L4, L5)
- [2701](2701-a-backward-jump-of-all-clocks.md) A backward jump of all clocks expired objects early (L3)
- [2702](2702-votes-revoke-the-lease-on-a-bucket.md) Votes revoke the lease on a deleted bucket (J7)
- [2703](2703-a-stale-batch-outlived-its-rules.md) A stored batch of deletes outlived its rules (stale-expiry-batch)
- [2704](2704-a-manifest-is-checked-every-three-seconds.md) A new manifest is checked every 3 s (J20)
- [2705](2705-a-copy-with-the-date-of-its-source.md) A copy with the date of its source fails (J12)
- [2706](2706-an-import-of-a-buckets-deletion.md) A write in CreateBucket does not make a bucket's deletion importable (J13)
- [2707](2707-an-uncached-page-of-prefixes-began-anew.md) An uncached page of common prefixes began anew after each miss (cold-delimiter-listing)
- [2720](2720-a-restore-to-before-a-recovery-revived-keys.md) A restore to before a recovery revived revoked keys (fixops-6)
- [2721](2721-a-recovery-without-a-later-backup.md) A recovery without a later backup revived rules and ACLs (J1)
- [2722](2722-orphaned-stripes-kept-the-health-critical.md) Orphaned stripes kept the health critical (operator-10)
- [2723](2723-a-restore-undid-the-finalization.md) A restore undid the finalization, and revived an ACL (restore-across-upgrade)
- [2724](2724-records-that-only-an-import-may-add.md) A returning node erased records that an import would have added (L1)
- [2725](2725-four-cases-of-a-rollback-with-evidence.md) Four cases of a rollback with evidence (L2)
- [2726](2726-reads-that-a-controller-confirms.md) Reads that a controller confirms (J10)
- [2727](2727-tombstones-that-an-abandoned-group-keeps.md) Tombstones that an abandoned group keeps (J5)
- [2728](2728-a-holder-that-starts-without-its-links.md) A holder that starts without its links
- [2729](2729-a-write-count-in-each-registration.md) A write count in each registration (J6)
- [2730](2730-one-reboot-disabled-configurations.md) One reboot disabled every ACL and rule (one-reboot-disables-configurations)
- [2731](2731-a-reboot-disabled-configurations.md) A recovery after a power failure disabled every ACL and rule (reboot-disables-configurations)
- [2735](2735-a-recovery-kept-the-stripes-of-interrupted-overwrites.md) A recovery after a power loss kept the stripes of interrupted overwrites
- [2736](2736-an-import-drops-pending-collections.md) An import drops the pending collections of tail stripes (open)
- [2737](2737-a-write-timed-out-beside-two-hung-devices.md) A write timed out beside two hung devices (open)
- [2740](2740-one-slow-link-stopped-the-writes-of-three-racks.md) One slow link stopped the writes of three racks
- [2741](2741-the-stop-check-ignored-spare-nodes.md) The stop check ignored nodes without slots
- [2742](2742-refusing-decoded-ranges.md) Refusing decoded ranges (record-8, open)
- [2743](2743-plain-downloads-starved-cheap-requests.md) GETs of a plain object starved the tenant's cheap requests (open)
- [2760](2760-tests-for-the-known-issues.md) Tests for the known issues that had none
- [2761](2761-promises-that-were-narrowed.md) The promises and checks that 0.7.0 had narrowed
- [2762](2762-a-check-of-three-changed-tests.md) An independent check of changed tests
- [2780](2780-the-release-on-600-nodes.md) The release on 600 nodes
- [2781](2781-a-stopped-cluster-lost-its-ports.md) A stopped local cluster lost its ports
- [2782](2782-requests-without-limit-share-were-refused-early.md) Requests without limit share were refused after 200 ms (class-early-slowdown)
- [2783](2783-classes-took-the-room-for-first-requests.md) Traffic classes took the room for other tenants' first requests (classes-take-first-grants)
- [2784](2784-a-half-closed-request-got-no-reply.md) A throttled anonymous request got no reply after a half-close (half-close-dropped)
- [2785](2785-a-turn-was-one-grant-of-any-size.md) A class's turn for buffers was one grant of any size (turn-blocks-small-requests)
- [2786](2786-snapshots-of-different-times.md) The manual allowed snapshots of different times (staggered-snapshots)
- [2787](2787-a-read-spun-on-its-ended-call.md) A repair's read spun on a call that had ended
- [2788](2788-a-short-queue-at-the-gateway-blamed-nodes.md) A short queue on a gateway's link still blamed healthy nodes (gateway-link-blames-nodes)
- [2789](2789-a-hung-probe-delayed-the-next-ones.md) A disk stayed failed after its hang had ended (leads-1)
- [2790](2790-figures-of-the-release-0.8.0.md) The figures of the release 0.8.0
- [2791](2791-the-losses-at-the-release.md) The losses, wrong answers and holes at the release of 0.8.0
- [2792](2792-the-release-checks-of-0.8.0.md) The release checks of 0.8.0
