#include "server/gateway/object/object_store.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "control/placement/price.h"
#include "net/rpc/call.h"
#include "runtime/storage_keys.h"
#include "scheduling/resources/cpu_account.h"
#include "server/gateway/object/spread_object.h"
#include "storage/protocol/redundancy_check.h"
#include "storage/store/key_location.h"
#include "storage/store/tail_stripe.h"

namespace tierq {
namespace {

std::size_t hash_secret(std::string_view secret_key) { return std::hash<std::string_view>()(secret_key); }

bool has_secret(const Tenant& tenant, std::size_t hash) {
  return hash_secret(tenant.secret_key) == hash || std::ranges::any_of(tenant.added_keys, [&](const AddedKey& key) {
           return hash_secret(key.secret_key) == hash;
         });
}

}  // namespace

ObjectStore::ObjectStore(MapClient& maps, const TenantClient& tenants, TenantPoller& tenant_poller,
                         const Policy& policy, const GatewayConfig& config)
    : maps_(maps),
      tenants_(tenants),
      tenant_poller_(tenant_poller),
      policy_(policy),
      test_mode_(config.test_mode),
      write_registry_(config.write_registry),
      meter_(maps.get_client().get_runtime()),
      resources_(maps.get_client().get_runtime(), config.buffer_memory,
                 [this](TenantId tenant, Resource resource, Duration duration) {
                   if (tenant != kAnonymousTenant)
                     meter_.record_shortage(get_account_tenant(tenant), resource, duration);
                 }) {}

void ObjectStore::start_pipeline() {
  pipeline_ = std::make_unique<Pipeline>(maps_, policy_.make_admission(maps_, maps_.get_client().get_runtime()), meter_,
                                         resources_.cpu, quotas_);
  if (write_registry_) pipeline_->acknowledged_writes.join_registry(write_registry_);
  stripes_ = std::make_unique<StripeStore>(*pipeline_, policy_.get_shard_selection());
  lister_ = std::make_unique<ObjectLister>(*pipeline_, resources_);
}

bool ObjectStore::is_listing_available() const {
  const ClusterMap& map = maps_.get_map();
  return std::ranges::all_of(map.groups, [&](const Group& group) {
    return std::cmp_greater_equal(std::ranges::count_if(group.disks, [&](DiskId disk) { return map.is_disk_up(disk); }),
                                  kReadQuorum);
  });
}

Epoch ObjectStore::get_abandonment_epoch(TenantId tenant, std::string_view key) const {
  const std::vector<Group>& groups = maps_.get_map().groups;
  if (groups.empty()) return 0;
  return groups[KeyLocation(make_tenant_key(tenant, key), groups.size()).get_group()].abandonment_epoch;
}

// The members of a random group are a random sample of the nodes that hold records.
Task<std::vector<OverdueCollection>> ObjectStore::take_overdue_collections() {
  constexpr Duration kTimeout = 2s;
  Runtime& runtime = maps_.get_client().get_runtime();
  const std::vector<Group>& groups = maps_.get_map().groups;
  rpc::CallSet<TakeOverdueCollections> calls(maps_.get_client());
  if (!groups.empty() && has_format4()) {
    for (const DiskId disk : groups[runtime.get_random().draw_below(groups.size())].disks)
      calls.start_call(0, maps_.get_node_peer(disk.node), {});
  }
  std::vector<OverdueCollection> collections;
  const TimePoint deadline = runtime.now() + kTimeout;
  while (auto outcome = co_await calls.wait_for_outcome(deadline)) {
    if (outcome->result.ok()) std::ranges::move(outcome->result->collections, std::back_inserter(collections));
  }
  co_return collections;
}

Status ObjectStore::check_queue_space(TenantId tenant, ClassIndex traffic_class) {
  Status status = pipeline_ ? pipeline_->check_queue_space(tenant, traffic_class) : absl::OkStatus();
  if (!status.ok()) meter_.record_refusal(tenant, traffic_class);
  return status;
}

// By Little's law. The slowest of a stripe's disks has a queue of several shards.
std::size_t ObjectStore::get_reserved_stripe_count(TenantId tenant, OperationKind kind) const {
  constexpr int kShardTimesPerStripe = 8;
  const double reservation = resources_.reservations.get_reservation(tenant);
  if (!pipeline_ || reservation == 0) return 0;
  const DiskProfile& profile = pipeline_->get_profile();
  const Layout layout = Layout::for_size(kStripeSize);
  const Cost price =
      kind == OperationKind::kWrite ? get_write_price(profile, layout, 0) : get_read_price(profile, layout, 0);
  const Duration latency = kShardTimesPerStripe * profile.get_io_cost(layout.get_shard_size(0));
  return static_cast<std::size_t>(reservation * to_seconds(latency) / to_io_units(profile, price));
}

std::optional<UnconfirmedKeys> ObjectStore::get_unconfirmed_keys(std::string_view secret_key) const {
  const TimePoint now = maps_.get_client().get_runtime().now();
  if (tenant_poller_.is_table_current(now)) return std::nullopt;
  return UnconfirmedKeys{now, secret_key.empty() ? std::nullopt : std::optional(hash_secret(secret_key))};
}

Status ObjectStore::check_keys_current() const {
  if (tenant_poller_.is_table_current(maps_.get_client().get_runtime().now())) return absl::OkStatus();
  return absl::UnavailableError(
      "the gateway does not know the access key, and too few nodes answer to tell whether it is new");
}

Task<Status> ObjectStore::confirm_keys(const RequestContext& context) {
  const UnconfirmedKeys keys = context.unconfirmed_keys.value_or(UnconfirmedKeys{});
  const Status status = co_await tenant_poller_.confirm_table(keys.authentication_time, context.deadline);
  const Tenant* tenant = tenants_.find_tenant(context.tenant);
  if (!status.ok() || (tenant != nullptr && (!keys.hash || has_secret(*tenant, *keys.hash)))) co_return status;
  co_return absl::PermissionDeniedError("the access key has been revoked");
}

Result<Requester> ObjectStore::accept_request(RequestContext context, Bytes& key, OperationKind kind) {
  if (!pipeline_ || !tenants_.is_loaded()) return make_unready_error();
  const Tenant* tenant = tenants_.find_tenant(context.tenant);
  if (tenant == nullptr) return absl::PermissionDeniedError("the tenant does not exist");
  if (context.preload && !test_mode_) return absl::PermissionDeniedError("preloading needs a test cluster");
  if (key.size() > kMaxKeySize)
    return absl::InvalidArgumentError(
        fmt::format("the key has {} bytes, but at most {} are allowed", key.size(), kMaxKeySize));
  if (!context.preload && !context.must_wait) {
    if (Status status = check_queue_space(context.tenant, context.traffic_class); !status.ok()) return status;
  } else if (!context.preload && context.is_transfer_start) {
    if (Status status = pipeline_->check_transfer_space(context.tenant, context.traffic_class); !status.ok()) {
      meter_.record_refusal(context.tenant, context.traffic_class);
      return status;
    }
  }
  key = make_tenant_key(context.tenant, key);
  return Requester{context, qos::get_io_class(tenant->policy.tier), kind, pipeline_->runtime.now()};
}

Task<Result<std::unique_ptr<ObjectReader>>> ObjectStore::open_object(RequestContext context, Bytes key) {
  const Result<Requester> requester = accept_request(context, key, OperationKind::kRead);
  if (!requester.ok()) co_return requester.status();
  Result<std::unique_ptr<StripeReader>> head = co_await stripes_->open_stripe(*requester, std::move(key));
  if (context.unconfirmed_keys && (head.ok() || absl::IsNotFound(head.status()))) {
    if (Status status = co_await confirm_keys(context); !status.ok()) co_return status;
  }
  if (!head.ok() || !(*head)->get_record().whole_layout) co_return head;
  SpreadObject object{*stripes_, *requester, (*head)->get_key(), (*head)->get_record()};
  co_return make_spread_reader(std::move(object), std::move(*head));
}

Task<Result<Record>> ObjectStore::head_object(RequestContext context, Bytes key) {
  const Result<Requester> requester = accept_request(context, key);
  if (!requester.ok()) co_return requester.status();
  if (pipeline_->quorum_gate.must_wait(key, kReadQuorum)) {
    const Status status = co_await pipeline_->quorum_gate.wait_for_quorum(key, kReadQuorum, context.deadline);
    if (!status.ok()) co_return status;
  }
  auto ticket = co_await pipeline_->admit_metadata_request(*requester);
  if (!ticket.ok()) co_return ticket.status();
  auto outcome = co_await stripes_->get_lookups().look_up_key(key, {.deadline = context.deadline});
  if (!outcome.ok()) co_return outcome.status();
  if (context.unconfirmed_keys) {
    if (Status status = co_await confirm_keys(context); !status.ok()) co_return status;
  }
  if (Status status = co_await complete_ticket(std::move(*ticket), context.deadline, context.reply_hold,
                                               /*has_effect=*/static_cast<bool>(context.unconfirmed_keys));
      !status.ok())
    co_return status;
  if (!outcome->lookup.record.exists) co_return make_not_found_status();
  co_return std::move(outcome->lookup.record);
}

Task<Result<std::unique_ptr<ObjectWriter>>> ObjectStore::create_object(RequestContext context, Bytes key,
                                                                       Layout layout) {
  const bool is_scaled = layout.size != layout.modeled_size || layout.modeled_stripe_size != kStripeSize;
  if (is_scaled && !test_mode_) co_return absl::PermissionDeniedError("scaled objects need a gateway with test_mode");
  if (!layout.is_valid()) {
    co_return absl::InvalidArgumentError(
        fmt::format("an object of {} bytes, modeled as {}, is not allowed", layout.size, layout.modeled_size));
  }
  if (quotas_.has_recent_ledger()) {
    if (Status status = quotas_.check_quota(context); !status.ok()) co_return status;
  }
  Result<Requester> requester = accept_request(context, key, OperationKind::kWrite);
  if (!requester.ok()) co_return requester.status();
  requester->has_more_stripes = layout.get_stripe_count() > 1;
  Result<std::unique_ptr<StripeWriter>> head =
      co_await stripes_->create_stripe(*requester, key, get_tail_stripe_layout(layout, 0));
  if (context.unconfirmed_keys && head.ok()) {
    if (Status status = co_await confirm_keys(context); !status.ok()) co_return status;
  }
  if (!head.ok()) co_return head;
  // The wait follows the admission, so that the tenant's share bounds the waiting writes.
  const std::uint64_t key_hash = KeyLocation(key, maps_.get_map().groups.size()).get_hash();
  if (quotas_.needs_ledger(context, key_hash)) {
    if (Status status = co_await quotas_.wait_for_ledger(context, key_hash); !status.ok()) co_return status;
  }
  if (Status status = quotas_.check_quota(context); !status.ok()) co_return status;
  if (layout.get_stripe_count() == 1) co_return head;
  SpreadObject object{*stripes_, *requester, std::move(key), (*head)->set_whole_layout(layout)};
  co_return make_spread_writer(std::move(object), std::move(*head));
}

Task<Status> ObjectStore::restore_object(RequestContext context, Bytes key, Version version,
                                         std::vector<Bytes> part_keys, Duration stripe_timeout) {
  const Result<Requester> requester = accept_request(context, key);
  if (!requester.ok()) co_return requester.status();
  Result<Lookup> lookup = co_await look_up_record(maps_, key, {.deadline = context.deadline});
  if (!lookup.ok() || lookup->record.version != version) co_return lookup.status();
  RedundancyCheck check(pipeline_->stripe_restorer, key, lookup->record);
  check.set_committed();
  check.discard_counts();
  const TimePoint deadline = std::max(context.deadline, context.max_deadline);
  if (Status status = co_await check.add_parts(std::move(part_keys), stripe_timeout, deadline); !status.ok())
    co_return status;
  co_return co_await check.restore_redundancy({.io_class = requester->io_class, .deadline = deadline}, stripe_timeout);
}

Task<Result<Record>> ObjectStore::read_record(RequestContext context, Bytes key) {
  context.read_intent = ReadIntent::kRecord;
  const Result<Requester> requester = accept_request(context, key);
  if (!requester.ok()) co_return requester.status();
  if (Status status = (co_await pipeline_->admit_lookup(*requester)).status(); !status.ok()) co_return status;
  Result<Lookup> lookup = co_await pipeline_->run_first_round(key, {.deadline = context.deadline});
  if (!lookup.ok()) co_return lookup.status();
  co_return std::move(lookup->record);
}

Task<Status> ObjectStore::delete_object(RequestContext context, Bytes key) {
  context.read_intent = ReadIntent::kRecord;
  const Result<Requester> requester = accept_request(context, key);
  if (!requester.ok()) co_return requester.status();
  if (pipeline_->quorum_gate.must_wait(key, kReadQuorum)) {
    const Status status = co_await pipeline_->quorum_gate.wait_for_quorum(key, kReadQuorum, context.deadline);
    if (!status.ok()) co_return status;
  }
  auto ticket = co_await (context.is_charge_exempt ? pipeline_->admit_lookup(*requester)
                                                   : pipeline_->admit_metadata_request(*requester));
  if (!ticket.ok()) co_return ticket.status();
  const Result<Lookup> previous =
      co_await pipeline_->read_previous(context, key, {.goal = LookupGoal::kVersion, .deadline = context.deadline});
  if (!previous.ok()) co_return previous.status();
  if (context.unconfirmed_keys) {
    if (Status status = co_await confirm_keys(context); !status.ok()) co_return status;
  }
  if (context.deleted_record != nullptr) *context.deleted_record = previous->record;
  CommitPrecondition precondition;
  if (const DeletePrecondition* check = context.delete_precondition) {
    if (Status status = co_await (*check)(/*has_begun_commit=*/false); !status.ok()) co_return status;
    precondition = [check] { return (*check)(/*has_begun_commit=*/true); };
  }
  if (Status status = check_client_connected(context.cancellation); !status.ok()) co_return status;
  const Cancellation::Guard guard(context.cancellation);
  Record tombstone = pipeline_->make_record(context, *previous);
  tombstone.metadata = context.tombstone_metadata;
  if (context.make_tombstone_metadata != nullptr) {
    const Duration now = correct_wall_time(pipeline_->runtime.get_wall_time().time_since_epoch());
    tombstone.metadata = context.make_tombstone_metadata(previous->record, now);
  }
  if (*ticket) (*ticket)->record_blocked();
  if (Status status = co_await pipeline_->commit_record(key, tombstone, previous->record, context.deadline, nullptr,
                                                        context.cancellation, precondition ? &precondition : nullptr);
      !status.ok())
    co_return status;
  co_return co_await complete_ticket(std::move(*ticket), context.deadline);
}

Task<Result<ListPage>> ObjectStore::list_objects(RequestContext context, ListRange range, std::uint32_t max_count) {
  const Result<Requester> requester = accept_request(context, range.begin);
  if (!requester.ok()) co_return requester.status();
  Result<ListPage> page = co_await lister_->list_objects(*requester, std::move(range), max_count);
  if (context.unconfirmed_keys && page.ok()) {
    if (Status status = co_await confirm_keys(context); !status.ok()) co_return status;
  }
  co_return page;
}

}  // namespace tierq
