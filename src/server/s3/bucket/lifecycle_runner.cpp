#include "server/s3/bucket/lifecycle_runner.h"

#include "server/s3/bucket/expiry_batch.h"
#include "server/s3/multipart/stored_collection.h"
#include "server/s3/multipart/upload_closer.h"
#include "server/s3/object/object_date.h"
#include "server/s3/request/error.h"
#include "server/s3/s3_limits.h"

namespace tierq::s3 {
namespace {

// Also the time without progress after which another gateway continues a pass.
constexpr Duration kPollInterval = 30min;

// Between the listings of two tenants' configurations.
constexpr Duration kListingDelay = 1s;

// A pass retries a page through a short outage. After a longer one it waits for `kPollInterval`.
constexpr Duration kPageRetryDelay = 5s;
constexpr int kMaxPageAttemptCount = 6;

// A pass evaluates the rules at the wall time, but that advances at most this many times as fast as a monotonic clock.
// So wall clocks that all jump ahead expire nothing at once, and the time catches up after an outage.
constexpr int kMaxClockRate = 2;

}  // namespace

// Stops with kAlreadyExists once the rules' key has another version, or their bucket is deleted.
class LifecycleRunner::Pass {
 public:
  Pass(LifecycleRunner& runner, TenantId tenant, ConfigurationId id, Lifecycle lifecycle, const Record& record)
      : runner_(runner),
        store_(runner.runtime_, runner.objects_, tenant),
        id_(std::move(id)),
        lifecycle_(std::move(lifecycle)),
        version_(record.version),
        batch_(store_, runner_.buckets_, runner_.collector_, id_, record) {
    store_.set_must_wait();
  }

  // Runs until a page has a successor, so that the tenant's other buckets get their turn. Yields whether the pass goes
  // on.
  Task<Result<bool>> run_turn() {
    LifecycleCursor cursor = lifecycle_.cursor.value_or(LifecycleCursor());
    Status status;
    if (!std::exchange(is_claimed_, true)) status = co_await store_cursor(cursor);
    for (; status.ok() && cursor.step < 2 * lifecycle_.rules.size(); cursor = {cursor.step + 1}) {
      const Result<std::optional<Bytes>> next_key = co_await visit_page_with_retries(cursor);
      if (!next_key.ok()) co_return next_key.status();
      if (!next_key->has_value()) continue;
      status = co_await store_cursor(LifecycleCursor{cursor.step, **next_key});
      co_return status.ok() ? Result<bool>(true) : status;
    }
    if (status.ok()) status = co_await batch_.close_key();
    if (status.ok()) status = co_await store_cursor(std::nullopt);
    co_return status.ok() ? Result<bool>(false) : status;
  }

 private:
  Task<Status> store_cursor(std::optional<LifecycleCursor> cursor) {
    lifecycle_.cursor = std::move(cursor);
    const auto writer = co_await store_.write_bytes(make_configuration_key(id_), {}, version_);
    if (!writer.ok()) co_return writer.status();
    version_ = (*writer)->get_version();
    co_return co_await store_.commit_object(**writer, encode_stored(lifecycle_));
  }

  // Call after the listing, so that a listed key is not that of a later bucket.
  Task<Status> check_rules_current() {
    const Bytes key = make_configuration_key(id_);
    const Result<Record> record = co_await store_.read_record(key);
    if (!record.ok()) co_return record.status();
    const Result<bool> has_bucket = co_await check_bucket_current(store_, runner_.buckets_, id_);
    if (!has_bucket.ok()) co_return has_bucket.status();
    co_return *has_bucket && record->version == version_&& is_configuration_in_effect(store_, key, *record)
        ? absl::OkStatus()
        : absl::AlreadyExistsError("the lifecycle rules have changed");
  }

  // An abort would take kAlreadyExists for a conflict at its own key.
  Task<Status> check_abort() {
    const Status status = co_await check_rules_current();
    co_return absl::IsAlreadyExists(status) ? absl::AbortedError(status.message()) : status;
  }

  Task<Result<std::optional<Bytes>>> visit_page_with_retries(LifecycleCursor cursor) {
    for (int attempt = 1;; ++attempt) {
      Result<std::optional<Bytes>> next_key = co_await visit_page(cursor);
      const Status& status = next_key.status();
      const bool is_transient =
          is_busy(status) || absl::IsUnavailable(status) || absl::IsDeadlineExceeded(status) || absl::IsAborted(status);
      if (!is_transient || attempt == kMaxPageAttemptCount) co_return next_key;
      co_await sleep_for(store_.get_runtime(), kPageRetryDelay);
    }
  }

  // Yields the start of the step's next page.
  Task<Result<std::optional<Bytes>>> visit_page(LifecycleCursor cursor) {
    const LifecycleRule& rule = lifecycle_.rules[cursor.step / 2];
    const bool has_uploads = cursor.step % 2 == 1;
    const bool has_action =
        has_uploads ? rule.abort_days.has_value()
                    : rule.expiration_days || (rule.expiration_date && *rule.expiration_date <= lifecycle_.rule_time);
    if (!rule.is_enabled || !has_action) co_return std::optional<Bytes>();
    const Bytes prefix =
        has_uploads ? make_upload_key_prefix(id_.bucket) + rule.prefix : make_object_key({id_.bucket, rule.prefix});
    Result<ListPage> page =
        co_await store_.list_objects({std::max(prefix, cursor.next_key), get_prefix_end(prefix)}, kMaxListSize);
    if (!page.ok()) co_return page.status();
    std::erase_if(page->objects, [&](const KeyedRecord& entry) {
      return !(has_uploads ? is_upload_expired(rule, entry.record) : is_object_expired(rule, entry.record));
    });
    std::span<const KeyedRecord> entries = page->objects;
    if (Status status = co_await expire_entries(entries); !status.ok()) co_return status;
    co_return entries.empty() ? std::move(page->next_key) : entries.front().key;
  }

  [[nodiscard]] bool is_object_expired(const LifecycleRule& rule, const Record& record) const {
    const Result<ObjectMetadata> object = decode_stored<ObjectMetadata>(record.metadata);
    return object.ok() && rule.is_object_expired(*object, lifecycle_.rule_time);
  }

  [[nodiscard]] bool is_upload_expired(const LifecycleRule& rule, const Record& record) const {
    const Result<UploadMetadata> upload = decode_upload_metadata(record.metadata);
    return upload.ok() &&
           rule.is_upload_expired(upload->creation_time + get_clock_lag(upload->fields), lifecycle_.rule_time);
  }

  // Removes them from the span. It leaves the rest of them while new rules wait, because a page can take minutes.
  Task<Status> expire_entries(std::span<const KeyedRecord>& entries) {
    Status status;
    while (status.ok() && !entries.empty()) {
      status = co_await batch_.claim_key();
      if (status.ok()) status = co_await check_rules_current();
      if (status.ok()) status = co_await batch_.expire_entries(entries, [this] { return check_abort(); });
      if (!runner_.tenants_.at(store_.get_tenant()).new_rule_keys.empty()) break;
    }
    co_return status;
  }

  LifecycleRunner& runner_;
  TenantStore store_;
  ConfigurationId id_;
  Lifecycle lifecycle_;
  Version version_;
  bool is_claimed_ = false;
  ExpiryBatch batch_;
};

LifecycleRunner::LifecycleRunner(Runtime& runtime, ObjectService& objects, BucketCache& buckets,
                                 PartCollector& collector, JobEnvironment jobs)
    : runtime_(runtime),
      objects_(objects),
      buckets_(buckets),
      collector_(collector),
      claimer_(runtime, JobKind::kConfigurationListing, std::move(jobs),
               {std::bind_front(&LifecycleRunner::take_job_state, this),
                std::bind_front(&LifecycleRunner::handle_job_decision, this)}) {
  tasks_.spawn(schedule_listings());
}

// Concurrent writes of the rules finish in any order, and the highest version stays.
void LifecycleRunner::schedule_pass(TenantId tenant, const Bytes& key, Version version) {
  TenantState& state = start_tenant(tenant);
  state.new_rule_keys.insert(key);
  const auto [entry, is_new] = state.observations.try_emplace(key);
  entry->second.own_version = std::max(entry->second.own_version, version);
  // Only a job that has an owner is taken over when its gateway is lost.
  if (is_new) {
    state.needs_owner = true;
    claimer_.start_claim(tenant);
  }
}

LifecycleRunner::TenantState& LifecycleRunner::start_tenant(TenantId tenant) {
  const auto [entry, is_new] = tenants_.try_emplace(tenant, runtime_);
  if (is_new) tasks_.spawn(run_tenant(tenant, entry->second));
  entry->second.changed.notify();
  return entry->second;
}

Task<> LifecycleRunner::schedule_listings() {
  for (TimePoint time = runtime_.now() + kPollInterval;; time = std::max(time + kPollInterval, runtime_.now())) {
    co_await sleep_until(runtime_, time);
    if (objects_.has_format4()) co_await claimer_.run_round({});
  }
}

JobClaimer::JobState LifecycleRunner::take_job_state(TenantId tenant) {
  const auto entry = tenants_.find(tenant);
  if (entry == tenants_.end()) return {};
  TenantState& state = entry->second;
  return {.needs_run = std::exchange(state.needs_owner, false), .has_state = true, .has_failed = state.has_failed};
}

Task<> LifecycleRunner::handle_job_decision(TenantId tenant, bool is_granted) {
  if (!is_granted) co_return;
  start_tenant(tenant).needs_listing = true;
  co_await sleep_for(runtime_, kListingDelay);
}

Task<> LifecycleRunner::run_tenant(TenantId tenant, TenantState& state) {
  // Returns whether the work is obsolete. kPermissionDenied means that the tenant was removed.
  const auto report_status = [&](const Status& status) {
    state.has_failed = is_outage(status);
    const bool is_obsolete = absl::IsNotFound(status) || absl::IsPermissionDenied(status);
    if (!status.ok() && !is_obsolete && !absl::IsAlreadyExists(status))
      runtime_.get_logger().warn("applying the lifecycle rules of tenant {} failed: {}", tenant, status.ToString());
    return is_obsolete;
  };
  TimePoint poll_time = runtime_.now() + kPollInterval;
  bool has_work = false;
  do {
    const bool is_changed =
        co_await state.changed.wait_until(std::exchange(has_work, false) ? runtime_.now() : poll_time);
    const bool is_poll = is_changed || runtime_.now() >= poll_time;
    TenantStore store(runtime_, objects_, tenant);
    store.set_must_wait();
    if (is_poll && state.needs_listing) {
      const Status status = co_await list_configurations(store, state);
      state.needs_listing = !report_status(status) && !status.ok();
    }
    for (auto entry = state.observations.begin(); entry != state.observations.end();) {
      Observation& observation = entry->second;
      const Version own_version = observation.own_version;
      bool is_obsolete = false;
      if (state.new_rule_keys.erase(entry->first) > 0 || is_poll) observation.needs_visit = true;
      if (!observation.pass && std::exchange(observation.needs_visit, false))
        is_obsolete = report_status(co_await visit_rules(store, entry->first, observation));
      if (observation.pass) {
        const Result<bool> continues = co_await observation.pass->run_turn();
        if (!continues.value_or(false)) observation.pass.reset();
        is_obsolete = report_status(continues.status());
        has_work = has_work || observation.pass || observation.needs_visit;
      }
      entry =
          is_obsolete && observation.own_version == own_version ? state.observations.erase(entry) : std::next(entry);
    }
    if (is_poll) poll_time = runtime_.now() + kPollInterval;
  } while (state.needs_listing || !state.observations.empty());
  tenants_.erase(tenant);
}

Task<Status> LifecycleRunner::list_configurations(TenantStore& store, TenantState& state) {
  for (std::optional<Bytes> begin = Bytes(kConfigurationKeyPrefix); begin;) {
    Result<ListPage> page =
        co_await store.list_objects({*begin, get_prefix_end(kConfigurationKeyPrefix)}, kMaxListSize);
    if (!page.ok()) co_return page.status();
    for (const KeyedRecord& entry : page->objects) {
      const Result<ConfigurationId> id = parse_configuration_key(entry.key);
      if (!id.ok()) co_return id.status();
      const Result<bool> has_bucket = co_await check_bucket_current(store, buckets_, *id);
      if (!has_bucket.ok()) co_return has_bucket.status();
      if (!*has_bucket) {
        if (Status status = co_await store.delete_object(entry.key); !status.ok()) co_return status;
      } else if (id->kind == ConfigurationKind::kLifecycle) {
        state.observations.try_emplace(entry.key);
      }
    }
    begin = std::move(page->next_key);
  }
  co_return absl::OkStatus();
}

Task<Status> LifecycleRunner::visit_rules(TenantStore& store, Bytes key, Observation& observation) {
  const Result<Record> record = co_await store.read_record(key);
  if (!record.ok()) co_return record.status();
  if (!is_configuration_in_effect(store, key, *record))
    co_return absl::NotFoundError("the rules were deleted or disabled");
  Result<Lifecycle> lifecycle = decode_stored<Lifecycle>(record->metadata);
  const Result<ConfigurationId> id = parse_configuration_key(key);
  if (!lifecycle.ok() || !id.ok()) co_return id.ok() ? lifecycle.status() : id.status();
  const TimePoint now = runtime_.now();
  if (std::exchange(observation.version, record->version) != record->version) observation.version_first_seen = now;
  if (std::exchange(observation.rule_time, lifecycle->rule_time) != lifecycle->rule_time)
    observation.rule_time_first_seen = now;
  const Duration delay = lifecycle->cursor ? kPollInterval : kLifecycleInterval;
  if (record->version != observation.own_version && now < observation.version_first_seen + delay)
    co_return absl::OkStatus();

  const Result<bool> has_bucket = co_await check_bucket_current(store, buckets_, *id);
  if (!has_bucket.value_or(false))
    co_return has_bucket.ok() ? absl::NotFoundError("the bucket was deleted") : has_bucket.status();
  if (!lifecycle->cursor) lifecycle->rule_time += kMaxClockRate * (now - observation.rule_time_first_seen);
  lifecycle->rule_time = std::min(lifecycle->rule_time, store.get_timestamp() - store.estimate_clock_error().max_lead);
  observation.pass = std::make_shared<Pass>(*this, store.get_tenant(), *id, std::move(*lifecycle), *record);
  co_return absl::OkStatus();
}

}  // namespace tierq::s3
