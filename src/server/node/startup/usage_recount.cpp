#include "server/node/startup/usage_recount.h"

#include "runtime/range_read.h"
#include "runtime/storage_keys.h"
#include "storage/store/record_store.h"

namespace tierq {
namespace {

constexpr std::size_t kStepRecordCount = 1024;

ScanRange make_step_range(const std::optional<Bytes>& cursor) {
  const Bytes prefix = make_storage_key(KeySpace::kRecord);
  return {cursor.value_or(prefix), get_prefix_end(prefix), kStepRecordCount + 1};
}

}  // namespace

bool needs_usage_recount(Storage& storage, GroupLayout layout) {
  return !UsageCounters::has_counters(storage, layout.get_split_count()) &&
         storage.collect_entries(make_step_range(std::nullopt)).value_or(RangeEntries()).size() > kStepRecordCount;
}

Task<> recount_usage(Runtime& runtime, Storage& storage, GroupLayout layout) {
  runtime.get_logger().info("the node counts its records before it serves");
  RecordStore records(storage, layout);
  std::optional<Bytes> cursor;
  Status status;
  do {
    co_await prefetch_range(runtime, storage, make_step_range(cursor));
    status = records.count_usage(cursor, kStepRecordCount);
    // This also ends the pass, and bounds the tombstones that wait for the device.
    status.Update(co_await await_callback<Status>(runtime, [&](const auto& callback) { storage.write({}, callback); }));
  } while (cursor && status.ok());
}

}  // namespace tierq
