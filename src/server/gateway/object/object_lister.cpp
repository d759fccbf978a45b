#include "server/gateway/object/object_lister.h"

#include <algorithm>
#include <array>
#include <iterator>
#include "control/placement/topology.h"

#include "control/placement/price.h"
#include "runtime/storage_keys.h"
#include "scheduling/resources/cpu_account.h"
#include "storage/protocol/record_lister.h"

namespace tierq {
namespace {

constexpr std::uint32_t kMaxListCount = 1024;

// A listing keeps every node busy, so a tenant has few in progress, and each asks for few keys at a time.
constexpr std::size_t kListedKeysPerNode = 8;
constexpr Duration kCpuCostPerListedKey = 10us;  // Each arrives from nine members.

// A tenant has one listing in progress, and as many more as its reservation pays for in `kPageDuration`. Its listings
// divide its slots equally.
constexpr Duration kPageDuration = 250ms;
constexpr double kMaxTenantListingCount = 32;
constexpr std::uint64_t kTenantSlotCount = 1024;
constexpr TenantBudget::Config kSlotConfig{
    .resource = Resource::kCpu, .capacity = kTenantSlotCount << 32U, .max_tenant_amount = kTenantSlotCount};

// Bounds the admissions that a class's listings hold while they wait for the tenant's slots. The listings that wait for
// admission count too, so each class has its own bound.
constexpr std::uint64_t kMaxPendingListingCount = 64;

}  // namespace

ObjectLister::ObjectLister(Pipeline& pipeline, const ResourceScheduler& resources)
    : pipeline_(pipeline),
      reservations_(resources.reservations),
      pending_listings_(pipeline.runtime,
                        {.resource = Resource::kCpu,
                         .capacity = kMaxPendingListingCount << 32U,
                         .max_tenant_amount = kMaxPendingListingCount},
                        resources.listener),
      class_slots_(pipeline.runtime, kSlotConfig, resources.listener),
      tenant_slots_(pipeline.runtime, kSlotConfig, resources.listener),
      admitted_listings_(
          pipeline.runtime,
          {.resource = Resource::kCpu, .capacity = ListingWindow::kCapacity, .reservations = &reservations_},
          resources.listener) {}

// Leaves the listing half of its remaining time.
Task<Result<TenantBudget::Grant>> ObjectLister::acquire_grant(TenantBudget& budget, TenantId account,
                                                              const RequestContext& context, std::uint64_t amount) {
  auto grant = co_await budget.acquire_grant(account, amount,
                                             context.deadline - ((context.deadline - pipeline_.runtime.now()) / 2));
  if (!grant.ok()) pipeline_.meter.record_refusal(context.tenant, context.traffic_class);
  co_return grant;
}

// Ends early once half of the time is used, which takes many tombstones whose notices were lost.
Task<Result<RecordPage>> ObjectLister::list_in_steps(RequestContext context, ListRange range, std::uint32_t max_count) {
  Runtime& runtime = pipeline_.runtime;
  const TimePoint end_time = context.deadline - ((context.deadline - runtime.now()) / 2);
  const std::size_t step_size = kListedKeysPerNode * count_member_nodes(pipeline_.maps.get_map());
  RecordPage page{.next_key = range.begin};
  bool was_empty = false;  // The last step found only tombstones, and many more may follow.
  do {
    const std::size_t missing_count = max_count - page.records.size();
    const auto count = static_cast<std::uint32_t>(was_empty ? step_size : std::min(step_size, missing_count));
    co_await pipeline_.cpu.wait_for_turn({context.tenant, kCpuCostPerListedKey * count});
    range.begin = std::move(*page.next_key);
    Duration queue_wait{};
    Result<RecordPage> part =
        co_await list_records(pipeline_.maps, range, count, context.deadline, context.is_listing_partial, &queue_wait);
    window_.record_step(queue_wait, admitted_listings_.get_used_amount());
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

Task<Result<ListPage>> ObjectLister::list_objects(Requester requester, ListRange range, std::uint32_t max_count) {
  const RequestContext& context = requester.context;
  range.end = make_tenant_key(context.tenant, range.end);
  range.delimiter_offset += sizeof(TenantId);
  const Cost price = get_list_price(pipeline_.maps.get_map());
  const double page_rate = reservations_.get_reservation(context.tenant) / to_io_units(pipeline_.get_profile(), price);
  const auto concurrency =
      static_cast<std::uint64_t>(std::min(1 + (page_rate * to_seconds(kPageDuration)), kMaxTenantListingCount));
  const TenantId class_account = get_cpu_account(context.tenant, context.traffic_class);
  const auto pending = co_await acquire_grant(pending_listings_, class_account, context, 1);
  if (!pending.ok()) co_return pending.status();
  Result<std::unique_ptr<Ticket>> ticket = nullptr;
  if (!context.is_charge_exempt) ticket = co_await pipeline_.admit_request(requester, {price, context.deadline});
  if (!ticket.ok()) co_return ticket.status();
  std::vector<TenantBudget::Grant> slots;
  const std::array budgets{std::pair(&class_slots_, class_account), std::pair(&tenant_slots_, context.tenant)};
  for (const auto& [budget, account] : budgets) {
    Result<TenantBudget::Grant> part = budget->try_acquire_grant(account, kTenantSlotCount / concurrency);
    if (!*part) {
      if (*ticket) (*ticket)->suspend_request();
      part = co_await acquire_grant(*budget, account, context, kTenantSlotCount / concurrency);
      if (!part.ok()) co_return part.status();
    }
    slots.push_back(std::move(*part));
  }
  Result<TenantBudget::Grant> grant =
      co_await acquire_grant(admitted_listings_, context.tenant, context, window_.get_listing_amount());
  if (!grant.ok()) co_return grant.status();
  Result<RecordPage> page = RecordPage{};
  if (range.begin < range.end)
    page = co_await list_in_steps(context, std::move(range), std::min(max_count, kMaxListCount));
  if (!page.ok()) co_return page.status();
  // The limit may delay the completion.
  grant = TenantBudget::Grant();
  slots.clear();
  if (Status status =
          co_await complete_ticket(std::move(*ticket), context.deadline, context.reply_hold, /*has_effect=*/false);
      !status.ok())
    co_return status;

  for (KeyedRecord& entry : page->records) entry.key.erase(0, sizeof(TenantId));
  if (page->next_key) page->next_key->erase(0, sizeof(TenantId));
  co_return ListPage{.objects = std::move(page->records), .next_key = std::move(page->next_key)};
}

}  // namespace tierq
