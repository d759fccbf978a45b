# Open bugs from the independent checks of 0.7.0

Apart from operator-6, these bugs are open, and no fix was attempted, because the losses came first. Each has a row in the [known issues](../docs/known-issues.md), and a test in `tests/independent/known_issues` that asserts the correct behavior and is expected to fail.
The causes were read in the code and fit the runs without the trigger. None was checked with a patched program.

## The copy of the records floods a slow link (core2-1)
**Found by** the second independent check of the storage protocol. With 40,000 objects and 40 Mbit/s into each node, every PUT still failed 46 s after the loss of a zone. The nodes had received 1,640 MB for 86 MB of records.

**Cause.** `GroupMerger::fetch_copy` asks one more member for the same page every 40 ms, without a budget. The replies of up to 1 MiB share the link, none arrives within `kPageTimeout`, and the retry asks for the same size.

**Test:** `test_writes_resume_behind_slow_links`.

## A power loss under load makes every member scan all records (core2-2)
**Found by** the same check. With 150,000 objects, no GET succeeded for 19-26 s after all nodes had been killed during writes, and some failed for 35 s. The idle cluster restarts in 1.2 s.

**Cause.** The recent keys and the change logs are only in memory. After a restart of all members, `merge_recent_changes` has no hint for a differing digest, so each member runs `merge_pages` before it votes.

**Test:** `test_reads_resume_after_a_power_loss_during_writes`.

## Overlapping syncs keep a file's old content (clients-1)
**Found by** the independent check of S3 clients. A file was replaced during a slow `aws s3 sync`, and a second sync uploaded it. The slow PUT then restored the old content, and every later sync uploaded nothing.

**Cause.** `set_object_date` takes `max(start, min(previous + 1 s, now))`. That also advances a date which is earlier than the replaced version's, so the old content is dated after the file's change.

**Test:** `test_a_sync_uploads_a_file_that_an_overlapping_sync_has_reverted`.

## The purge of a tombstone cuts a download (clients-6)
**Found by** the same check. With a `write_timeout` of 10 s, the slow GET of a deleted single-part object ended after 111-131 s, with half of its bytes.

**Cause.** Without the tombstone, the old version passes for an abandoned write. `DirtyKeyChecker` then erases the head's shards, and `TailStripeCollector` the further stripes, without regard to the reader's pin.

**Test:** `test_a_download_outlasts_the_tombstone_of_its_object`.

## A resumed rollout skips a failed command (operator-5)
**Found by** the second independent check of the operator's tools. A command stopped its node and then failed. `rollout --resume` restarted all other nodes, skipped that one, and exited with 0.

**Cause.** `list_next_nodes` takes only nodes that are up, and the rollout's state has no set of failed commands.

**Test:** `test_a_resumed_rollout_repeats_a_command_that_left_its_node_down`.

## The stop check misses shards that only the voters know of (operator-6)
**Found by** the same check. A gateway could not reach two nodes for a few seconds, and was then restarted. The status was `healthy`, and `ok-to-stop` passed for four other nodes. After their stop, 8 of 400 objects got 503.

**Cause.** `stop_check.cpp` trusts `is_complete`, and allows for one unreported missing shard. Two members can each miss a write and its notice. Only the voters know that, and they send their merge requests after the stop.

**Fixed** in [2027](2027-the-stop-check-and-missed-writes.md). `test_objects_are_readable_after_a_passed_stop_check` is its regression test on real processes.

## Two rollouts stop too many nodes (operator-7)
**Found by** the same check. Two rollouts with separate state directories had four of ten nodes down together. PUTs got 503, and both commands exited with 0.

**Cause.** A maintenance entry has no owner. The second rollout restarts a node under the first one's entry. The first ends that entry before the second's command has stopped the node, and takes the next rack.

**Test:** `test_writes_succeed_during_two_concurrent_rollouts`.

## A restart of the controllers extends a maintenance (operator-9)
**Found by** the same check. A node died in a maintenance of 30 s, and the controllers were restarted in turn from 15 s on. Its repair started after 45 s.

**Cause.** `compute_liveness` uses `ControlState::get_down_time`, which is only in memory.

**Test:** `test_the_maximum_downtime_holds_across_restarts_of_the_controllers`.

## `critical` without any object (operator-10)
**Found by** the same check. After `group abandon`, the tenant deleted every key. After 20 times `write_timeout`, the status still had three groups with too few shards, and 18.6 MB in no object.

**Cause.** Only a stored anchor or a replaced head creates the check of a segment of tail stripes. If the head's record is lost, a DELETE replaces no head, so nothing collects those stripes.
Collecting them directly after the abandonment would keep a later `node import` of the lost heads from restoring their objects.

**Test:** `test_the_health_recovers_after_all_objects_of_abandoned_groups_are_deleted`.

## The test of each open case

| Case | Test |
|---|---|
| access-10 | `test_abandoned_anonymous_requests_are_cancelled` |
| access-11 | `test_anonymous_listings_do_not_delay_the_tenants_own` |
| access-13 | `test_a_tenant_file_applies_to_tenants_with_many_keys` |
| claims-1 | `test_the_calls_for_limits_do_not_grow_with_the_gateway_count` |
| clients-1 | `test_a_sync_uploads_a_file_that_an_overlapping_sync_has_reverted` |
| clients-6 | `test_a_download_outlasts_the_tombstone_of_its_object` |
| core-5 | `test_temporary_slots_return_after_outages_of_two_zones` |
| core-6 | `test_writes_resume_beside_drained_nodes` |
| core-7 | `test_writes_resume_after_the_loss_of_rebuilding_members` |
| core-10 | `test_the_loss_of_one_of_five_racks_interrupts_no_write` |
| core2-1 | `test_writes_resume_behind_slow_links` |
| core2-2 | `test_reads_resume_after_a_power_loss_during_writes` |
| limits-1 | `test_listings_take_no_node_down` |
| limits-2 | `test_a_hot_key_keeps_its_goodput_past_the_collection_delay` |
| limits-3 | `test_concurrent_form_uploads_make_progress` |
| limits-7 | `test_a_gateway_with_65000_tenants_stays_within_its_memory_bound` |
| operations-2 | `test_a_recovered_cluster_serves_during_its_upgrade` |
| operations-4 | `test_a_cluster_starts_from_staggered_snapshots` |
| operations-5 | `test_groups_can_be_abandoned_after_a_recovery_without_a_majority` |
| operations-7 | `test_an_upgrade_can_be_reverted_after_a_loss_of_etcd` |
| operations-11 | `test_a_resumed_rollout_waits_for_a_running_command` |
| operations-12 | `test_a_recovered_cluster_accepts_its_backup_after_256_terms` |
| operations-16 | `test_a_tenant_file_can_have_14000_tenants_with_classes` |
| operations-17 | `test_the_config_check_reports_an_expired_certificate` |
| operator-5 | `test_a_resumed_rollout_repeats_a_command_that_left_its_node_down` |
| operator-7 | `test_writes_succeed_during_two_concurrent_rollouts` |
| operator-9 | `test_the_maximum_downtime_holds_across_restarts_of_the_controllers` |
| operator-10 | `test_the_health_recovers_after_all_objects_of_abandoned_groups_are_deleted` |
| record-6 | `test_reservations_hold_beside_abandoned_writes` |
| record-7 | `test_a_reservation_holds_with_uneven_demand_and_a_cut_link` |
| record-8 | `test_reservations_hold_beside_reconstructed_ranges` |
| record-9 | `test_a_class_keeps_its_limit_after_the_removal_of_another` |
| record-10 | `test_a_class_keeps_its_reservation_after_the_removal_of_another` |
| record-11 | `test_a_class_keeps_its_limit_after_a_pause` |
| record-12 | `test_a_class_keeps_its_limit_over_a_flapping_link` |
| record-13 | `test_completions_are_answered_by_their_deadline_during_a_pause` |
| record-14 | `test_requests_are_answered_by_their_deadline_after_an_interrupted_bucket_deletion` |
| review-1, volumes-13 | `test_a_node_serves_while_a_disk_with_many_shards_is_replaced` |
| s3-6 | `test_the_largest_lifecycle_rules_can_be_stored_repeatedly` |
| s3-7 | `test_the_tags_of_the_largest_record_can_be_changed_repeatedly` |
| s3-8 | `test_the_tags_of_a_large_object_change_within_the_clients_timeout` |
| s3-9 | `test_tags_change_beside_writers_of_their_key` |
| s3-11 | `test_the_first_pass_starts_after_concurrent_writes_of_the_rules` |
| s3-12 | `test_the_first_pass_starts_beside_the_pass_of_another_bucket` |
| s3-13 | `test_an_empty_filter_may_contain_whitespace` |
| volumes-2 | `test_a_node_starts_beside_slow_read_errors` |
| volumes-5 | `test_a_node_serves_after_the_lazy_unmount_of_a_replaced_disk` |
| volumes-6 | `test_a_node_serves_while_it_attaches_a_hung_disk` |
| volumes-7 | `test_a_node_starts_beside_a_hung_disk` |
| volumes-8 | `test_a_node_serves_beside_a_hung_probe_on_xfs` |
| volumes-9 | `test_a_node_serves_beside_io_timeouts` |
| volumes-14 | `test_a_node_restarts_beside_a_hung_detached_disk` |
