#include "server/controller/tenants/tenant_remover.h"

#include <fmt/format.h>

#include <set>

#include "net/native/messages.h"
#include "runtime/storage_keys.h"
#include "server/s3/object/pipeline.h"
#include "server/s3/schema.h"
#include "storage/protocol/record_lister.h"

namespace tierq {
namespace {

// Ends before the administrative client repeats its request.
constexpr Duration kCheckTimeout = 1500ms;

constexpr Duration kMapPollInterval = 10ms;
constexpr Duration kPassInterval = 5s;
constexpr Duration kStoreTimeout = 10s;
constexpr std::uint32_t kPageSize = 256;
constexpr std::size_t kMaxConcurrentDeleteCount = 16;

}  // namespace

TenantRemover::TenantRemover(const ControllerConfig& config, rpc::Client& client, const ControlState& state,
                             std::function<void(TenantId)> on_collected)
    : config_(config),
      client_(client),
      runtime_(client.get_runtime()),
      state_(state),
      on_collected_(std::move(on_collected)) {
  tasks_.spawn(run_collections());
}

Task<Status> TenantRemover::open_store(TimePoint deadline) {
  if (!store_)
    store_ = std::make_unique<Store>(client_, ClusterAccess{{config_.advertised_address}, config_.cluster_secret});
  while (store_->maps.get_map().groups.empty()) {
    if (runtime_.now() >= deadline)
      co_return absl::UnavailableError("the controller cannot reach its advertised address");
    co_await sleep_for(runtime_, kMapPollInterval);
  }
  co_return absl::OkStatus();
}

Task<Status> TenantRemover::check_no_objects(const std::vector<Tenant>& tenants) {
  const TimePoint deadline = runtime_.now() + kCheckTimeout;
  for (const Tenant& tenant : tenants) {
    const Result<bool> has_object = co_await find_object(tenant.id, deadline);
    if (has_object.ok() && !*has_object) continue;
    const std::string reason =
        has_object.ok() ? "has objects" : fmt::format("may have objects ({})", get_message(has_object.status()));
    co_return absl::FailedPreconditionError(
        fmt::format("tenant {:?} {}; --delete-objects removes it and deletes them for good", tenant.name, reason));
  }
  co_return absl::OkStatus();
}

Task<Result<bool>> TenantRemover::find_object(TenantId tenant, TimePoint deadline) {
  if (Status status = co_await open_store(deadline); !status.ok()) co_return status;
  for (const char key_prefix : {native::kKeyPrefix, s3::kObjectKeyPrefix}) {
    const Bytes prefix = make_tenant_key(tenant, Bytes(1, key_prefix));
    for (std::optional<Bytes> begin = prefix; begin;) {
      Result<RecordPage> page =
          co_await list_records(store_->maps, {*begin, get_prefix_end(prefix)}, kPageSize, deadline);
      if (!page.ok()) co_return page.status();
      if (!page->records.empty()) co_return true;
      begin = std::move(page->next_key);
    }
  }
  co_return false;
}

// A write that began before the removal may commit until `tombstone_epoch` has passed it, so a last pass waits for
// that.
Task<> TenantRemover::run_collections() {
  std::set<TenantId> empty_tenants;
  while (true) {
    co_await sleep_for(runtime_, kPassInterval);
    for (const RemovedTenant tenant : RemovedTenants(state_.get_removed_tenants())) {
      // A recovery by version 0.5.0 can have left the record of another tenant with this id.
      if (state_.get_tenants().find_by_id(tenant.id) != nullptr) {
        on_collected_(tenant.id);
        continue;
      }
      const bool is_last_pass = state_.get_map().tombstone_epoch > tenant.epoch;
      if (empty_tenants.contains(tenant.id) && !is_last_pass) continue;
      const Result<std::size_t> key_count = co_await delete_keys(tenant.id);
      if (!key_count.ok()) {
        runtime_.get_logger().warn("deleting the keys of the removed tenant {} failed: {}", tenant.id,
                                   get_message(key_count.status()));
      } else if (*key_count > 0) {
        runtime_.get_logger().info("deleted {} keys of the removed tenant {}", *key_count, tenant.id);
      } else if (is_last_pass) {
        empty_tenants.erase(tenant.id);
        on_collected_(tenant.id);
      } else {
        empty_tenants.insert(tenant.id);
      }
    }
  }
}

Task<Result<std::size_t>> TenantRemover::delete_keys(TenantId tenant) {
  if (state_.get_map().groups.empty()) co_return 0;
  if (Status status = co_await open_store(runtime_.now() + kStoreTimeout); !status.ok()) co_return status;
  const Bytes prefix = make_tenant_key(tenant, {});
  std::size_t key_count = 0;
  for (std::optional<Bytes> begin = prefix; begin;) {
    if (Status status = state_.check_no_rollback(); !status.ok()) co_return status;
    const TimePoint start = runtime_.now();
    const Result<RecordPage> page =
        co_await list_records(store_->maps, {*begin, get_prefix_end(prefix)}, kPageSize, start + kStoreTimeout);
    if (!page.ok()) co_return page.status();
    s3::Pipeline<Status> deletes(runtime_);
    for (auto next = page->records.begin(); next != page->records.end() || deletes.get_size() > 0;) {
      while (next != page->records.end() && deletes.get_size() < kMaxConcurrentDeleteCount)
        deletes.start_task(delete_key(*next++));
      if (Status status = co_await deletes.take_result(); !status.ok()) co_return status;
    }
    key_count += page->records.size();
    begin = page->next_key;
    // Leaves at least half of the time to the leader's other work, and backs off when the nodes are slow.
    co_await sleep_for(runtime_, runtime_.now() - start);
  }
  co_return key_count;
}

Task<Status> TenantRemover::delete_key(const KeyedRecord& entry) {
  const Record tombstone{.version = store_->records.make_version(entry.record.version)};
  co_return co_await store_->records.commit_record(entry.key, tombstone, entry.record, runtime_.now() + kStoreTimeout);
}

}  // namespace tierq
