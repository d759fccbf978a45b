#include "server/gateway/object_store.h"

#include <fmt/core.h>

#include "control/placement/price.h"
#include "runtime/storage_keys.h"
#include "server/gateway/spread_object.h"
#include "server/gateway/stripe_reader.h"
#include "server/gateway/stripe_writer.h"
#include "storage/protocol/record_lister.h"
#include "storage/store/key_location.h"
#include "storage/store/piece.h"

namespace tierq {
namespace {

constexpr std::size_t kHintCount = std::size_t{1} << 25U;
constexpr int kLookupSmoothing = 32;
constexpr std::uint32_t kMaxListCount = 1024;

// A listing keeps every node busy, so a tenant has few in progress, and each asks for few keys at a time.
constexpr std::uint64_t kMaxListingCount = 256;
constexpr std::uint64_t kMaxTenantListingCount = 1;
constexpr std::size_t kListedKeysPerNode = 8;
constexpr Duration kCpuCostPerListedKey = 10us;  // Each arrives from nine members.

std::size_t get_hint_index(std::string_view key) { return KeyLocation(key, 1).get_hash() % kHintCount; }

Status make_not_found_status() { return absl::NotFoundError("the key does not exist"); }

}  // namespace

ObjectStore::ObjectStore(MapClient& maps, const TenantClient& tenants, const Policy& policy,
                         const GatewayConfig& config)
    : maps_(maps),
      tenants_(tenants),
      policy_(policy),
      test_mode_(config.test_mode),
      meter_(maps.get_client().get_runtime()),
      resources_(maps.get_client().get_runtime(), config.buffer_memory,
                 [this](TenantId tenant, Resource resource, Duration duration) {
                   if (tenant != kAnonymousTenant) meter_.record_shortage(tenant, resource, duration);
                 }),
      listings_(maps.get_client().get_runtime(),
                {.resource = Resource::kCpu, .capacity = kMaxListingCount, .max_tenant_amount = kMaxTenantListingCount},
                resources_.listener),
      small_object_hints_(kHintCount) {}

void ObjectStore::start_pipeline() {
  pipeline_ = std::make_unique<Pipeline>(maps_, policy_.make_admission(maps_, maps_.get_client().get_runtime()), meter_,
                                         resources_.cpu);
}

Status ObjectStore::check_queue_space(TenantId tenant) {
  Status status = pipeline_ ? pipeline_->check_queue_space(tenant) : absl::OkStatus();
  if (!status.ok()) meter_.record_refusal(tenant);
  return status;
}

Result<Requester> ObjectStore::accept_request(RequestContext context, Bytes& key, OperationKind kind) {
  if (!pipeline_ || !tenants_.is_loaded())
    return absl::UnavailableError("the gateway is starting, or the controllers' state awaits a recovery");
  const Tenant* tenant = tenants_.find_tenant(context.tenant);
  if (tenant == nullptr) return absl::PermissionDeniedError("the tenant does not exist");
  if (context.preload && !test_mode_) return absl::PermissionDeniedError("preloading needs a test cluster");
  if (key.size() > kMaxKeySize)
    return absl::InvalidArgumentError(
        fmt::format("the key has {} bytes, but at most {} are allowed", key.size(), kMaxKeySize));
  if (!context.preload && !context.must_wait && !context.piece) {
    if (Status status = check_queue_space(context.tenant); !status.ok()) return status;
  }
  key = make_tenant_key(context.tenant, key);
  return Requester{context, qos::get_io_class(tenant->policy.tier), kind, pipeline_->runtime.now()};
}

// A stalled lookup counts as little more than the mean, since the lead time is meant for the typical request.
void ObjectStore::record_lookup_duration(Duration duration) {
  lookup_duration_ += (std::min(duration, 2 * lookup_duration_ + 100us) - lookup_duration_) / kLookupSmoothing;
}

// A lookup waits for its slowest member, so the mean member's round trip is shorter.
IoNotice ObjectStore::make_io_notice(Cost write_cost) const {
  if (policy_.get_shard_selection() != ShardSelection::kLeastLoaded) return {};
  return {.lead_time = lookup_duration_ * 2 / 3, .write_cost = write_cost};
}

Task<Result<std::unique_ptr<ObjectReader>>> ObjectStore::open_object(RequestContext context, Bytes key) {
  const Result<Requester> requester = accept_request(context, key, OperationKind::kRead);
  if (!requester.ok()) co_return requester.status();
  auto ticket = co_await pipeline_->admit_lookup(*requester);
  if (!ticket.ok()) co_return ticket.status();
  const TimePoint lookup_time = pipeline_->runtime.now();
  const ShardSelection selection = policy_.get_shard_selection();
  const std::size_t hint_index = get_hint_index(key);
  IoNotice notice = make_io_notice(Cost{});
  notice.has_priority = pipeline_->admission->expects_priority(context.tenant);
  std::optional<Prefetch> prefetch;
  if (*ticket && context.read_intent == ReadIntent::kFirstStripe && notice.lead_time > Duration::zero()) {
    prefetch = {
        pipeline_->runtime.get_random().draw_bits() | 1U,
        IoContext{requester->io_class, ticket->get(), context.deadline}.make_tags(std::nullopt, 0, {}, lookup_time)};
  }
  Result<Lookup> lookup = co_await pipeline_->run_first_round(
      key, {.goal = selection == ShardSelection::kLeastLoaded ? LookupGoal::kShardLoad : LookupGoal::kRecord,
            .deadline = context.deadline,
            .io_class = requester->io_class,
            .expect_small = small_object_hints_[hint_index],
            .expect_waits = expect_waits_,
            .notice = notice,
            .prefetch = prefetch});
  if (!lookup.ok()) co_return lookup.status();
  record_lookup_duration(pipeline_->runtime.now() - lookup_time);
  expect_waits_ = lookup->has_waits();
  small_object_hints_[hint_index] = lookup->record.layout.is_small();
  if (lookup->record.whole_layout) {
    SpreadObject object{*this, maps_, context, key, lookup->record};
    co_return make_spread_reader(std::move(object),
                                 std::make_unique<StripeReader>(*pipeline_, selection, *requester, std::move(key),
                                                                std::move(*lookup), std::move(*ticket)));
  }
  if (lookup->record.exists)
    co_return std::make_unique<StripeReader>(*pipeline_, selection, *requester, std::move(key), std::move(*lookup),
                                             std::move(*ticket));
  ticket = co_await pipeline_->admit_read(*requester, {get_metadata_price(pipeline_->get_profile()), context.deadline},
                                          std::move(*ticket));
  if (!ticket.ok()) co_return ticket.status();
  const Status status = co_await complete_ticket(std::move(*ticket), context.deadline);
  co_return status.ok() ? make_not_found_status() : status;
}

Task<Result<Record>> ObjectStore::head_object(RequestContext context, Bytes key) {
  const Result<Requester> requester = accept_request(context, key);
  if (!requester.ok()) co_return requester.status();
  auto ticket = co_await pipeline_->admit_metadata_request(*requester);
  if (!ticket.ok()) co_return ticket.status();
  Result<Lookup> lookup = co_await pipeline_->run_first_round(key, {.deadline = context.deadline});
  if (!lookup.ok()) co_return lookup.status();
  if (Status status = co_await complete_ticket(std::move(*ticket), context.deadline); !status.ok()) co_return status;
  if (!lookup->record.exists) co_return make_not_found_status();
  co_return std::move(lookup->record);
}

Task<Result<std::unique_ptr<ObjectWriter>>> ObjectStore::create_object(RequestContext context, Bytes key,
                                                                       Layout layout) {
  const bool is_scaled = layout.size != layout.modeled_size || layout.modeled_stripe_size != kStripeSize;
  if (!layout.is_valid() || (is_scaled && !test_mode_)) {
    co_return absl::InvalidArgumentError(
        fmt::format("an object of {} bytes, modeled as {}, is not allowed", layout.size, layout.modeled_size));
  }
  if (layout.size > 0 && !context.is_quota_exempt && !context.piece &&
      std::ranges::binary_search(tenants_at_quota_, context.tenant)) {
    co_return absl::OutOfRangeError(
        "the tenant has reached its storage quota; delete objects or have the quota raised");
  }
  const Layout whole_layout = std::exchange(layout, get_piece_layout(layout, 0));
  const Result<Requester> requester = accept_request(context, key, OperationKind::kWrite);
  if (!requester.ok()) co_return requester.status();
  auto ticket = co_await pipeline_->admit_request(
      *requester, {get_write_price(pipeline_->get_profile(), layout, 0), context.deadline, layout.get_stripe_size(0)});
  if (!ticket.ok()) co_return ticket.status();
  Result<Record> previous = co_await pipeline_->read_previous(
      context, key,
      {.goal = LookupGoal::kVersion,
       .deadline = context.deadline,
       .expect_waits = expect_waits_,
       .notice = make_io_notice(pipeline_->get_profile().get_io_cost(layout.get_modeled_shard_size(0))),
       .notified_count = layout.get_shard_count()});
  if (!previous.ok()) co_return previous.status();
  small_object_hints_[get_hint_index(key)] = layout.is_small();
  auto writer =
      std::make_unique<StripeWriter>(*pipeline_, *requester, key, layout, std::move(*previous), std::move(*ticket));
  if (whole_layout.get_stripe_count() == 1) co_return writer;
  SpreadObject object{*this, maps_, context, std::move(key), writer->set_whole_layout(whole_layout)};
  co_return make_spread_writer(std::move(object), std::move(writer));
}

Task<Status> ObjectStore::delete_object(RequestContext context, Bytes key) {
  const Result<Requester> requester = accept_request(context, key);
  if (!requester.ok()) co_return requester.status();
  auto ticket = co_await pipeline_->admit_metadata_request(*requester);
  if (!ticket.ok()) co_return ticket.status();
  const Result<Record> previous =
      co_await pipeline_->read_previous(context, key, {.goal = LookupGoal::kVersion, .deadline = context.deadline});
  if (!previous.ok()) co_return previous.status();
  if (context.deleted_record != nullptr) *context.deleted_record = *previous;
  const Cancellation::Guard guard(context.cancellation);
  const Record tombstone = pipeline_->make_record(context, *previous);
  if (Status status = co_await pipeline_->commit_record(key, tombstone, *previous, context.deadline); !status.ok())
    co_return status;
  co_return co_await complete_ticket(std::move(*ticket), context.deadline);
}

// Ends early once half of the time is used, which takes many tombstones whose notices were lost.
Task<Result<RecordPage>> ObjectStore::list_in_steps(RequestContext context, ListRange range, std::uint32_t max_count) {
  Runtime& runtime = pipeline_->runtime;
  const TimePoint end_time = context.deadline - ((context.deadline - runtime.now()) / 2);
  const std::size_t step_size = kListedKeysPerNode * maps_.get_map().nodes.size();
  RecordPage page{.next_key = range.begin};
  bool was_empty = false;  // The last step found only tombstones, and many more may follow.
  do {
    const std::size_t missing_count = max_count - page.records.size();
    const auto count = static_cast<std::uint32_t>(was_empty ? step_size : std::min(step_size, missing_count));
    co_await resources_.cpu.wait_for_turn({context.tenant, kCpuCostPerListedKey * count});
    range.begin = std::move(*page.next_key);
    Result<RecordPage> part = co_await list_records(maps_, range, count, context.deadline);
    if (!part.ok()) co_return part;
    was_empty = part->records.empty();
    if (part->records.size() > missing_count) {
      part->next_key = std::move(part->records[missing_count].key);
      part->records.resize(missing_count);
    }
    std::ranges::move(part->records, std::back_inserter(page.records));
    page.next_key = std::move(part->next_key);
  } while (page.next_key && page.records.size() < max_count && runtime.now() < end_time);
  co_return page;
}

Task<Result<ListPage>> ObjectStore::list_objects(RequestContext context, ListRange range, std::uint32_t max_count) {
  const Result<Requester> requester = accept_request(context, range.begin);
  if (!requester.ok()) co_return requester.status();
  range.end = make_tenant_key(context.tenant, range.end);
  range.delimiter_offset += sizeof(TenantId);
  const auto grant = co_await listings_.acquire_grant(
      context.tenant, 1, context.deadline - ((context.deadline - requester->start_time) / 2));
  if (!grant.ok()) {
    meter_.record_refusal(context.tenant);
    co_return grant.status();
  }
  auto ticket = co_await pipeline_->admit_request(*requester, {get_list_price(maps_.get_map()), context.deadline});
  if (!ticket.ok()) co_return ticket.status();
  Result<RecordPage> page = RecordPage{};
  if (range.begin < range.end)
    page = co_await list_in_steps(context, std::move(range), std::min(max_count, kMaxListCount));
  if (!page.ok()) co_return page.status();
  if (Status status = co_await complete_ticket(std::move(*ticket), context.deadline); !status.ok()) co_return status;

  for (KeyedRecord& entry : page->records) entry.key.erase(0, sizeof(TenantId));
  if (page->next_key) page->next_key->erase(0, sizeof(TenantId));
  co_return ListPage{.objects = std::move(page->records), .next_key = std::move(page->next_key)};
}

}  // namespace tierq
