#include "server/node/startup/import_commit.h"

#include "server/node/startup/import_filter.h"
#include "storage/protocol/commit_round.h"
#include "storage/protocol/conditional_writer.h"
#include "storage/protocol/node_health.h"
#include "storage/store/tail_stripe.h"

namespace tierq {
namespace {

constexpr Duration kRoundTimeout = 2s;

// They outlast a conditional write. A lasting failure must not cost each record of a volume its whole timeout.
constexpr int kMaxAttemptCount = 10;

struct Writers {
  explicit Writers(MapClient& maps)
      : shard_reader(maps),
        shard_writer(maps),
        records(maps),
        restorer(maps, shard_reader, shard_writer, records),
        conditional(maps, records, restorer) {}

  ShardReader shard_reader;
  ShardWriter shard_writer;
  RecordWriter records;
  StripeRestorer restorer;
  ConditionalWriter conditional;
};

// The bucket of `keys` was deleted before `successor` was written, so what its tenant had configured by then must not
// apply to the successor's objects. The base of a configuration is the tenant's write.
Task<Status> delete_earlier_configurations(MapClient& maps, std::vector<Bytes> keys, Version successor,
                                           TimePoint deadline) {
  Writers writers(maps);
  for (const Bytes& key : keys) {
    const Result<Lookup> lookup = co_await look_up_record(maps, key, {.deadline = deadline});
    if (!lookup.ok()) co_return lookup.status();
    if (!lookup->record.exists || lookup->record.get_rank().position.base.epoch > successor.epoch) continue;
    const Record tombstone = writers.conditional.make_successor(*lookup);
    const Status status = co_await writers.conditional.commit_record(key, tombstone, lookup->record, deadline);
    if (!status.ok()) co_return status;
  }
  co_return absl::OkStatus();
}

Task<Status> run_round(MapClient& maps, const CommitRecord& request, TimePoint deadline) {
  if (maps.get_map().get_group_epoch(KeyLocation(request.key, maps.get_map().groups.size()).get_group()) !=
      request.group_epoch)
    co_return absl::UnavailableError("the group has changed since the lookup");
  CommitRound round(maps, request, {});
  const TimePoint end_time =
      maps.get_client().get_runtime().now() + maps.get_retry_budget().extend_timeout(kRoundTimeout);
  co_return co_await round.collect_votes(kCommitQuorum, std::min(deadline, end_time));
}

// A conditional write on the record of `lookup` ranks below that of `request`. So the record is first stored like an
// interrupted write, which that write's fence stops, and which is abandoned on fewer than three members.
Task<Status> store_unconfirmed_record(MapClient& maps, CommitRecord request, const Lookup& lookup, TimePoint deadline) {
  request.record.is_confirmed = false;
  request.needs_confirmation = true;
  request.is_import = true;
  request.known_version = std::max(request.record.version, lookup.record.version);
  if (lookup.highest_fence > request.known_version) {
    Writers writers(maps);
    const Result<Version> ballot = co_await writers.conditional.preempt_ballots(request.key, lookup, deadline);
    if (!ballot.ok()) co_return ballot.status();
    request.known_version = *ballot;
  }
  co_return co_await run_round(maps, request, deadline);
}

Task<Status> try_commit(MapClient& maps, const KeyedRecord& entry, const Lookup& lookup, bool is_referenced,
                        TimePoint deadline) {
  CommitRecord request{.key = entry.key,
                       .group_epoch = lookup.group_epoch,
                       .record = entry.record,
                       .is_write_back = true,
                       .is_referenced = is_referenced};
  // A tail stripe replaces nothing. A member of 0.7.0 refuses the first round of an outdated record.
  if (!is_tail_stripe_key(entry.key) && maps.get_map().is_upgrade_finalized()) {
    if (lookup.record.version != entry.record.version) {
      if (Status status = co_await store_unconfirmed_record(maps, request, lookup, deadline); !status.ok())
        co_return status;
    }
    request.record.is_confirmed = true;
  }
  co_return co_await run_round(maps, request, deadline);
}

}  // namespace

Task<Result<bool>> commit_imported_record(MapClient& maps, const KeyedRecord& entry, Lookup lookup, bool is_referenced,
                                          TimePoint deadline) {
  const Version first_version = lookup.record.version;
  Backoff backoff(maps.get_client().get_runtime(), deadline);
  for (int attempt = 1;; ++attempt) {
    // Another creation time would select other configurations than those that the tenant has stored since.
    if (std::vector<Bytes> keys = list_replaced_configurations(entry, lookup.record); !keys.empty()) {
      const Status status =
          co_await delete_earlier_configurations(maps, std::move(keys), entry.record.version, deadline);
      if (!status.ok()) co_return status;
      co_return false;
    }
    const Status status = co_await try_commit(maps, entry, lookup, is_referenced, deadline);
    if (status.ok()) co_return true;
    if (attempt == kMaxAttemptCount || !co_await backoff.wait_for_retry()) co_return status;
    // Every member answers, so that no fence stays unknown.
    Result<Lookup> latest =
        co_await look_up_record(maps, entry.key, {.goal = LookupGoal::kAllMembers, .deadline = deadline});
    if (!latest.ok()) co_return latest.status();
    if (latest->group_epoch != lookup.group_epoch) co_return status;  // The caller's reasons may have changed.
    lookup = std::move(*latest);
    const Version version = lookup.record.version;
    if (version != first_version && version != entry.record.version &&
        !is_missing_record(maps.get_map(), entry.key, entry.record, lookup))
      co_return false;
  }
}

}  // namespace tierq
