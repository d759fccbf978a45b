#include "server/s3/multipart/garbage_erasure.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "server/s3/object/conflict_backoff.h"
#include "server/s3/object/pipeline.h"
#include "server/s3/s3_limits.h"

namespace tierq::s3 {
namespace {

constexpr std::ptrdiff_t kBatchKeyCount = 16;

// Exceeds the time until a ledger shows that all erasures have paused. The flags of an outage stay longer.
constexpr Duration kMaxPauseDuration = 4s;
constexpr Duration kPauseCheckInterval = 100ms;

// Takes `batch_bytes` out of the entry, and lowers it to `garbage.byte_count`, or removes it if `is_finished`. The
// nodes offer an entry of another phase again, because it may or may not include the batch. Every case changes the
// version, which fails the write of a gateway that has listed the keys earlier.
Task<Status> record_progress(TenantStore& store, const UploadGarbage& garbage, std::int64_t batch_bytes,
                             bool is_finished) {
  ConflictBackoff backoff(store);
  while (true) {
    Result<StoredCollection> entry = co_await load_collection(store, garbage.upload_id);
    if (!entry.ok() || !entry->exists()) co_return entry.status();
    const bool is_same_phase = entry->state.phase == garbage.phase;
    entry->garbage_bytes = is_same_phase ? std::min(entry->garbage_bytes, garbage.byte_count)
                                         : std::max<std::int64_t>(entry->garbage_bytes - batch_bytes, 0);
    if (!is_same_phase) entry->state.phase = UploadPhase::kUnknown;
    Status status =
        co_await (is_same_phase && is_finished ? remove_collection(store, *entry)
                                               : replace_collection(store, *entry, is_same_phase ? kStoreTimeout : 0s));
    if (!absl::IsAlreadyExists(status)) co_return status;
    status = co_await backoff.wait_for_retry();
    if (!status.ok()) co_return status;
  }
}

// A lookup has the price of a delete. With it, the waits for admission precede the time in which the batch counts.
Task<Status> charge_deletes(TenantStore& store, const std::vector<ListedPartKey>& batch) {
  for (const ListedPartKey& part : batch) {
    const Status status = (co_await store.head_object(make_part_key(part.key))).status();
    if (!status.ok() && !absl::IsNotFound(status)) co_return status;
  }
  co_return absl::OkStatus();
}

// All gateways read the same ledger. So their erasures pause together, and the next ledger has the exact bytes.
Task<> wait_for_certain_usage(const TenantStore& store) {
  Runtime& runtime = store.get_runtime();
  for (const TimePoint deadline = runtime.now() + kMaxPauseDuration;
       store.is_usage_uncertain() && runtime.now() < deadline;)
    co_await sleep_for(runtime, kPauseCheckInterval);
}

Task<Status> delete_batch(const TenantStore& store, const std::vector<ListedPartKey>& batch) {
  TenantStore free_store = store.make_check_store();
  Pipeline<Status> deletes(store.get_runtime());
  for (const ListedPartKey& part : batch) deletes.start_task(free_store.delete_object(make_part_key(part.key)));
  Status status;
  while (deletes.get_size() > 0) status.Update(co_await deletes.take_result());
  co_return status;
}

}  // namespace

Task<Status> delete_garbage(TenantStore& store, UploadGarbage garbage, CollectionState state, DirtyFlagKeys& flag_keys,
                            absl::FunctionRef<void(DirtyFlagKeys)> release_flags) {
  for (auto begin = garbage.parts.begin(); begin != garbage.parts.end();) {
    const auto end = std::ranges::next(begin, kBatchKeyCount, garbage.parts.end());
    const std::vector<ListedPartKey> batch(std::exchange(begin, end), end);
    Status status = co_await charge_deletes(store, batch);
    if (const std::int64_t batch_bytes = sum_part_bytes(batch); status.ok() && batch_bytes > 0) {
      // The flags of a failed attempt keep the usage uncertain until this one succeeds.
      if (flag_keys.empty()) co_await wait_for_certain_usage(store);
      garbage.byte_count -= batch_bytes;
      status = co_await store_erasure_flag(store, garbage.upload_id, state, flag_keys);
      if (status.ok()) status = co_await record_progress(store, garbage, batch_bytes, /*is_finished=*/false);
    }
    if (status.ok()) status = co_await delete_batch(store, batch);
    if (!status.ok()) co_return status;
    release_flags(std::exchange(flag_keys, {}));
  }
  co_return co_await record_progress(store, garbage, /*batch_bytes=*/0, /*is_finished=*/true);
}

}  // namespace tierq::s3
