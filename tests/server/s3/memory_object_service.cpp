#include "server/s3/memory_object_service.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "base/check.h"
#include "runtime/storage_keys.h"
#include "storage/store/collection_entry.h"

namespace tierq::s3 {

class MemoryObjectService::Reader final : public ObjectReader {
 public:
  Reader(MemoryObjectService& service, Bytes key, std::shared_ptr<const Object> object)
      : service_(service), key_(std::move(key)), object_(std::move(object)) {}

  [[nodiscard]] const Record& get_record() const override { return object_->record; }

 private:
  Task<Result<Bytes>> read_slice(std::uint32_t stripe, std::optional<ByteRange> slice,
                                 TimePoint /*deadline*/) override {
    if (Status status = co_await service_.run_step(Step::kRead, key_); !status.ok()) co_return status;
    const Bytes& data = object_->stripes.at(stripe);
    co_return slice ? data.substr(slice->begin, slice->get_size()) : data;
  }

  MemoryObjectService& service_;
  Bytes key_;
  std::shared_ptr<const Object> object_;
};

class MemoryObjectService::Writer final : public ObjectWriter {
 public:
  Writer(MemoryObjectService& service, RequestContext context, Bytes key, Layout layout)
      : service_(service), context_(context), key_(std::move(key)), object_{service.start_write(context, key_)} {
    object_.record.exists = true;
    object_.record.layout = layout;
    previous_ = service.get_record(context.tenant, key_);
  }

  [[nodiscard]] Version get_version() const override { return object_.record.version; }
  [[nodiscard]] Rank get_rank() const override { return object_.record.get_rank(); }
  [[nodiscard]] const Record& get_previous_record() const override { return previous_; }

  Task<Result<std::unique_ptr<ObjectReader>>> reopen_if_superseded(TimePoint /*deadline*/) override {
    previous_ = service_.get_record(context_.tenant, key_);
    if (service_.ranks_[{context_.tenant, key_}] < object_.record.get_rank()) co_return nullptr;
    co_return std::make_unique<Reader>(service_, key_, std::make_shared<Object>(object_));
  }

  Task<Status> write_stripe(std::uint32_t stripe, Bytes data, TimePoint /*deadline*/) override {
    check_invariant(data.size() == object_.record.layout.get_stripe_size(stripe), "wrong stripe size");
    const Status status = co_await service_.run_step(Step::kWrite, key_);
    if (status.ok()) object_.stripes[stripe] = std::move(data);
    co_return status;
  }

  void truncate_object(std::uint64_t size) override {
    check_invariant(size > kStripeSize, "a truncated object has only one stripe");
    object_.record.layout = Layout::for_size(size);
  }

  Task<Status> prepare_commit(std::vector<Bytes> part_keys, Duration /*stripe_timeout*/,
                              TimePoint /*deadline*/) override {
    if (!part_keys.empty() && service_.part_restoration_duration > 0s)
      co_await sleep_for(service_.runtime_, service_.part_restoration_duration);
    co_return absl::OkStatus();
  }

  void set_precondition(std::function<Task<Status>()> precondition) override {
    precondition_ = std::move(precondition);
  }

  Task<Status> confirm_commit(Duration /*stripe_timeout*/, TimePoint /*deadline*/) override {
    co_return absl::OkStatus();
  }

  Task<Status> commit(Bytes metadata, TimePoint /*deadline*/) override {
    check_invariant(object_.stripes.size() == object_.record.layout.get_stripe_count(), "a stripe is missing");
    check_invariant(key_.size() <= kMaxKeySize && metadata.size() <= kMaxMetadataSize, "key or metadata too large");
    if (Status status = co_await service_.run_step(Step::kCommit, key_); !status.ok()) co_return status;
    const Rank latest = service_.ranks_[{context_.tenant, key_}];
    if (precondition_ && latest < get_rank() && latest.version > get_version()) {
      if (Status status = co_await precondition_(); !status.ok()) co_return status;
    }
    object_.record.metadata = std::move(metadata);
    co_return service_.apply_write(context_, key_, object_);
  }

 private:
  MemoryObjectService& service_;
  RequestContext context_;
  Bytes key_;
  Object object_;
  Record previous_;
  std::function<Task<Status>()> precondition_;
};

WriteEpochs MemoryObjectService::get_write_epochs() const {
  const auto settled = static_cast<Epoch>((runtime_.now() - start_time_) / write_timeout);
  return {.current = settled + 1, .settled = settled};
}

Task<std::vector<OverdueCollection>> MemoryObjectService::take_overdue_collections() {
  std::vector<OverdueCollection> collections;
  for (auto& [id, due_time] : collection_due_times_) {
    if (due_time > runtime_.now()) continue;
    collections.push_back({id.first, id.second, ranks_[id].version});
    due_time = runtime_.now() + 30s;
  }
  co_return collections;
}

Record MemoryObjectService::get_record(TenantId tenant, const Bytes& key) {
  if (const Objects& objects = tenants[tenant]; objects.contains(key)) return objects.at(key)->record;
  const Rank rank = ranks_[{tenant, key}];
  return {.version = rank.version, .metadata = tombstone_metadata_[{tenant, key}], .position = rank.position};
}

Record MemoryObjectService::start_write(const RequestContext& context, const Bytes& key) {
  Record record{.version = {.epoch = get_write_epochs().current,
                            .counter = ++claimed_counters_[{context.tenant, key}],
                            .write_id = ++write_count_}};
  const Position previous = ranks_[{context.tenant, key}].position;
  if (context.expected_version) record.position = {previous.base, previous.step + 1};
  return record;
}

Status MemoryObjectService::check_condition(const RequestContext& context, const Bytes& key) {
  const Objects& objects = tenants[context.tenant];
  const Version version = objects.contains(key) ? objects.at(key)->record.version : Version{};
  return context.expected_version.value_or(version) == version ? absl::OkStatus()
                                                               : absl::AlreadyExistsError("conflict");
}

Status MemoryObjectService::apply_write(const RequestContext& context, const Bytes& key, Object object) {
  if (Status status = check_condition(context, key); !status.ok()) return status;
  Rank& rank = ranks_[{context.tenant, key}];
  if (object.record.get_rank().position <= rank.position)
    return context.expected_version ? absl::AlreadyExistsError("conflict") : absl::OkStatus();
  rank = object.record.get_rank();
  tombstone_metadata_[{context.tenant, key}] = object.record.exists ? Bytes() : object.record.metadata;
  collection_due_times_.erase({context.tenant, key});
  if (const auto entry = find_collection_entry(make_tenant_key(context.tenant, key), object.record))
    collection_due_times_[{context.tenant, key}] = runtime_.now() + entry->timeout;
  Objects& objects = tenants[context.tenant];
  objects.erase(key);
  if (object.record.exists) objects[key] = std::make_shared<Object>(std::move(object));
  return on_change(key);
}

Task<Status> MemoryObjectService::run_step(Step step, Bytes key) {
  max_concurrent_step_count = std::max(max_concurrent_step_count, ++concurrent_step_count_);
  const absl::Cleanup finish_step = [this] { --concurrent_step_count_; };
  co_await sleep_for(runtime_, get_delay(step, key));
  const Status status = get_fault(step, key);
  if (status.ok() && step != Step::kOpen && step != Step::kCreate && step != Step::kCommit) ++priced_step_count;
  co_return status;
}

Task<Result<std::unique_ptr<ObjectReader>>> MemoryObjectService::open_object(RequestContext context, Bytes key) {
  if (Status status = co_await run_step(Step::kOpen, key); !status.ok()) co_return status;
  const Objects& objects = tenants[context.tenant];
  if (objects.contains(key)) co_return std::make_unique<Reader>(*this, key, objects.at(key));
  ++priced_step_count;
  co_return absl::NotFoundError("no such key");
}

Task<Result<Record>> MemoryObjectService::head_object(RequestContext context, Bytes key) {
  if (Status status = co_await run_step(Step::kHead, key); !status.ok()) co_return status;
  const Objects& objects = tenants[context.tenant];
  if (objects.contains(key)) co_return objects.at(key)->record;
  co_return absl::NotFoundError("no such key");
}

Task<Result<std::unique_ptr<ObjectWriter>>> MemoryObjectService::create_object(RequestContext context, Bytes key,
                                                                               Layout layout) {
  if (Status status = co_await run_step(Step::kCreate, key); !status.ok()) co_return status;
  if (Status status = check_condition(context, key); !status.ok()) co_return status;
  if (is_at_quota && layout.size > 0 && !context.is_quota_exempt) co_return absl::OutOfRangeError("storage quota");
  co_return std::make_unique<Writer>(*this, context, key, layout);
}

Task<Status> MemoryObjectService::delete_object(RequestContext context, Bytes key) {
  if (Status status = co_await run_step(Step::kDelete, key); !status.ok()) co_return status;
  if (Status status = check_client_connected(context.cancellation); !status.ok()) co_return status;
  if (context.deleted_record != nullptr) *context.deleted_record = get_record(context.tenant, key);
  if (context.is_charge_exempt) --priced_step_count;
  Record tombstone = start_write(context, key);
  tombstone.metadata = context.tombstone_metadata;
  if (context.make_tombstone_metadata != nullptr) {
    const Duration now = runtime_.get_wall_time().time_since_epoch();
    tombstone.metadata = context.make_tombstone_metadata(get_record(context.tenant, key), now);
  }
  if (const DeletePrecondition* precondition = context.delete_precondition) {
    if (Status status = co_await (*precondition)(/*has_begun_commit=*/false); !status.ok()) co_return status;
  }
  co_return apply_write(context, key, {std::move(tombstone)});
}

Task<Result<Record>> MemoryObjectService::read_record(RequestContext context, Bytes key) {
  if (Status status = co_await run_step(Step::kOpen, key); !status.ok()) co_return status;
  co_return get_record(context.tenant, key);
}

Task<Result<ListPage>> MemoryObjectService::list_objects(RequestContext context, ListRange range,
                                                         std::uint32_t max_count) {
  const Status status = co_await run_step(Step::kList, range.begin);
  const bool is_partial = absl::IsUnavailable(status) && context.is_listing_partial != nullptr;
  if (!status.ok() && !is_partial) co_return status;
  if (is_partial) *context.is_listing_partial = true;
  const Objects& objects = tenants[context.tenant];
  ListPage page;
  for (auto entry = objects.lower_bound(range.begin); entry != objects.end() && entry->first < range.end; ++entry) {
    if (is_partial && !get_fault(Step::kHead, entry->first).ok()) continue;
    const std::string_view prefix = range.find_common_prefix(entry->first);
    if (!prefix.empty() && !page.objects.empty() && page.objects.back().key.starts_with(prefix)) continue;
    if (page.objects.size() == std::min<std::size_t>(max_count, max_page_size)) {
      page.next_key = entry->first;
      break;
    }
    page.objects.push_back({entry->first, entry->second->record});
    if (!prefix.empty() && !lists_prefix_metadata) page.objects.back().record.metadata.clear();
  }
  co_return page;
}

}  // namespace tierq::s3
