#include "server/s3/tenant_store.h"

#include "server/s3/bucket/orphaned_objects.h"
#include "server/s3/multipart/manifest_verifier.h"
#include "server/s3/object/object_date.h"
#include "server/s3/object/pipeline.h"
#include "server/s3/request/error.h"
#include "server/s3/s3_limits.h"
#include "storage/protocol/refusal_retry.h"

namespace tierq::s3 {
namespace {

constexpr std::uint64_t kListedEntrySize = 256;  // A typical one.
constexpr std::uint64_t kBufferExtensionSize = 64 * kKiB;

Status get_status(const Status& status) { return status; }

template <typename T>
Status get_status(const Result<T>& result) {
  return result.status();
}

bool has_short_queue(const ContinuationDelay& delay) {
  return delay.max > Duration::zero() && delay.queued_count > 0 && delay.queued_count < kMaxShortQueueLength;
}

}  // namespace

template <typename T, typename Operation>
Task<T> TenantStore::run_operation(Operation operation, bool priced_on_success) {
  RequestContext context{.tenant = tenant_,
                         .deadline = make_deadline(),
                         .preload = options_.preload,
                         .must_wait = must_wait(),
                         .is_transfer_start = is_transfer_part_ && !charged_,
                         .is_charged = charged_,
                         // A step such as a part's pointer must not wait for the stripes of many newer requests.
                         .is_requeued = charged_ && has_long_queue(),
                         .max_deadline = options_.deadline,
                         .request_time = request_time_,
                         .cancellation = cancellation_,
                         // The later stripes of a read are sent as they arrive.
                         .reply_hold = charged_ && !priced_on_success ? nullptr : reply_hold_,
                         .unconfirmed_keys = unconfirmed_keys_,
                         .traffic_class = traffic_class_,
                         .wait = wait_};
  if (reply_hold_ != nullptr && priced_on_success) reply_hold_->release_charge();
  const TimePoint start_time = runtime_.now();
  while (true) {
    const TimePoint attempt_time = runtime_.now();
    T result = co_await operation(context);
    latency_ = runtime_.now() - start_time;
    const Status status = get_status(result);
    if (status.ok() ? priced_on_success : absl::IsNotFound(status)) charged_ = true;
    if (!is_busy(status) || !charged_) co_return result;
    // Unlike that of the limit, the delay that the tenant's weight imposes is not known in advance.
    if (runtime_.now() - attempt_time > kThrottledLatency)
      context.deadline = std::max(context.deadline, std::min(options_.deadline, start_time + kMaxContinuationDelay));
    if (!co_await wait_after_refusal(runtime_, get_retry_delay(status), context.deadline))
      co_return convert_busy_to_unavailable(status);
  }
}

TimePoint TenantStore::make_deadline() const {
  Duration timeout = kAdmissionTimeout;
  const ContinuationDelay delay = objects_.estimate_continuation_delay(tenant_, traffic_class_);
  if (charged_ || must_wait_) timeout = kStoreTimeout + delay.max;
  // A request that can still be refused gets its reply before the client gives up.
  if (!charged_) timeout = has_short_queue(delay) ? kClientReadTimeout : std::min(timeout, kClientReadTimeout);
  return std::min({options_.deadline, runtime_.now() + timeout, charged_ ? kNever : first_charge_deadline_});
}

Task<> TenantStore::delay_request(Duration delay) const {
  if (has_client_deadline()) delay = std::clamp((options_.deadline - runtime_.now()) / 2, Duration{}, delay);
  co_await sleep_for(runtime_, delay);
}

Status TenantStore::check_transfer_backlog() const {
  const ContinuationDelay delay = objects_.estimate_continuation_delay(tenant_, traffic_class_);
  if (charged_ || must_wait_ || options_.preload ||
      delay.min < (has_short_queue(delay) ? kStoreTimeout : kAdmissionTimeout))
    return absl::OkStatus();
  return make_busy_status("the tenant is throttled: its transfers in progress use its whole limit", kThrottledLatency);
}

Task<Status> TenantStore::record_stripe_time(std::uint32_t stripe, Task<Status> write) {
  const TimePoint start_time = runtime_.now();
  const Status status = co_await write;
  latency_ = runtime_.now() - start_time;
  if (status.ok() && options_.modeled_size) stripe_times_.push_back({.stripe = stripe, .written_time = runtime_.now()});
  co_return status;
}

bool TenantStore::try_reserve_buffer(std::uint64_t data_size) {
  if (buffer_ || data_size <= kMaxUnbudgetedSize) return true;
  buffer_ = objects_.get_resources().buffers.try_acquire_grant(buffer_account_, get_buffer_size(data_size));
  return static_cast<bool>(buffer_);
}

bool TenantStore::try_extend_buffer(std::uint64_t size) {
  while (std::max(buffer_.get_amount(), kMaxUnbudgetedSize) + (buffer_extensions_.size() * kBufferExtensionSize) <
         size) {
    TenantBudget::Grant grant =
        objects_.get_resources().buffers.try_acquire_grant(buffer_account_, kBufferExtensionSize);
    if (!grant) return false;
    buffer_extensions_.push_back(std::move(grant));
  }
  return true;
}

Task<Status> TenantStore::reserve_buffer(std::uint64_t data_size) {
  if (reply_hold_ != nullptr) reply_hold_->release_charge();
  if (try_reserve_buffer(data_size)) co_return absl::OkStatus();
  const TimePoint start_time = runtime_.now();
  Result<TenantBudget::Grant> grant = co_await objects_.get_resources().buffers.acquire_grant(
      buffer_account_, get_buffer_size(data_size), make_deadline(), /*is_new_request=*/true);
  if (wait_ != nullptr) wait_->record_wait(WaitCause::kMemory, start_time, runtime_.now());
  if (!grant.ok()) co_return charged_ ? convert_busy_to_unavailable(grant.status()) : grant.status();
  buffer_ = std::move(*grant);
  co_return absl::OkStatus();
}

UniqueId TenantStore::generate_id() {
  return {static_cast<std::uint64_t>(runtime_.get_wall_time().time_since_epoch().count()),
          runtime_.get_random().draw_bits()};
}

Task<Result<std::unique_ptr<ObjectReader>>> TenantStore::open_unchecked_object(Bytes key, ReadIntent intent) {
  return run_operation<Result<std::unique_ptr<ObjectReader>>>(
      [this, key = std::move(key), intent](RequestContext context) {
        context.read_intent = intent;
        return objects_.open_object(context, key);
      },
      /*priced_on_success=*/false);
}

Task<Result<std::unique_ptr<ObjectReader>>> TenantStore::open_part(Bytes key, bool is_first_part, bool is_overtaking) {
  return run_operation<Result<std::unique_ptr<ObjectReader>>>(
      [this, key = std::move(key), is_first_part, is_overtaking](RequestContext context) {
        context.read_intent = ReadIntent::kRecord;
        context.is_requeued = is_first_part;
        context.is_overtaking = is_first_part && is_overtaking;
        return objects_.open_object(context, key);
      },
      /*priced_on_success=*/false);
}

TenantStore TenantStore::make_check_store() const {
  TenantStore store(runtime_, objects_, tenant_);
  store.set_options(options_);
  store.set_traffic_class(traffic_class_);
  store.set_cancellation(cancellation_);
  store.set_must_wait();
  store.is_charge_exempt_ = true;
  return store;
}

Task<Result<RecordValidity>> TenantStore::check_opened_object(Bytes key, Record record) const {
  if (buckets_ == nullptr) co_return RecordValidity::kValid;
  TenantStore store = make_check_store();
  const Result<bool> is_orphaned = co_await check_orphaned(store, *buckets_, key, record);
  if (!is_orphaned.ok()) co_return convert_busy_to_unavailable(is_orphaned.status());
  if (*is_orphaned) co_return RecordValidity::kOrphaned;
  const Result<bool> is_valid = co_await verify_manifest(key, record);
  if (!is_valid.ok()) co_return is_valid.status();
  co_return *is_valid ? RecordValidity::kValid : RecordValidity::kReplaced;
}

Task<Result<bool>> TenantStore::verify_manifest(const Bytes& key, const Record& record) const {
  if (manifests_ == nullptr || !manifests_->needs_verification(key, record)) co_return true;
  TenantStore store = make_check_store();
  const Result<bool> is_valid = co_await manifests_->verify_manifest(store, key, record);
  if (!is_valid.ok()) co_return convert_busy_to_unavailable(is_valid.status());
  co_return is_valid;
}

Task<Result<std::unique_ptr<ObjectReader>>> TenantStore::open_object(Bytes key) {
  while (true) {
    auto reader = co_await open_unchecked_object(key, ReadIntent::kRecord);
    if (!reader.ok()) co_return reader;
    const Result<RecordValidity> validity = co_await check_opened_object(key, (*reader)->get_record());
    if (!validity.ok()) co_return validity.status();
    if (*validity == RecordValidity::kValid) co_return reader;
    if (*validity == RecordValidity::kReplaced) continue;
    const Version version = (*reader)->get_record().version;
    if (Status status = co_await delete_orphan(*this, key, version); !status.ok()) co_return status;
  }
}

Task<Result<Bytes>> TenantStore::read_stripe(std::shared_ptr<ObjectReader> reader, std::uint32_t stripe,
                                             std::optional<ByteRange> slice) {
  return run_operation<Result<Bytes>>([reader = std::move(reader), stripe, slice](RequestContext context) {
    return reader->read_stripe(stripe, context.deadline, slice);
  });
}

Task<Result<Record>> TenantStore::head_object(Bytes key) {
  const auto head_key = [&](RequestContext context) { return objects_.head_object(context, key); };
  while (true) {
    Result<Record> record = co_await run_operation<Result<Record>>(head_key);
    if (!record.ok() || buckets_ == nullptr) co_return record;
    const Result<bool> is_orphaned = co_await check_orphaned(*this, *buckets_, key, *record);
    if (!is_orphaned.ok()) co_return is_orphaned.status();
    if (*is_orphaned) {
      if (Status status = co_await delete_orphan(*this, key, record->version); !status.ok()) co_return status;
      continue;
    }
    const Result<bool> is_valid = co_await verify_manifest(key, *record);
    if (!is_valid.ok()) co_return is_valid.status();
    if (*is_valid) co_return record;
  }
}

Task<Result<Record>> TenantStore::read_tombstone(Bytes key) {
  const auto writer = co_await create_writer(std::move(key), 0, Version{});
  if (absl::IsAlreadyExists(writer.status())) co_return Record{};
  if (!writer.ok()) co_return writer.status();
  co_return (*writer)->get_previous_record();
}

Task<Result<Record>> TenantStore::read_record(Bytes key) {
  return run_operation<Result<Record>>(
      [this, key = std::move(key)](RequestContext context) { return objects_.read_record(context, key); },
      /*priced_on_success=*/false);
}

Task<Status> TenantStore::delete_object(Bytes key, std::optional<Version> expected_version, Record* deleted_record,
                                        Bytes tombstone_metadata, const DeletePrecondition* precondition) {
  return run_operation<Status>([this, key = std::move(key), expected_version, deleted_record, precondition,
                                tombstone_metadata = std::move(tombstone_metadata)](RequestContext context) {
    context.is_charge_exempt = is_charge_exempt_;
    context.tombstone_metadata = tombstone_metadata;
    context.expected_version = expected_version;
    context.deleted_record = deleted_record;
    context.delete_precondition = precondition;
    if (key.starts_with(kObjectKeyPrefix) && tombstone_metadata.empty())
      context.make_tombstone_metadata = make_deleted_object_metadata;
    return objects_.delete_object(context, key);
  });
}

Task<Result<ListPage>> TenantStore::list_objects(ListRange range, std::uint32_t max_count, bool* is_partial) {
  if (Status status = co_await reserve_buffer(max_count * kListedEntrySize); !status.ok()) co_return status;
  const auto list_range = [&](RequestContext context) {
    context.is_listing_partial = is_partial;
    context.is_charge_exempt = are_listings_exempt_;
    return objects_.list_objects(context, range, max_count);
  };
  Result<ListPage> page = co_await run_operation<Result<ListPage>>(list_range);
  if (!page.ok() || buckets_ == nullptr) co_return page;
  if (Status status = co_await delete_listed_orphans(*this, *buckets_, range, *page); !status.ok()) co_return status;
  co_return page;
}

Task<Result<std::unique_ptr<ObjectWriter>>> TenantStore::create_object(Bytes key, Layout layout,
                                                                       std::optional<Version> expected_version,
                                                                       bool is_quota_exempt) {
  return run_operation<Result<std::unique_ptr<ObjectWriter>>>(
      [this, key = std::move(key), layout, expected_version, is_quota_exempt](RequestContext context) {
        // A body that has been received is not refused for a full queue. The buffers bound the number of such requests.
        if (buffer_) {
          context.must_wait = true;
          context.is_transfer_start = false;
        }
        context.expected_version = expected_version;
        context.is_quota_exempt = is_quota_exempt;
        context.is_charge_exempt = is_charge_exempt_;
        return objects_.create_object(context, key, layout);
      });
}

Task<Result<std::unique_ptr<ObjectWriter>>> TenantStore::write_content(Bytes key, ByteSource& source,
                                                                       ContentHasher& hasher,
                                                                       std::optional<Version> expected_version) {
  const std::uint64_t size = source.get_size();
  Layout layout{.size = size, .modeled_size = options_.modeled_size.value_or(size)};
  // The object service names the error.
  if (!layout.is_valid()) co_return co_await create_object(std::move(key), layout, expected_version);
  if (!charged_ && !must_wait_ && !options_.preload) {
    if (Status status = objects_.check_queue_space(tenant_, traffic_class_); !status.ok()) co_return status;
  }
  if (Status status = size > kStripeSize ? check_transfer_backlog() : absl::OkStatus(); !status.ok()) co_return status;
  if (Status status = co_await reserve_buffer(std::min(size, kStripeSize)); !status.ok()) co_return status;
  Result<std::unique_ptr<ObjectWriter>> created = nullptr;
  StripeWindow window = make_stripe_window(OperationKind::kWrite);
  const TimePoint start_time = runtime_.now();
  Pipeline<Status> writes(runtime_);
  bool is_refusable = false;
  for (std::uint32_t stripe = 0; stripe < layout.get_stripe_count(); ++stripe) {
    Result<Bytes> data = co_await source.read_exactly(layout.get_stripe_size(stripe));
    if (!data.ok()) co_return data.status();
    if (source.get_size() < layout.size) {
      if (layout.size != layout.modeled_size)
        co_return make_error(kInvalidArgument, "a form cannot have a modeled size");
      layout = Layout::for_size(source.get_size());
      if (stripe > 0) (*created)->truncate_object(layout.size);
    }
    co_await hasher.update(*data, tenant_);
    // Admitted before its data has arrived, a slow upload would hold tokens that the tenant's other requests need.
    if (stripe == 0) {
      if (runtime_.now() - start_time > kThrottledLatency) must_wait_ = true;
      // A single stripe is charged only with its commit. The source of a copy has been charged by now.
      is_refusable = !charged_ && layout.get_stripe_count() == 1;
      created = co_await create_object(key, layout, expected_version);
      if (!created.ok()) co_return created;
    }
    writes.start_task(record_stripe_time(stripe, (*created)->write_stripe(stripe, std::move(*data), make_deadline())));
    const std::size_t allowed_count =
        stripe + 1 == layout.get_stripe_count() ? 0 : window.update_size(layout.get_stripe_size(0), get_latency());
    while (writes.get_size() > allowed_count) {
      if (Status status = co_await writes.take_result(); !status.ok())
        co_return is_refusable ? status : convert_busy_to_unavailable(status);
      window.record_finished_stripe();
    }
  }
  co_return created;
}

Task<Status> TenantStore::prepare_commit(ObjectWriter& writer, std::vector<Bytes> part_keys) const {
  return writer.prepare_commit(std::move(part_keys), kStoreTimeout, options_.deadline);
}

Task<Status> TenantStore::confirm_commit(ObjectWriter& writer) const {
  return writer.confirm_commit(kStoreTimeout, options_.deadline);
}

Task<Status> TenantStore::restore_object(Bytes key, Version version, std::vector<Bytes> part_keys) {
  return run_operation<Status>(
      [this, key = std::move(key), version, part_keys = std::move(part_keys)](RequestContext context) {
        return objects_.restore_object(context, key, version, part_keys, kStoreTimeout);
      },
      /*priced_on_success=*/false);
}

Task<Status> TenantStore::commit_object(ObjectWriter& writer, Bytes metadata) {
  if (Status status = check_client_connected(cancellation_); !status.ok()) co_return status;
  const Cancellation::Guard guard(cancellation_);
  if (reply_hold_ != nullptr) reply_hold_->release_charge();
  co_return co_await writer.commit(std::move(metadata), make_deadline());
}

Task<Status> TenantStore::rewrite_if_superseded(Bytes key, std::unique_ptr<ObjectWriter>& writer,
                                                std::optional<Version> expected_version) {
  auto reopened = co_await writer->reopen_if_superseded(make_deadline());
  if (!reopened.ok() || !*reopened) co_return reopened.status();
  const std::shared_ptr<ObjectReader> reader = std::move(*reopened);
  const Layout layout = reader->get_record().get_object_layout();
  auto created = co_await create_object(std::move(key), layout, expected_version);
  if (!created.ok()) co_return created.status();
  if (Status status = co_await copy_stripes(reader, **created, 0); !status.ok()) co_return status;
  writer = std::move(*created);
  co_return absl::OkStatus();
}

Task<Status> TenantStore::copy_stripes(std::shared_ptr<ObjectReader> reader, ObjectWriter& writer,
                                       std::uint32_t first_stripe) {
  for (std::uint32_t stripe = first_stripe; stripe < reader->get_record().get_object_layout().get_stripe_count();
       ++stripe) {
    Result<Bytes> data = co_await read_stripe(reader, stripe);
    if (!data.ok()) co_return data.status();
    const Status status = co_await writer.write_stripe(stripe, std::move(*data), make_deadline());
    if (!status.ok()) co_return convert_busy_to_unavailable(status);
  }
  co_return absl::OkStatus();
}

// The first stripe is read before the writer is admitted, which may otherwise hold the tokens that the read needs.
Task<Status> TenantStore::replace_metadata(Bytes key, std::shared_ptr<ObjectReader> reader, Bytes metadata) {
  const Layout layout = reader->get_record().get_object_layout();
  if (Status status = co_await reserve_buffer(layout.get_stripe_size(0)); !status.ok()) co_return status;
  Result<Bytes> data = co_await read_stripe(reader, 0);
  if (!data.ok()) co_return data.status();
  const auto writer =
      co_await create_object(std::move(key), layout, reader->get_record().version, /*is_quota_exempt=*/true);
  if (!writer.ok()) co_return writer.status();
  Status status = co_await write_only_stripe(**writer, std::move(*data));
  if (status.ok()) status = co_await copy_stripes(reader, **writer, 1);
  if (status.ok()) status = co_await prepare_commit(**writer);
  co_return status.ok() ? co_await commit_object(**writer, std::move(metadata)) : status;
}

Task<Result<std::unique_ptr<ObjectWriter>>> TenantStore::write_bytes(Bytes key, Bytes content,
                                                                     std::optional<Version> expected_version) {
  auto writer = co_await create_writer(std::move(key), content.size(), expected_version);
  if (!writer.ok()) co_return writer;
  if (Status status = co_await write_only_stripe(**writer, std::move(content)); !status.ok()) co_return status;
  co_return writer;
}

Task<Result<std::unique_ptr<ObjectWriter>>> TenantStore::create_writer(Bytes key, std::uint64_t size,
                                                                       std::optional<Version> expected_version) {
  return create_object(std::move(key), Layout::for_size(size), expected_version, /*is_quota_exempt=*/true);
}

Task<Status> TenantStore::write_only_stripe(ObjectWriter& writer, Bytes content) const {
  co_return convert_busy_to_unavailable(co_await writer.write_stripe(0, std::move(content), make_deadline()));
}

Task<Status> TenantStore::put_object(Bytes key, Bytes content, Bytes metadata,
                                     std::optional<Version> expected_version) {
  const auto writer = co_await write_bytes(std::move(key), std::move(content), expected_version);
  if (!writer.ok()) co_return writer.status();
  co_return co_await commit_object(**writer, std::move(metadata));
}

}  // namespace tierq::s3
