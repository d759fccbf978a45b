#include "server/s3/multipart/stored_dirty_flag.h"

#include "base/checksum.h"
#include "runtime/storage_keys.h"
#include "server/s3/request/error.h"
#include "storage/store/dirty_flag.h"

namespace tierq::s3 {
namespace {

// The nodes then offer the flag to other gateways. Without a fault, it is removed within about a second.
constexpr Duration kFlagTimeout = 5s;

// Exceeds the longest delay between the retries of a collector, each of which writes the flag again.
constexpr Duration kStalledTimeout = 90s;

// In place of a `DirtyFlagKind`. The nodes count no such key.
constexpr char kReminderKind = '=';

constexpr int kStalledKeyCount = 8;
constexpr Duration kStalledWriteTimeout = 500ms;

Bytes make_flag_key_prefix(char kind, UniqueId upload_id) {
  return fmt::format("{}{}{}/", kCollectionKeyPrefix, kind, format_id(upload_id));
}

// The four bytes that extend data with the CRC-32C `crc` to data with `target_crc`.
Bytes make_crc32c_suffix(std::uint32_t crc, std::uint32_t target_crc) {
  constexpr std::uint32_t kPolynomial = 0x82f63b78;
  std::uint32_t state = ~target_crc;
  for (int bit = 0; bit < 32; ++bit) state = (state >> 31U) != 0 ? ((state ^ kPolynomial) << 1U) | 1U : state << 1U;
  state ^= ~crc;
  Bytes suffix;
  for (; suffix.size() < sizeof(state); state >>= 8U) suffix.push_back(static_cast<char>(state));
  return suffix;
}

Task<Status> put_flag(TenantStore& store, Bytes key, const CollectionState& state, Duration timeout) {
  const CollectionEntry entry{.timeout = timeout, .details = encode_stored(CollectionState{state.object, state.delay})};
  return store.put_object(std::move(key), {}, wire::encode(entry));
}

Task<Status> store_flag_in_group(const TenantStore& store, char kind, UniqueId upload_id, CollectionState state,
                                 Bytes written_key, DirtyFlagKeys& flag_keys, Duration timeout = kFlagTimeout) {
  if (!store.has_format4()) co_return absl::OkStatus();
  TenantStore free_store = store.make_check_store();
  Bytes key = make_flag_key_prefix(kind, upload_id) + format_id(free_store.generate_id());
  // A key's group depends only on its CRC, also after splits.
  key += make_crc32c_suffix(compute_crc32c(make_tenant_key(store.get_tenant(), key)),
                            compute_crc32c(make_tenant_key(store.get_tenant(), written_key)));
  // A write that fails or is cancelled may still apply.
  flag_keys.insert(key);
  const Status status = co_await put_flag(free_store, key, state, timeout);
  if (!absl::IsOutOfRange(status)) co_return convert_busy_to_unavailable(status);
  // A full cluster may refuse the flag, and needs its deletes all the more.
  flag_keys.erase(key);
  co_return absl::OkStatus();
}

}  // namespace

std::optional<UniqueId> parse_dirty_flag_key(std::string_view key) {
  const bool is_reminder = key.starts_with(Bytes{kCollectionKeyPrefix, kReminderKind});
  return is_reminder || find_dirty_flag_kind(key) ? parse_id(key.substr(2, key.find('/') - 2)) : std::nullopt;
}

Task<Status> store_pending_flag(const TenantStore& store, UniqueId upload_id, CollectionState state, Bytes written_key,
                                DirtyFlagKeys& flag_keys) {
  return store_flag_in_group(store, static_cast<char>(DirtyFlagKind::kPending), upload_id, std::move(state),
                             std::move(written_key), flag_keys);
}

Task<Status> store_erasure_flag(const TenantStore& store, UniqueId upload_id, CollectionState state,
                                DirtyFlagKeys& flag_keys) {
  return store_flag_in_group(store, static_cast<char>(DirtyFlagKind::kStalled), upload_id, std::move(state),
                             make_collection_key(upload_id), flag_keys);
}

// A gateway of 0.7.0 would never remove it.
Task<Status> store_reminder(const TenantStore& store, UniqueId upload_id, CollectionState state, Duration timeout,
                            DirtyFlagKeys& flag_keys) {
  if (!store.is_upgrade_finalized()) co_return absl::OkStatus();
  Bytes object_key = make_object_key(state.object);
  co_return co_await store_flag_in_group(store, kReminderKind, upload_id, std::move(state), std::move(object_key),
                                         flag_keys, timeout);
}

Task<Status> store_stalled_flag(const TenantStore& store, UniqueId upload_id, CollectionState state,
                                DirtyFlagKeys& flag_keys) {
  if (!store.has_format4()) co_return absl::OkStatus();
  TenantStore free_store = store.make_check_store();
  Status status;
  for (int index = 0; index < kStalledKeyCount; ++index) {
    const Bytes key =
        make_flag_key_prefix(static_cast<char>(DirtyFlagKind::kStalled), upload_id) + std::to_string(index);
    free_store.set_options({.deadline = store.get_runtime().now() + kStalledWriteTimeout});
    status = co_await put_flag(free_store, key, state, kStalledTimeout);
    // A write that has failed may still apply.
    flag_keys.insert(key);
    if (status.ok()) break;
  }
  co_return status;
}

Task<Status> remove_dirty_flags(const TenantStore& store, DirtyFlagKeys& flag_keys) {
  TenantStore free_store = store.make_check_store();
  for (; !flag_keys.empty(); flag_keys.erase(flag_keys.begin())) {
    if (Status status = co_await free_store.delete_object(*flag_keys.begin()); !status.ok()) co_return status;
  }
  co_return absl::OkStatus();
}

}  // namespace tierq::s3
